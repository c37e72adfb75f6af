#include "app/host/socket_address.hpp"

#include <arpa/inet.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstring>
#include <memory>

namespace kestrel::host {
namespace {

constexpr std::size_t kV4At = 12;  // where a mapped IPv4 address starts

bool is_host_name(std::string_view host) {
  return !host.empty() && host.size() <= 253 && std::ranges::all_of(host, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  });
}

}  // namespace

std::string HostPort::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

Result<HostPort> parse_host_port(std::string_view text, std::uint16_t default_port) {
  HostPort place{.port = default_port};
  std::string_view host = text;
  const std::size_t colon = text.rfind(':');
  if (colon != std::string_view::npos && (colon == text.find(':') || text[colon - 1] == ']')) {
    const std::string_view port = text.substr(colon + 1);
    const auto [end, error] = std::from_chars(port.begin(), port.end(), place.port);
    if (error != std::errc{} || end != port.end()) {
      return failure(Error::Kind::bad_input, "the port in '{}' must be a number up to 65535", text);
    }
    host = text.substr(0, colon);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  place.host = host;
  // Resolvers read 10.1.2 as 10.1.0.2 and 010.1.2.3 as 8.1.2.3, which nobody means.
  const bool numeric = host.find_first_not_of("0123456789.") == std::string_view::npos;
  if (!literal_address(place) && (numeric || !is_host_name(host))) {
    return failure(Error::Kind::bad_input,
                   "'{0}' is not an address: write it like relay.example:{1}, 192.0.2.7:{1} or [2001:db8::7]:{1}", text,
                   default_port);
  }
  return place;
}

std::optional<link::Address> literal_address(const HostPort& place) {
  link::Address address{.port = place.port};
  const std::size_t percent = place.host.find('%');
  const std::string ip = place.host.substr(0, percent);
  const auto reads = [&](const std::string& text) {
    return ::inet_pton(AF_INET6, text.c_str(), address.ip.data()) == 1;
  };
  if (!reads(ip) && !reads("::ffff:" + ip)) return std::nullopt;
  if (percent == std::string::npos) return address;
  const std::string interface = place.host.substr(percent + 1);
  std::uint32_t zone = ::if_nametoindex(interface.c_str());
  if (zone == 0) std::from_chars(interface.data(), interface.data() + interface.size(), zone);
  return zone != 0 && address.is_link_local() ? std::optional(address.in_zone(zone)) : std::nullopt;
}

Result<std::vector<link::Address>> look_up(const HostPort& place) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int code = ::getaddrinfo(place.host.c_str(), std::to_string(place.port).c_str(), &hints, &first)) {
    return failure(Error::Kind::not_found, "cannot find the address of {}: {}", place.host, ::gai_strerror(code));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, ::freeaddrinfo);
  std::vector<link::Address> addresses;
  for (const addrinfo* found = first; found != nullptr; found = found->ai_next) {
    SocketAddress raw;
    std::memcpy(&raw.v6, found->ai_addr, std::min<std::size_t>(found->ai_addrlen, sizeof raw.v6));
    addresses.push_back(raw.address());
  }
  return addresses;
}

bool is_wildcard(const link::Address& address) {
  return address.ip == link::Address{}.ip || address.ip == link::Address::v4(INADDR_ANY, 0).ip;
}

SocketAddress SocketAddress::of(const link::Address& address, int family) {
  SocketAddress raw;
  if (family == AF_INET) {
    raw.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&raw.v4.sin_addr, &address.ip[kV4At], sizeof raw.v4.sin_addr);
  } else {
    raw.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port), .sin6_scope_id = address.zone()};
    std::memcpy(&raw.v6.sin6_addr, address.in_zone(0).ip.data(), address.ip.size());
  }
  return raw;
}

link::Address SocketAddress::address() const {
  if (any.sa_family == AF_INET) return link::Address::v4(ntohl(v4.sin_addr.s_addr), ntohs(v4.sin_port));
  link::Address address{.port = ntohs(v6.sin6_port)};
  std::memcpy(address.ip.data(), &v6.sin6_addr, address.ip.size());
  return address.in_zone(v6.sin6_scope_id);
}

}  // namespace kestrel::host
