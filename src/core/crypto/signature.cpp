#include "core/crypto/signature.hpp"

#include <openssl/err.h>
#include <openssl/evp.h>

#include "core/crypto/handle.hpp"

namespace kestrel::crypto {
namespace {

Handle<EVP_PKEY> load(const Secret& key) {
  return own(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size()));
}

}  // namespace

PublicKey public_key(const Secret& key) {
  PublicKey result{};
  std::size_t size = result.size();
  require(EVP_PKEY_get_raw_public_key(load(key).get(), result.data(), &size) == 1);
  return result;
}

Signature sign(const Secret& key, ByteView message) {
  const auto context = own(EVP_MD_CTX_new());
  Signature signature{};
  std::size_t size = signature.size();
  require(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, load(key).get()) == 1);
  require(EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) == 1);
  return signature;
}

bool verify(const PublicKey& key, ByteView message, const Signature& signature) {
  const auto context = own(EVP_MD_CTX_new());
  const auto loaded = own(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size()));
  require(EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, loaded.get()) == 1);
  if (EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(), message.size()) == 1) {
    return true;
  }
  ERR_clear_error();
  return false;
}

}  // namespace kestrel::crypto
