// A UDP address, and the way by which this machine reaches it.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>

#include "core/base/bytes.hpp"

namespace kestrel::link {

// A number that means something only on this machine. Zero is the usual way. A small one is the index of an interface
// to leave by, and those from kFirstStream on are streams, which carry datagrams over TCP.
using Way = std::uint16_t;
constexpr Way kFirstStream = 0x8000;
constexpr Way kSecondPath = kFirstStream - 1;  // the usual way, for a connection beside the first

struct Address {
  std::array<std::uint8_t, 16> ip{};  // IPv6, or IPv4 mapped into it (::ffff:a.b.c.d)
  std::uint16_t port = 0;
  Way way = 0;  // never sent or stored

  static Address v4(std::uint32_t ip, std::uint16_t port);
  [[nodiscard]] bool is_v4() const;
  [[nodiscard]] bool is_stream() const { return way >= kFirstStream; }
  // Unless it is zero, a connection to here may stand beside the peer's first.
  [[nodiscard]] Way uplink() const { return is_stream() ? 0 : way; }
  // As it stands on what arrives from there.
  [[nodiscard]] Address as_sender() const { return is_stream() ? *this : by(0); }
  [[nodiscard]] Address by(Way other) const { return {ip, port, other}; }
  // Of each datagram to or from here: IP, and then UDP, or else TCP, TLS and WebSocket.
  [[nodiscard]] std::uint32_t header_bytes() const { return (is_v4() ? 20 : 40) + (is_stream() ? 32 + 22 + 8 : 8); }
  // From how far away the address means the same machine.
  enum class Scope : std::uint8_t { machine, link, private_network, world };
  [[nodiscard]] Scope scope() const;
  [[nodiscard]] bool is_loopback() const;
  // In fe80::/64, such an address needs this machine's number for the interface, its zone. That is kept in bytes 4 to
  // 7, which are otherwise zero. Other addresses have none, and these leave them as they are.
  [[nodiscard]] bool is_link_local() const { return ip[0] == 0xfe && ip[1] == 0x80; }
  [[nodiscard]] std::uint32_t zone() const;
  [[nodiscard]] Address in_zone(std::uint32_t zone) const;
  // An address that the peer at `teller` has named, as this machine must dial it.
  [[nodiscard]] Address heard_from(const Address& teller) const {
    return teller.is_link_local() ? in_zone(teller.zone()) : *this;
  }
  [[nodiscard]] bool is_multicast() const { return is_v4() ? ip[12] >> 4 == 0xe : ip[0] == 0xff; }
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
