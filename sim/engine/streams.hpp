// A host's streams, as the peer meets them: what is sent waits for room, and comes late and out of order where a
// datagram would be lost. Each is a fixed window of datagrams that are sent again until they are acknowledged.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "core/base/time.hpp"
#include "net/link/address.hpp"

namespace kestrel::sim {

class Streams {
 public:
  using Transmit = std::function<void(const link::Address& to, ByteView segment)>;
  struct Arrival {
    link::Address from;
    ByteSpan datagram;
  };

  explicit Streams(Transmit transmit) : transmit_(std::move(transmit)) {}

  static bool is_segment(ByteView bytes);
  // The address under which the peer reaches `address` by a stream.
  link::Address to(const link::Address& address) { return way_to(address, true); }
  void send(Time now, const link::Address& to, ByteView datagram);
  // Nothing for an acknowledgment.
  std::optional<Arrival> receive(Time now, const link::Address& from, ByteSpan segment);
  // Returns when to call again.
  Time poll(Time now);
  [[nodiscard]] std::size_t backlog(link::Way way) const;
  void drop_all();

 private:
  struct Flight {
    Bytes segment;
    Time first_at, again_at;
    Duration gap;
  };
  struct Stream {
    link::Address address;
    bool dialled;  // by this host. One that the other has dialled has a way of its own
    std::deque<Bytes> queue;
    std::map<std::uint32_t, Flight> flights;
    Duration rtt = 500ms;
  };

  link::Address way_to(const link::Address& address, bool dialled);
  void pump(Time now, Stream& stream);

  Transmit transmit_;
  std::vector<Stream> streams_;  // from link::kFirstStream on
  std::uint32_t next_number_ = 0;
};

}  // namespace kestrel::sim
