// What each end says about itself inside the handshake.
#pragma once

#include "net/link/endpoint.hpp"

namespace kestrel::link {

// A bit of the note: the dialler is about to take the other end for absent, and so needs a word from it, if only a
// deferral. Such a dial goes out even beside another to that address. The other bits are the user's.
constexpr std::uint8_t kLastCall = 4;

Release own_release();

struct Hello {
  PeerId id{};
  crypto::Signature certificate{};
  std::uint64_t run = 0;  // random for each start, which tells a restart or a clone from a second dial
  ConnectionId connection{};
  Release release{};
  Capabilities capabilities = 0;
  std::string site;
  Bytes credentials;

  // Only in an initiation:
  std::uint64_t ticket = 0;  // random; names the dial, and the reply shows it
  ConnectionId doubted{};    // the responder's id for a connection that has stopped answering, or zero
  std::uint8_t note = 0;

  // Only in a reply:
  std::optional<Address> seen_as;
  Bytes greeting;

  [[nodiscard]] Bytes encode() const;
  static std::optional<Hello> parse(ByteView bytes);
  // Its sender, heard from this address.
  [[nodiscard]] Remote describe(Time now, const Address& address) const;
};

}  // namespace kestrel::link
