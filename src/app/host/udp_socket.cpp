#include "app/host/udp_socket.hpp"

#include <linux/sock_diag.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>

namespace kestrel::host {
namespace {

constexpr int kBufferBytesWanted = 4 << 20;  // about 10 ms at 2 Gbit/s, once the kernel has added its bookkeeping
// A cast does not wait for a member that is busy for a moment, and what that misses must be sent again after the rest.
constexpr int kCastBufferBytes = 16 << 20;
constexpr std::size_t kBufferBytesEnough = 1 << 20;

// An administrator may pass the system's limit. For others, the second call is cut down to it.
void enlarge_buffer(const Fd& fd, int forced, int limited, int bytes = kBufferBytesWanted) {
  if (!set_option(fd, SOL_SOCKET, forced, bytes)) set_option(fd, SOL_SOCKET, limited, bytes);
}

std::size_t receive_buffer_bytes(const Fd& fd) {
  int doubled = 0;
  socklen_t size = sizeof doubled;
  ::getsockopt(fd.get(), SOL_SOCKET, SO_RCVBUF, &doubled, &size);
  return static_cast<std::size_t>(doubled / 2);
}

// The peer works without any of these, so a refusal is no error.
void tune(UdpSocket& socket, const link::Address& address) {
  const bool wildcard = is_wildcard(address);
  const Fd& fd = socket.fd;
  if (socket.family == AF_INET6) {
    set_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, wildcard || address.is_multicast() ? 1 : 0);
  } else {
    set_option(fd, IPPROTO_IP, IP_PKTINFO, wildcard || address.is_multicast() ? 1 : 0);
  }
  set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(fd, SOL_UDP, UDP_GRO, 1);
  socket.can_segment = set_option(fd, SOL_UDP, UDP_SEGMENT, 0);
  enlarge_buffer(fd, SO_RCVBUFFORCE, SO_RCVBUF, address.is_multicast() ? kCastBufferBytes : kBufferBytesWanted);
  socket.buffer_bytes = receive_buffer_bytes(fd);
}

tl::unexpected<Error> bind_failure(const link::Address& address, int code) {
  auto failed = system_failure("listen on UDP", address.text(), code);
  std::string& message = failed.value().message;
  if (code == EADDRINUSE) message += ". Stop the program that has this port, or choose another with --listen";
  if (code == EADDRNOTAVAIL) message += ". --listen takes one of this machine's own addresses, or just a port";
  if (code == EACCES) message += ". Choose a port above 1023 with --listen";
  return failed;
}

}  // namespace

bool set_option(const Fd& fd, int level, int name, int value) {
  return ::setsockopt(fd.get(), level, name, &value, sizeof value) == 0;
}

bool set_membership(const Fd& fd, int how, const link::Address& group, unsigned interface) {
  group_req request{.gr_interface = interface};
  const SocketAddress raw = SocketAddress::of(group, group.is_v4() ? AF_INET : AF_INET6);
  std::memcpy(&request.gr_group, &raw, raw.size());
  return ::setsockopt(fd.get(), group.is_v4() ? IPPROTO_IP : IPPROTO_IPV6, how, &request, sizeof request) == 0;
}

void allow_fragments(int fd, bool allowed) {
  const int mode = allowed ? IP_PMTUDISC_DONT : IP_PMTUDISC_DO;
  ::setsockopt(fd, IPPROTO_IP, IP_MTU_DISCOVER, &mode, sizeof mode);
}

Fd open_udp(int family) {
  Fd fd(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return fd;
  if (family == AF_INET6) set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  allow_fragments(fd.get(), false);  // a link must notice that its datagrams are too long
  enlarge_buffer(fd, SO_SNDBUFFORCE, SO_SNDBUF);
  return fd;
}

// Connecting a UDP socket sends nothing. It has the system choose a route and a source.
bool connect_to(const Fd& fd, int family, const link::Address& to) {
  const SocketAddress raw = SocketAddress::of(to, family);
  return ::connect(fd.get(), &raw.any, raw.size()) == 0;
}

std::optional<decltype(link::Address::ip)> source_towards(const link::Address& to, int family) {
  const Fd probe = open_udp(family);
  SocketAddress source;
  socklen_t size = sizeof source;
  if (!connect_to(probe, family, to) || ::getsockname(probe.get(), &source.any, &size) < 0) return std::nullopt;
  return source.address().ip;
}

std::size_t datagram_bytes_towards(const link::Address& to, const std::string& interface) {
  if (to.is_stream()) return UINT16_MAX;
  const int family = to.is_v4() ? AF_INET : AF_INET6;
  const Fd probe(::socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int mtu = UINT16_MAX;
  socklen_t size = sizeof mtu;
  ifreq named{};
  interface.copy(std::data(named.ifr_name), IFNAMSIZ - 1);
  if (!interface.empty() && ::ioctl(probe.get(), SIOCGIFMTU, &named) == 0) mtu = named.ifr_mtu;
  // A route by that interface may allow less.
  const bool aimed = interface.empty() ||
                     ::setsockopt(probe.get(), SOL_SOCKET, SO_BINDTODEVICE, std::data(named.ifr_name), IFNAMSIZ) == 0;
  if (aimed && connect_to(probe, family, to))
    ::getsockopt(probe.get(), to.is_v4() ? IPPROTO_IP : IPPROTO_IPV6, to.is_v4() ? IP_MTU : IPV6_MTU, &mtu, &size);
  return static_cast<std::size_t>(mtu) - to.header_bytes();
}

Result<UdpSocket> UdpSocket::open(const link::Address& address, Sharing sharing) {
  UdpSocket socket{.family = address.is_v4() ? AF_INET : AF_INET6};
  socket.fd = open_udp(socket.family);
  if (!socket.fd && errno == EAFNOSUPPORT && socket.family == AF_INET6 && is_wildcard(address)) {
    return open(link::Address::v4(INADDR_ANY, address.port), sharing);
  }
  if (!socket.fd) return bind_failure(address, errno);
  tune(socket, address);
  if (sharing == Sharing::shared) set_option(socket.fd, SOL_SOCKET, SO_REUSEADDR, 1);

  SocketAddress raw = SocketAddress::of(address, socket.family);
  socklen_t size = raw.size();
  if (::bind(socket.fd.get(), &raw.any, size) < 0 || ::getsockname(socket.fd.get(), &raw.any, &size) < 0) {
    return bind_failure(address, errno);
  }
  socket.address = raw.address();
  return socket;
}

std::uint64_t UdpSocket::drops() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  ::getsockopt(fd.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_DROPS];
}

std::optional<std::string> UdpSocket::buffer_advice() const {
  if (buffer_bytes >= kBufferBytesEnough) return std::nullopt;
  return fmt::format(
      "the system limits UDP buffers to {0} KiB, which can cost speed on fast links. An administrator can lift that "
      "with: sysctl -w net.core.rmem_max={1} net.core.wmem_max={1}",
      buffer_bytes / 1024, kCastBufferBytes);
}

}  // namespace kestrel::host
