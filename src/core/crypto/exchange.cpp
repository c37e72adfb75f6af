#include "core/crypto/exchange.hpp"

#include <openssl/bn.h>
#include <openssl/err.h>
#include <openssl/evp.h>

namespace kestrel::crypto {

ExchangeKey::ExchangeKey(const Secret& secret)
    : key_(own(EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, secret.data(), secret.size()))) {
  std::size_t size = public_key_.size();
  require(EVP_PKEY_get_raw_public_key(key_.get(), public_key_.data(), &size) == 1);
}

std::optional<Secret> ExchangeKey::agree(const PublicKey& other) const {
  const auto peer = own(EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, other.data(), other.size()));
  const auto context = own(EVP_PKEY_CTX_new(key_.get(), nullptr));
  require(EVP_PKEY_derive_init(context.get()) == 1);
  require(EVP_PKEY_derive_set_peer_ex(context.get(), peer.get(), 0) == 1);
  Secret shared{};
  std::size_t size = shared.size();
  if (EVP_PKEY_derive(context.get(), shared.data(), &size) == 1) return shared;
  ERR_clear_error();
  return std::nullopt;
}

// Both take their scalar from the first half of this hash (RFC 8032, section 5.1.5).
ExchangeKey ExchangeKey::of_signer(const Secret& signing_key) {
  std::array<std::uint8_t, 2 * sizeof(Secret)> hash{};
  require(EVP_Digest(signing_key.data(), signing_key.size(), hash.data(), nullptr, EVP_sha512(), nullptr) == 1);
  return ExchangeKey(Reader(hash).array<sizeof(Secret)>());
}

// u = (1 + y) / (1 - y), modulo 2^255 - 19. If y is 1 it gives 0, with which no agreement succeeds.
PublicKey exchange_key_of(const PublicKey& signer) {
  PublicKey bytes = signer;
  bytes.back() &= 0x7f;  // the sign of x
  const auto context = own(BN_CTX_new());
  const auto prime = own(BN_new()), above = own(BN_new()), below = own(BN_new());
  const auto y = own(BN_lebin2bn(bytes.data(), sizeof bytes, nullptr));
  require(BN_set_bit(prime.get(), 255) == 1 && BN_sub_word(prime.get(), 19) == 1);
  require(BN_mod_add(above.get(), BN_value_one(), y.get(), prime.get(), context.get()) == 1);
  require(BN_mod_sub(below.get(), BN_value_one(), y.get(), prime.get(), context.get()) == 1);
  if (BN_is_zero(below.get()) == 1) return {};
  const auto inverse = own(BN_mod_inverse(nullptr, below.get(), prime.get(), context.get()));
  require(BN_mod_mul(above.get(), above.get(), inverse.get(), prime.get(), context.get()) == 1);
  require(BN_bn2lebinpad(above.get(), bytes.data(), sizeof bytes) == sizeof bytes);
  return bytes;
}

}  // namespace kestrel::crypto
