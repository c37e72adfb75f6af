#include "sim/faults/heedless.hpp"

#include "net/link/exchange.hpp"
#include "net/link/hello.hpp"
#include "sim/null_cipher.hpp"

namespace kestrel::sim {
namespace {

class HeedlessExchange final : public link::Exchange {
 public:
  explicit HeedlessExchange(std::unique_ptr<link::Exchange> inner) : inner_(std::move(inner)) {}

  bool write(const crypto::Secret& ephemeral, ByteView payload, Bytes& out) override {
    return inner_->write(ephemeral, payload, out);
  }
  std::optional<Bytes> read(ByteView message) override {
    std::optional<link::Hello> hello = link::Hello::parse(inner_->read(message).value_or(Bytes{}));
    if (!hello) return std::nullopt;
    hello->credentials.clear();
    return hello->encode();
  }
  [[nodiscard]] bool is_certified(const link::PeerId& peer, const crypto::Signature& certificate) const override {
    return inner_->is_certified(peer, certificate);
  }
  [[nodiscard]] link::SessionKeys keys() const override { return inner_->keys(); }

 private:
  std::unique_ptr<link::Exchange> inner_;
};

class HeedlessSuite final : public link::Suite {
 public:
  explicit HeedlessSuite(const link::EndpointConfig& config) : inner_(kNullCipher.suite(config)) {}

  [[nodiscard]] std::unique_ptr<link::Exchange> begin(bool initiator) const override {
    return std::make_unique<HeedlessExchange>(inner_->begin(initiator));
  }
  [[nodiscard]] std::unique_ptr<link::Seal> seal(crypto::Cipher cipher, const crypto::Secret& key) const override {
    return inner_->seal(cipher, key);
  }
  [[nodiscard]] crypto::Signature certificate() const override { return inner_->certificate(); }
  crypto::Secret fresh() override { return inner_->fresh(); }

 private:
  std::unique_ptr<link::Suite> inner_;
};

}  // namespace

link::Cryptography heedless_cipher() {
  link::Cryptography cipher = kNullCipher;
  cipher.suite = [](const link::EndpointConfig& config) -> std::unique_ptr<link::Suite> {
    return std::make_unique<HeedlessSuite>(config);
  };
  return cipher;
}

}  // namespace kestrel::sim
