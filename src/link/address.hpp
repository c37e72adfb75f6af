// A UDP address.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>

#include "base/bytes.hpp"

namespace kestrel::link {

struct Address {
  std::array<std::uint8_t, 16> ip{};  // IPv6, or IPv4 mapped into it (::ffff:a.b.c.d)
  std::uint16_t port = 0;

  static Address v4(std::uint32_t ip, std::uint16_t port);
  [[nodiscard]] bool is_v4() const;
  // Of IP and UDP, in each datagram to or from here.
  [[nodiscard]] std::uint32_t header_bytes() const { return is_v4() ? 28 : 48; }
  // From how far away the address means the same machine.
  enum class Scope : std::uint8_t { machine, private_network, world };
  [[nodiscard]] Scope scope() const;
  [[nodiscard]] bool is_loopback() const;
  // Names one port of one machine: not multicast, the all-ones broadcast, unspecified or port zero.
  [[nodiscard]] bool is_unicast() const;
  // Whether it can be passed to or taken from the peer at `other`, and still name the same port of the same machine.
  [[nodiscard]] bool is_meaningful_at(const Address& other) const { return is_unicast() && scope() >= other.scope(); }
  [[nodiscard]] std::string text() const;
  // 7 bytes for IPv4 and 19 for IPv6.
  void write(Writer& out) const;
  static Address read(Reader& in);
  auto operator<=>(const Address&) const = default;
};

// This machine's end of a path. The default is the peer's own port, at whichever address the system's routes choose.
struct Local {
  std::array<std::uint8_t, 16> ip{};
  bool spare_port = false;  // a second port, chosen at random, for when a router is stuck on the first

  bool operator==(const Local&) const = default;
};

}  // namespace kestrel::link
