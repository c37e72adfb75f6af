// Noise_IXpsk0_25519_ChaChaPoly_SHA256, as in revision 34 of https://noiseprotocol.org/noise.html.
//   -> psk, e, s
//   <- e, ee, se, s, es
#pragma once

#include "core/crypto/exchange.hpp"
#include "core/crypto/hash.hpp"
#include "net/link/exchange.hpp"

namespace kestrel::link {

// The specification's SymmetricState (section 5.2).
class Transcript {
 public:
  // As it stands after the pattern's first token.
  Transcript(ByteView prologue, const crypto::Secret& psk);

  void mix_ephemeral(const crypto::PublicKey& key);
  // False if the agreement failed.
  [[nodiscard]] bool mix_key(const std::optional<crypto::Secret>& material);
  void encrypt(ByteView plain, Bytes& out);
  std::optional<Bytes> decrypt(ByteView sealed);
  [[nodiscard]] SessionKeys split(bool initiator) const;

 private:
  void mix_hash(ByteView bytes);

  crypto::Hash chaining_key_{}, hash_{};
  crypto::Secret key_{};
  std::uint64_t nonce_ = 0;
};

class NoiseExchange final : public Exchange {
 public:
  // `own` is the static key, and must outlive this.
  NoiseExchange(const Transcript& start, const crypto::ExchangeKey& own, bool initiator)
      : transcript_(start), static_(own), initiator_(initiator) {}

  bool write(const crypto::Secret& ephemeral, ByteView payload, Bytes& out) override;
  std::optional<Bytes> read(ByteView message) override;
  [[nodiscard]] bool is_certified(const PeerId& peer, const crypto::Signature& certificate) const override;
  [[nodiscard]] SessionKeys keys() const override { return transcript_.split(initiator_); }

 private:
  Transcript transcript_;
  const crypto::ExchangeKey& static_;
  bool initiator_;
  std::optional<crypto::ExchangeKey> ephemeral_;
  crypto::PublicKey remote_ephemeral_{}, remote_static_{};
};

}  // namespace kestrel::link
