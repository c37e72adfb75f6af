// The kinds of datagram, and the one place where they leave. See docs/internals/formats/link.md.
#pragma once

#include "net/link/endpoint.hpp"

namespace kestrel::link {

// A datagram's first byte. Its top four bits are the format's version. Beacons are still of version 1, so that peers of
// either wire on one LAN dial each other, and the mismatch shows in the log.
enum class Kind : std::uint8_t {
  beacon = 0x14,
  initiation = kWireVersion << 4 | 1,
  reply,
  sealed,
  deferral,
  // These belong to no connection. See docs/internals/formats/cast.md.
  cast_data = kWireVersion << 4 | 8,
  cast_tick,
  cast_probe,
  cast_report,
  cast_call,
  cast_answer,
  cast_announcement,
  cast_bulletin,
};

constexpr bool is_of_cast(ByteView datagram) {
  return !datagram.empty() && Kind{datagram[0]} >= Kind::cast_data && Kind{datagram[0]} <= Kind::cast_bulletin;
}

constexpr bool is_of_handshake(ByteView datagram) {
  return Kind{datagram[0]} == Kind::initiation || Kind{datagram[0]} == Kind::reply;
}

// The part of a connection's id that datagrams carry.
constexpr std::uint16_t index_of(ConnectionId id) { return static_cast<std::uint16_t>(id); }

// Sends and counts, and drops the upkeep that --up has no room for.
class Sender {
 public:
  explicit Sender(Wire& wire) : wire_(wire) {}

  void set_time(Time now) { now_ = now; }
  // Returns whether it left. Data and reports have waited for the cap, and their senders spend it.
  bool send(const Local& from, const Address& to, ByteView datagram, Channel channel = Channel::link,
            bool exempt = false) {
    const std::size_t bytes = ip_bytes(to, datagram);
    const bool upkeep = channel != Channel::data && channel != Channel::report;
    if (upkeep && !exempt && !cap_.admit_upkeep(now_, static_cast<double>(bytes))) return false;
    (channel == Channel::data ? counters_.data_bytes_sent : counters_.control_bytes_sent) += bytes;
    if (channel == Channel::data) ++counters_.data_packets_sent;
    if (channel == Channel::census) counters_.census_bytes_sent += bytes;
    from == Local{} ? wire_.send(to, datagram) : wire_.send_from(from, to, datagram);
    return true;
  }
  void send(const Local& from, const Address& to, Burst data) {
    counters_.data_bytes_sent += data.count * (data.bytes + to.header_bytes());
    counters_.data_packets_sent += data.count;
    wire_.send_burst(from, to, std::move(data));
  }
  [[nodiscard]] const Wire& wire() const { return wire_; }
  UpCap& cap() { return cap_; }
  Counters& counters() { return counters_; }

  static std::size_t ip_bytes(const Address& address, ByteView datagram) {
    return datagram.size() + address.header_bytes();
  }

 private:
  Wire& wire_;
  Counters counters_;
  UpCap cap_;
  Time now_{};
};

}  // namespace kestrel::link
