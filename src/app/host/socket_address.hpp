// Addresses as people type them and as the kernel takes them.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <vector>

#include "core/base/result.hpp"
#include "net/link/address.hpp"

namespace kestrel::host {

constexpr std::uint16_t kDefaultPort = 7400;
constexpr std::uint16_t kSharedPort = 7399;  // for beacons and casts, which all peers on a machine hear

struct HostPort {
  std::string host;  // a name or a literal address, without brackets
  std::uint16_t port = 0;

  [[nodiscard]] std::string text() const;
  auto operator<=>(const HostPort&) const = default;
};

// Takes HOST, HOST:PORT, an IPv6 address, [IPV6] or [IPV6]:PORT.
Result<HostPort> parse_host_port(std::string_view text, std::uint16_t default_port = kDefaultPort);
// The address, if the host is a literal one. Never blocks.
std::optional<link::Address> literal_address(const HostPort& place);
// Asks the system's resolver, which may block for many seconds.
Result<std::vector<link::Address>> look_up(const HostPort& place);

[[nodiscard]] bool is_wildcard(const link::Address& address);  // 0.0.0.0 or ::

// A sockaddr of either family.
struct SocketAddress {
  union {
    sockaddr_in6 v6{};
    sockaddr_in v4;
    sockaddr any;
  };

  // With AF_INET, the address must be an IPv4 one.
  static SocketAddress of(const link::Address& address, int family);
  [[nodiscard]] socklen_t size() const { return any.sa_family == AF_INET ? sizeof v4 : sizeof v6; }
  [[nodiscard]] link::Address address() const;
};

}  // namespace kestrel::host
