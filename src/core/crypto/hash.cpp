#include "core/crypto/hash.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

namespace kestrel::crypto {
namespace {

// Fetched once, because EVP_sha256() looks the algorithm up under a lock at each use.
const EVP_MD* algorithm() {
  static const EVP_MD* const fetched = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  require(fetched != nullptr);
  return fetched;
}

}  // namespace

Hash sha256(ByteView bytes) { return Hasher().update(bytes).finish(); }

Hash hmac(ByteView key, ByteView message) {
  Hash mac{};
  require(HMAC(algorithm(), key.data(), static_cast<int>(key.size()), message.data(), message.size(), mac.data(),
               nullptr) != nullptr);
  return mac;
}

bool same_secret(ByteView a, ByteView b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

Hasher::Hasher() : context_(own(EVP_MD_CTX_new())) {
  require(EVP_DigestInit_ex2(context_.get(), algorithm(), nullptr) == 1);
}

Hasher& Hasher::update(ByteView bytes) {
  require(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  return *this;
}

Hash Hasher::finish() {
  Hash hash{};
  require(EVP_DigestFinal_ex(context_.get(), hash.data(), nullptr) == 1);
  require(EVP_DigestInit_ex2(context_.get(), algorithm(), nullptr) == 1);
  return hash;
}

}  // namespace kestrel::crypto
