// The cryptography of a link, behind an interface so that large simulations can put a cheaper one in its place.
#pragma once

#include "core/crypto/aead.hpp"
#include "net/link/endpoint.hpp"

namespace kestrel::link {

constexpr std::size_t kExchangeOverheadBytes = 96;  // an ephemeral key, a sealed static key and the payload's tag

struct SessionKeys {
  crypto::Secret send{}, receive{};
  std::uint64_t salt = 0;
};

// One handshake of two messages. The initiator writes and then reads; the responder reads and then writes.
class Exchange {
 public:
  virtual ~Exchange() = default;
  // Appends the message to `out`. Fails only if the other end's keys are invalid.
  [[nodiscard]] virtual bool write(const crypto::Secret& ephemeral, ByteView payload, Bytes& out) = 0;
  // Gives the payload. A failure changes nothing. Reading the first message costs no key agreement.
  virtual std::optional<Bytes> read(ByteView message) = 0;
  // After reading: whether `peer` signed the static key in that message.
  [[nodiscard]] virtual bool is_certified(const PeerId& peer, const crypto::Signature& certificate) const = 0;
  // After both messages.
  [[nodiscard]] virtual SessionKeys keys() const = 0;
};

// One key, with the contract of crypto::Aead.
class Seal {
 public:
  virtual ~Seal() = default;
  virtual void seal(std::uint64_t nonce, ByteView associated, ByteView plain, ByteSpan sealed) = 0;
  [[nodiscard]] virtual bool open(std::uint64_t nonce, ByteView associated, ByteSpan sealed) = 0;
};

// One peer's means to make handshakes. It must outlive them.
class Suite {
 public:
  virtual ~Suite() = default;
  [[nodiscard]] virtual std::unique_ptr<Exchange> begin(bool initiator) const = 0;
  [[nodiscard]] virtual std::unique_ptr<Seal> seal(crypto::Cipher cipher, const crypto::Secret& key) const = 0;
  // This peer's signature of its static key.
  [[nodiscard]] virtual crypto::Signature certificate() const = 0;
  // A secret for one use.
  virtual crypto::Secret fresh() = 0;
};

inline std::uint64_t first_word(ByteView bytes) { return Reader(bytes).fixed<std::uint64_t>(); }

}  // namespace kestrel::link
