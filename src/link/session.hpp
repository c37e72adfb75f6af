// Sealing and opening one connection's datagrams.
#pragma once

#include "crypto/aead.hpp"
#include "link/exchange.hpp"

namespace kestrel::link {

// Quick, and no defence against an attacker.
std::uint64_t checksum(std::uint64_t seed, ByteView bytes);

// A crypto::Aead under a key derived from `key` or, with no cipher, a checksum in its place.
class Seal {
 public:
  Seal(std::optional<crypto::Cipher> cipher, const crypto::Secret& key);

  void seal(std::uint64_t nonce, ByteView associated, ByteView plain, ByteSpan sealed);
  [[nodiscard]] bool open(std::uint64_t nonce, ByteView associated, ByteSpan sealed);

 private:
  [[nodiscard]] std::array<std::uint8_t, crypto::kTagBytes> plain_tag(std::uint64_t nonce, ByteView associated,
                                                                      ByteView plain) const;

  std::optional<crypto::Aead> aead_;
  std::uint64_t seed_ = 0;
};

// Which counters have been seen, as a ring of bits (RFC 6479). It grows with use.
class ReplayWindow {
 public:
  static constexpr std::uint64_t kWords = 256;
  static constexpr std::uint64_t kWidth = (kWords - 1) * 64;  // 80 ms of reordering at 2 Gbit/s
  static constexpr std::uint64_t kSentModulus = 1 << 24;      // datagrams carry a counter's low bits

  // The first counter in or after the window that has these low bits.
  [[nodiscard]] std::uint64_t widen(std::uint32_t low_bits) const;
  // Requires a counter from widen.
  [[nodiscard]] bool seen(std::uint64_t counter) const;
  void add(std::uint64_t counter);
  // One past the highest counter seen.
  [[nodiscard]] std::uint64_t end() const { return end_; }

 private:
  std::vector<std::uint64_t> words_;
  std::uint64_t end_ = 0;
};

class Session {
 public:
  // The limits of RFC 9001, appendix B, for datagrams of up to 2 KiB under either cipher.
  static constexpr std::uint64_t kSealedMax = std::uint64_t{1} << 28;
  static constexpr std::uint64_t kForgeriesMax = std::uint64_t{1} << 36;

  struct Opened {
    ByteView message;
    bool newest;  // none sent after it has arrived
  };

  Session(std::optional<crypto::Cipher> cipher, const SessionKeys& keys, std::uint16_t remote_index)
      : send_(cipher, keys.send), receive_(cipher, keys.receive), remote_index_(remote_index) {}

  // Gives the datagram, which is the start of `buffer`. That must have room for kOverheadBytes more than the message.
  ByteView seal(ByteView message, ByteSpan buffer);
  // Decrypts in place. Empty for a forgery, a repeat or an empty message.
  std::optional<Opened> open(ByteSpan datagram);
  // The keys have done all that they safely can, and the connection must end.
  [[nodiscard]] bool worn_out() const { return sealed_ >= kSealedMax || forgeries_ >= kForgeriesMax; }

 private:
  Seal send_, receive_;
  ReplayWindow window_;
  std::uint64_t sealed_ = 0, forgeries_ = 0;
  std::uint16_t remote_index_;
};

}  // namespace kestrel::link
