#include "sim/null_cipher.hpp"

#include <bit>
#include <cstring>

#include "core/base/random.hpp"
#include "net/link/exchange.hpp"
#include "sim/zeros.hpp"

namespace kestrel::sim {
namespace {

using namespace link;

constexpr std::size_t kHeaderBytes = kExchangeOverheadBytes - crypto::kTagBytes;

// Takes the whole words off the front of `bytes`.
std::uint64_t add_words(std::uint64_t sum, ByteView& bytes) {
  for (std::uint64_t word = 0; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    sum = std::rotl((sum ^ word) * 0x9e3779b97f4a7c15, 29);
  }
  return sum;
}

// Quick, and no defence against an attacker. It skips the zeros in the middle of a hollow packet. In the tail, a
// liar of the fault suite needs every word to count.
std::uint64_t checksum(std::uint64_t seed, ByteView bytes) {
  constexpr std::size_t kHeadBytes = 64, kTailBytes = 64;
  std::uint64_t sum = seed + bytes.size();
  if (bytes.size() > kHeadBytes + kTailBytes) {
    const std::size_t tail_at = (bytes.size() - kTailBytes) / sizeof sum * sizeof sum;
    if (is_all_zero(bytes.first(tail_at).subspan(kHeadBytes))) {
      ByteView head = bytes.first(kHeadBytes);
      sum = add_words(sum, head);
      bytes = bytes.subspan(tail_at);
    }
  }
  sum = add_words(sum, bytes);
  for (const std::uint8_t byte : bytes) sum = std::rotl(sum, 8) ^ byte;
  return Random::mix(sum);
}

// Leaves the bytes as they are, with a checksum in place of the tag.
class NullSeal final : public Seal {
 public:
  explicit NullSeal(const crypto::Secret& key) : seed_(checksum(0, key)) {}

  void seal(std::uint64_t nonce, ByteView associated, ByteView plain, ByteSpan sealed) override {
    std::ranges::copy(tag(nonce, associated, plain), std::ranges::copy(plain, sealed.begin()).out);
  }
  bool open(std::uint64_t nonce, ByteView associated, ByteSpan sealed) override {
    return sealed.size() >= crypto::kTagBytes &&
           std::ranges::equal(sealed.last(crypto::kTagBytes),
                              tag(nonce, associated, sealed.first(sealed.size() - crypto::kTagBytes)));
  }

 private:
  using Tag = std::array<std::uint8_t, crypto::kTagBytes>;

  [[nodiscard]] Tag tag(std::uint64_t nonce, ByteView associated, ByteView plain) const {
    const std::uint64_t sum = checksum(checksum(seed_ + Random::mix(nonce), associated), plain);
    Tag bytes{};
    std::memcpy(bytes.data(), &sum, sizeof sum);
    return bytes;
  }

  std::uint64_t seed_;
};

class NullExchange final : public Exchange {
 public:
  explicit NullExchange(const crypto::Secret& fleet_secret) : seal_(fleet_secret) {}

  bool write(const crypto::Secret& ephemeral, ByteView payload, Bytes& out) override {
    own_ = ephemeral;
    const std::size_t start = out.size();
    out.resize(start + kExchangeOverheadBytes + payload.size());
    const ByteSpan message = ByteSpan(out).subspan(start);
    std::ranges::copy(ephemeral, message.begin());
    seal_.seal(0, message.first(kHeaderBytes), payload, message.subspan(kHeaderBytes));
    return true;
  }
  std::optional<Bytes> read(ByteView message) override {
    if (message.size() < kExchangeOverheadBytes) return std::nullopt;
    Bytes payload = to_bytes(message.subspan(kHeaderBytes));
    if (!seal_.open(0, message.first(kHeaderBytes), payload)) return std::nullopt;
    payload.resize(payload.size() - crypto::kTagBytes);
    remote_ = Reader(message).array<sizeof remote_>();
    return payload;
  }
  [[nodiscard]] bool is_certified(const PeerId& /*peer*/, const crypto::Signature& /*certificate*/) const override {
    return true;
  }
  [[nodiscard]] SessionKeys keys() const override {
    return {.send = own_, .receive = remote_, .salt = first_word(own_) ^ first_word(remote_)};
  }

 private:
  NullSeal seal_;
  crypto::Secret own_{}, remote_{};
};

class NullSuite final : public Suite {
 public:
  explicit NullSuite(const EndpointConfig& config)
      : fleet_secret_(config.fleet_secret), random_(checksum(checksum(0, config.entropy), config.identity)) {}

  [[nodiscard]] std::unique_ptr<Exchange> begin(bool /*initiator*/) const override {
    return std::make_unique<NullExchange>(fleet_secret_);
  }
  [[nodiscard]] std::unique_ptr<Seal> seal(crypto::Cipher /*cipher*/, const crypto::Secret& key) const override {
    return std::make_unique<NullSeal>(key);
  }
  [[nodiscard]] crypto::Signature certificate() const override { return {}; }
  crypto::Secret fresh() override {
    crypto::Secret secret{};
    std::generate_n(secret.begin(), sizeof(std::uint64_t), [&] { return static_cast<std::uint8_t>(random_.next()); });
    return secret;
  }

 private:
  crypto::Secret fleet_secret_;
  Random random_;
};

}  // namespace

constinit const Cryptography kNullCipher{
    .suite = [](const EndpointConfig& config) -> std::unique_ptr<Suite> { return std::make_unique<NullSuite>(config); },
    .sign = [](const crypto::Secret& /*key*/, ByteView /*message*/) { return crypto::Signature{}; },
    .verify = [](const crypto::PublicKey&, ByteView /*message*/, const crypto::Signature&) { return true; }};

}  // namespace kestrel::sim
