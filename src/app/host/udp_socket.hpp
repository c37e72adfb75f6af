// The peer's one UDP port.
#pragma once

#include <functional>
#include <optional>

#include "app/host/fd.hpp"
#include "app/host/socket_address.hpp"
#include "core/base/bytes.hpp"
#include "core/base/time.hpp"

namespace kestrel::host {

// Takes a datagram and the time at which it reached this machine, and where. It may change the bytes.
using Deliver =
    std::function<void(Time arrived_at, const link::Address& from, ByteSpan datagram, const link::Local& at)>;
// Takes something that the person at this machine should read.
using Warn = std::function<void(std::string message)>;

// Non-blocking, not bound, and set up for sending. With AF_INET6 it takes IPv4 too.
Fd open_udp(int family);
bool set_option(const Fd& fd, int level, int name, int value);
// Whether IPv4 may cut its datagrams up.
void allow_fragments(int fd, bool allowed);
// `how` is MCAST_JOIN_GROUP or MCAST_LEAVE_GROUP.
bool set_membership(const Fd& fd, int how, const link::Address& group, unsigned interface);
// Whether a send that failed with this code only found a queue full.
[[nodiscard]] inline bool is_congestion(int code) { return code == EAGAIN || code == ENOBUFS || code == ENOMEM; }
bool connect_to(const Fd& fd, int family, const link::Address& to);
// The address of this machine that the system's routes choose for sending there.
std::optional<decltype(link::Address::ip)> source_towards(const link::Address& to, int family);
// The longest datagram that goes there in one packet, as far as the system knows from its routes and from ICMP.
std::size_t datagram_bytes_towards(const link::Address& to, const std::string& interface = {});

enum class Sharing : std::uint8_t { exclusive, shared };  // of a port, with other programs

// A bound, non-blocking socket.
struct UdpSocket {
  Fd fd;
  int family = AF_INET6;
  link::Address address;       // with the port that the system chose, if it was asked to
  bool can_segment = false;    // the kernel offers UDP GSO
  std::size_t buffer_bytes{};  // for receiving, as the system's settings count it

  // The address :: takes IPv4 too, or only IPv4 on a system without IPv6.
  static Result<UdpSocket> open(const link::Address& address, Sharing sharing = Sharing::exclusive);
  // How many arrivals the kernel has dropped, since the buffer was full.
  [[nodiscard]] std::uint64_t drops() const;
  // What to tell the user if the system's limit on buffers may cost speed.
  [[nodiscard]] std::optional<std::string> buffer_advice() const;
};

}  // namespace kestrel::host
