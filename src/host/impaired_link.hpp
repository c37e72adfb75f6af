// A slow, lossy link between a peer and its socket, for demos and tests.
#pragma once

#include <deque>

#include "host/udp_socket.hpp"
#include "netem/link.hpp"

namespace kestrel::host {

struct Impairment {
  double up_bits_per_second = 0, down_bits_per_second = 0;  // zero is no limit
  double loss = 0;                                          // share of incoming packets, after they have used airtime
  double burst = 1;                                         // mean length of a run of losses
  Duration round_trip{};                                    // half is added each way
  Duration queue = 100ms;

  [[nodiscard]] netem::LinkConfig up() const;
  [[nodiscard]] netem::LinkConfig down() const;
  [[nodiscard]] bool changes_anything() const;
};

// One direction: holds each datagram until the model says that it has crossed.
class DelayLine {
 public:
  // The config must have no jitter.
  DelayLine(const netem::LinkConfig& config, std::uint64_t seed) : model_(config, seed) {}

  // `now` must not go back.
  void enter(Time now, const link::Address& address, ByteView datagram, const link::Local& local = {});
  // Hands over all that has crossed by `now`, each with the time at which it did.
  void release(Time now, const Deliver& deliver);
  [[nodiscard]] Time next_due() const { return held_.empty() ? kNever : held_.front().due; }

 private:
  struct Held {
    Time due;
    link::Address address;
    link::Local local;
    Bytes bytes;
  };
  netem::Link model_;
  std::deque<Held> held_;
  std::vector<Bytes> spare_;  // the buffer that was used last is still in the cache
};

}  // namespace kestrel::host
