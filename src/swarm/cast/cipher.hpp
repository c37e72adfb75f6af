// Seals and opens the datagrams of one cast. Only the caster seals under the cast's key, and each member under one that
// derives from it, so no nonce is used twice. Any member could forge either: a datagram proves membership, no more.
#pragma once

#include "net/link/datagram.hpp"
#include "net/link/exchange.hpp"
#include "swarm/cast/messages.hpp"

namespace kestrel::cast {

// The part of a datagram that is in the clear.
struct Envelope {
  link::Kind kind = link::Kind::cast_data;
  CastId id = 0;
  Counter counter = 0;
  MemberId member = 0;  // the sender's random number, unless it seals under the cast's own key

  // Nothing unless the datagram is of a cast, and has a message.
  static std::optional<Envelope> of(ByteView datagram);
  void write(Writer& out) const;
  [[nodiscard]] bool is_tick() const { return kind == link::Kind::cast_tick; }
  [[nodiscard]] bool is_of_probe() const {
    return kind == link::Kind::cast_call || kind == link::Kind::cast_probe || kind == link::Kind::cast_answer;
  }
  [[nodiscard]] bool has_member() const { return kind != link::Kind::cast_data && !is_tick(); }
  [[nodiscard]] std::size_t bytes() const { return has_member() ? 15 : 7; }
  [[nodiscard]] std::size_t message_bytes_max() const {
    return link::kNarrowDatagramBytes - bytes() - crypto::kTagBytes;
  }
};

class Cipher {
 public:
  Cipher(const link::Suite& suite, const Invitation& invitation)
      : seal_(suite.seal(invitation.cipher, invitation.key)) {}
  // Always ChaCha20, since not every member has AES in hardware.
  static Cipher of_member(const link::Suite& suite, const crypto::Secret& cast_key, MemberId member);

  // Valid until the next call.
  ByteView seal(const Envelope& envelope, ByteView message);
  // The message lies between the room for the envelope and that for the tag.
  void seal_in_place(const Envelope& envelope, ByteSpan datagram);
  // Decrypts in place. Empty for a forgery.
  ByteView open(const Envelope& envelope, ByteSpan datagram);

 private:
  explicit Cipher(std::unique_ptr<link::Seal> seal) : seal_(std::move(seal)) {}

  std::unique_ptr<link::Seal> seal_;
  Bytes datagram_, clear_;
};

// The coefficients of a cast's data packets, which follow from its key and their counters.
class Coefficients {
 public:
  explicit Coefficients(const crypto::Secret& cast_key);

  // Valid until the next call.
  ByteView of(Counter counter, const code::Layout& layout, const DataHeader& header);

 private:
  std::uint64_t salt_;
  Bytes row_;
};

}  // namespace kestrel::cast
