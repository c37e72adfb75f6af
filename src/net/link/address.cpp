#include "net/link/address.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace kestrel::link {
namespace {

constexpr std::size_t kV4Offset = 12, kZoneOffset = 4;
constexpr std::array<std::uint8_t, kV4Offset> kV4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

// As in RFC 5952: the first longest run of two or more zero groups becomes "::".
std::string v6_text(const std::array<std::uint8_t, 16>& ip) {
  std::array<unsigned, 8> groups{};
  for (std::size_t i = 0; i < groups.size(); ++i) groups[i] = ip[2 * i] * 256U + ip[2 * i + 1];
  for (std::size_t length = groups.size(); length >= 2; --length) {
    const auto run = std::ranges::search_n(groups, static_cast<std::ptrdiff_t>(length), 0U);
    if (run.empty()) continue;
    return fmt::format("{:x}::{:x}", fmt::join(groups.begin(), run.begin(), ":"),
                       fmt::join(run.end(), groups.end(), ":"));
  }
  return fmt::format("{:x}", fmt::join(groups, ":"));
}

}  // namespace

Address Address::v4(std::uint32_t ip, std::uint16_t port) {
  Address address{.port = port};
  std::ranges::copy(kV4Prefix, address.ip.begin());
  for (std::size_t i = 0; i < 4; ++i) address.ip[kV4Offset + i] = static_cast<std::uint8_t>(ip >> (24 - 8 * i));
  return address;
}

bool Address::is_v4() const { return std::memcmp(ip.data(), kV4Prefix.data(), kV4Offset) == 0; }

bool Address::is_loopback() const {
  return is_v4() ? ip[kV4Offset] == 127
                 : ip == std::array<std::uint8_t, 16>{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
}

std::uint32_t Address::zone() const {
  return is_link_local() ? Reader(ByteView(ip).subspan(kZoneOffset)).fixed<std::uint32_t>() : 0;
}

Address Address::in_zone(std::uint32_t zone) const {
  Address address = *this;
  if (!is_link_local()) return address;
  for (std::size_t i = 0; i < sizeof zone; ++i)
    address.ip[kZoneOffset + i] = static_cast<std::uint8_t>(zone >> (8 * i));
  return address;
}

Address::Scope Address::scope() const {
  if (is_loopback()) return Scope::machine;
  if (is_link_local()) return Scope::link;
  const unsigned a = ip[is_v4() ? kV4Offset : 0];
  const unsigned b = ip[is_v4() ? kV4Offset + 1 : 1];
  // RFCs 1918, 3927 and 6598 for IPv4; unique local and link-local addresses for IPv6.
  const bool is_private = is_v4() ? a == 10 || (a == 172 && b / 16 == 1) || (a == 192 && b == 168) ||
                                        (a == 169 && b == 254) || (a == 100 && b / 64 == 1)
                                  : (a & 0xfe) == 0xfc || (a == 0xfe && b / 64 == 2);
  return is_private ? Scope::private_network : Scope::world;
}

bool Address::is_unicast() const {
  if (port == 0) return false;
  return is_v4() ? ip[kV4Offset] != 0 && ip[kV4Offset] < 224 : ip[0] != 0xff && ip != Address{}.ip;
}

std::string Address::text() const {
  if (is_stream()) return is_unicast() ? by(0).text() + " by TCP" : "a stream";
  if (is_v4()) return fmt::format("{}:{}", fmt::join(ip.begin() + kV4Offset, ip.end(), "."), port);
  if (zone() != 0) return fmt::format("[{}%{}]:{}", v6_text(in_zone(0).ip), zone(), port);
  return fmt::format("[{}]:{}", v6_text(ip), port);
}

void Address::write(Writer& out) const {
  out.sized(ByteView(ip).subspan(is_v4() ? kV4Offset : 0));
  out.fixed(port);
}

Address Address::read(Reader& in) {
  Address address = v4(0, 0);
  const ByteView bytes = in.sized(address.ip.size());
  if (bytes.size() != 4 && bytes.size() != address.ip.size()) in.fail();
  std::ranges::copy_backward(bytes, address.ip.end());
  address.port = in.fixed<std::uint16_t>();
  return address;
}

}  // namespace kestrel::link
