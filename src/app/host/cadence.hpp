// How long the loop rests between turns. A wake-up costs as much as several packets, so under steady traffic the
// loop stops listening to the socket, and comes back at the Node's next beat or else in 2 ms. The kernel's time stamps
// keep that wait out of the measured delays.
#pragma once

#include "app/host/impaired_link.hpp"

namespace kestrel::host {

class Cadence {
 public:
  static constexpr Duration kRest = 2ms;
  // A rest ends sooner if it would gather more datagrams than this. The smallest socket buffers hold about 180.
  static constexpr std::size_t kBatch = 64;

  struct Turn {
    Time started_at;
    std::size_t received = 0, sent = 0;
    Time deadline = kNever;
    Time next_beat = kLongAgo;             // as in node::Node
    Duration sleep_max = Duration::max();  // the same
  };
  struct Rest {
    Time until;
    bool listen = true;      // whether a datagram ends it
    bool takes_mail = true;  // or a notice from the store
  };

  // A slow emulated link hides longer rests, which lets more such peers share one machine.
  explicit Cadence(const Impairment& link = {}, std::size_t socket_bytes = 0);

  Rest after(const Turn& turn);

 private:
  [[nodiscard]] Rest until_beat(const Turn& turn, Duration elapsed, bool steady) const;

  Duration rest_ = kRest;
  Duration::rep socket_batch_;  // the datagrams that may safely gather in the socket
  Duration held_for_{};         // the emulated link delays each arrival by at least this, so it may lie unread as long
  Time started_at_ = kLongAgo, received_at_ = kLongAgo, flooded_at_ = kLongAgo;
};

}  // namespace kestrel::host
