#include "net/link/noise.hpp"

namespace kestrel::link {
namespace {

constexpr std::string_view kProtocolName = "Noise_IXpsk0_25519_ChaChaPoly_SHA256";
constexpr std::string_view kPrologue = "kestrel link 3";
// The fleet's secret has other uses, and a pre-shared key must have none outside Noise (section 14).
constexpr std::string_view kPskLabel = "kestrel link 3 handshake";
constexpr std::size_t kKeyBytes = sizeof(crypto::PublicKey);
static_assert(kProtocolName.size() > sizeof(crypto::Hash), "a shorter name is padded, not hashed");
static_assert(kExchangeOverheadBytes == 2 * (kKeyBytes + crypto::kTagBytes));

template <std::size_t Count>
std::array<crypto::Hash, Count> hkdf(const crypto::Hash& chaining_key, ByteView material) {
  const crypto::Hash key = crypto::hmac(chaining_key, material);
  std::array<crypto::Hash, Count> outputs{};
  Bytes input;
  for (std::size_t i = 0; i < Count; ++i) {
    input.push_back(static_cast<std::uint8_t>(i + 1));
    outputs[i] = crypto::hmac(key, input);
    input = to_bytes(outputs[i]);
  }
  return outputs;
}

// What an identity signs. The prefix keeps it apart from all else that the identity signs.
Bytes certified_bytes(const crypto::PublicKey& static_key) {
  Bytes bytes = to_bytes(as_bytes("kestrel link 3 static key"));
  Writer(bytes).raw(static_key);
  return bytes;
}

class AeadSeal final : public Seal {
 public:
  // Noise's own keys may meet only the cipher in its protocol's name, and no associated data (sections 14 and 5).
  AeadSeal(crypto::Cipher cipher, const crypto::Secret& key)
      : aead_(cipher, crypto::hmac(key, as_bytes(cipher == crypto::Cipher::aes256_ocb ? "kestrel link 3 AESOCB"
                                                                                      : "kestrel link 3 ChaChaPoly"))) {
  }

  void seal(std::uint64_t nonce, ByteView associated, ByteView plain, ByteSpan sealed) override {
    aead_.seal(nonce, associated, plain, sealed);
  }
  bool open(std::uint64_t nonce, ByteView associated, ByteSpan sealed) override {
    return aead_.open(nonce, associated, sealed);
  }

 private:
  crypto::Aead aead_;
};

class NoiseSuite final : public Suite {
 public:
  explicit NoiseSuite(const EndpointConfig& config)
      : start_(as_bytes(kPrologue), crypto::hmac(config.fleet_secret, as_bytes(kPskLabel))),
        draw_secret_(config.draw_secret),
        entropy_(crypto::hmac(config.entropy, config.identity)),
        static_(crypto::hmac(entropy_, as_bytes("static key"))),
        certificate_(crypto::sign(config.identity, certified_bytes(static_.public_key()))) {}

  [[nodiscard]] std::unique_ptr<Exchange> begin(bool initiator) const override {
    return std::make_unique<NoiseExchange>(start_, static_, initiator);
  }
  [[nodiscard]] std::unique_ptr<Seal> seal(crypto::Cipher cipher, const crypto::Secret& key) const override {
    return std::make_unique<AeadSeal>(cipher, key);
  }
  [[nodiscard]] crypto::Signature certificate() const override { return certificate_; }
  crypto::Secret fresh() override {
    if (draw_secret_ != nullptr) return draw_secret_();
    Bytes count;
    Writer(count).fixed(drawn_++);
    return crypto::hmac(entropy_, count);
  }

 private:
  Transcript start_;
  crypto::Secret (*draw_secret_)();
  crypto::Secret entropy_;
  crypto::ExchangeKey static_;
  crypto::Signature certificate_;
  std::uint64_t drawn_ = 0;
};

}  // namespace

std::unique_ptr<Suite> noise_suite(const EndpointConfig& config) { return std::make_unique<NoiseSuite>(config); }

Transcript::Transcript(ByteView prologue, const crypto::Secret& psk)
    : chaining_key_(crypto::sha256(as_bytes(kProtocolName))), hash_(chaining_key_) {
  mix_hash(prologue);
  const auto [chaining_key, hash, key] = hkdf<3>(chaining_key_, psk);
  chaining_key_ = chaining_key;
  mix_hash(hash);
  key_ = key;
}

void Transcript::mix_hash(ByteView bytes) { hash_ = crypto::Hasher().update(hash_).update(bytes).finish(); }

// With a pre-shared key, an ephemeral key also goes into the cipher's key (section 9.2).
void Transcript::mix_ephemeral(const crypto::PublicKey& key) {
  mix_hash(key);
  std::ignore = mix_key(key);
}

bool Transcript::mix_key(const std::optional<crypto::Secret>& material) {
  if (!material) return false;
  const auto [chaining_key, key] = hkdf<2>(chaining_key_, *material);
  chaining_key_ = chaining_key;
  key_ = key;
  nonce_ = 0;
  return true;
}

void Transcript::encrypt(ByteView plain, Bytes& out) {
  const std::size_t size = plain.size() + crypto::kTagBytes;
  out.resize(out.size() + size);
  const ByteSpan sealed = ByteSpan(out).last(size);
  crypto::Aead(crypto::Cipher::chacha20_poly1305, key_).seal(nonce_++, hash_, plain, sealed);
  mix_hash(sealed);
}

std::optional<Bytes> Transcript::decrypt(ByteView sealed) {
  Bytes plain = to_bytes(sealed);
  if (!crypto::Aead(crypto::Cipher::chacha20_poly1305, key_).open(nonce_++, hash_, plain)) return std::nullopt;
  mix_hash(sealed);
  plain.resize(plain.size() - crypto::kTagBytes);
  return plain;
}

SessionKeys Transcript::split(bool initiator) const {
  const auto keys = hkdf<2>(chaining_key_, {});
  return {.send = keys[initiator ? 0 : 1], .receive = keys[initiator ? 1 : 0], .salt = first_word(hash_)};
}

bool NoiseExchange::write(const crypto::Secret& ephemeral, ByteView payload, Bytes& out) {
  const crypto::ExchangeKey& own = ephemeral_.emplace(ephemeral);
  Writer(out).raw(own.public_key());
  transcript_.mix_ephemeral(own.public_key());
  if (!initiator_) {
    if (!transcript_.mix_key(own.agree(remote_ephemeral_))) return false;  // ee
    if (!transcript_.mix_key(own.agree(remote_static_))) return false;     // se
  }
  transcript_.encrypt(static_.public_key(), out);
  if (!initiator_ && !transcript_.mix_key(static_.agree(remote_ephemeral_))) return false;  // es
  transcript_.encrypt(payload, out);
  return true;
}

std::optional<Bytes> NoiseExchange::read(ByteView message) {
  if (message.size() < kExchangeOverheadBytes || (initiator_ && !ephemeral_)) return std::nullopt;
  Reader in(message);
  Transcript next = transcript_;
  const auto their_ephemeral = in.array<kKeyBytes>();
  next.mix_ephemeral(their_ephemeral);
  if (initiator_) {
    if (!next.mix_key(ephemeral_->agree(their_ephemeral))) return std::nullopt;  // ee
    if (!next.mix_key(static_.agree(their_ephemeral))) return std::nullopt;      // se
  }
  const auto opened = next.decrypt(in.raw(kKeyBytes + crypto::kTagBytes));
  if (!opened) return std::nullopt;
  const auto their_static = Reader(*opened).array<kKeyBytes>();
  if (initiator_ && !next.mix_key(ephemeral_->agree(their_static))) return std::nullopt;  // es
  auto payload = next.decrypt(in.rest());
  if (!payload) return std::nullopt;
  transcript_ = next;
  remote_ephemeral_ = their_ephemeral;
  remote_static_ = their_static;
  return payload;
}

bool NoiseExchange::is_certified(const PeerId& peer, const crypto::Signature& certificate) const {
  return crypto::verify(peer, certified_bytes(remote_static_), certificate);
}

}  // namespace kestrel::link
