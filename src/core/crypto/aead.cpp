#include "core/crypto/aead.hpp"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#if defined(__aarch64__)
#include <sys/auxv.h>
#endif

namespace kestrel::crypto {
namespace {

const EVP_CIPHER* algorithm(Cipher cipher) {
  static const EVP_CIPHER* const aes = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  static const EVP_CIPHER* const chacha = EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr);
  return cipher == Cipher::aes256_gcm ? aes : chacha;
}

std::array<OSSL_PARAM, 2> tag_at_end_of(ByteSpan sealed) {
  return {
      {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, sealed.last(kTagBytes).data(), kTagBytes), OSSL_PARAM_END}};
}

}  // namespace

bool has_aes_instructions() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul");
#elif defined(__aarch64__)
  return (~getauxval(AT_HWCAP) & (HWCAP_AES | HWCAP_PMULL)) == 0;
#else
  return false;
#endif
}

Aead::Aead(Cipher cipher, const Secret& key) : cipher_(cipher), context_(own(EVP_CIPHER_CTX_new())) {
  require(EVP_EncryptInit_ex2(context_.get(), algorithm(cipher), key.data(), nullptr, nullptr) == 1);
}

void Aead::transform(bool encrypt, std::uint64_t nonce, ByteView associated, ByteView in, ByteSpan out) {
  std::array<std::uint8_t, 12> iv{};
  for (std::size_t i = 0; i < sizeof nonce; ++i) {
    iv[cipher_ == Cipher::aes256_gcm ? 11 - i : 4 + i] = static_cast<std::uint8_t>(nonce >> (8 * i));
  }
  require(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, iv.data(), encrypt ? 1 : 0, nullptr) == 1);
  const auto update = [&](std::uint8_t* to, ByteView from) {
    int written = 0;
    require(from.empty() ||
            EVP_CipherUpdate(context_.get(), to, &written, from.data(), static_cast<int>(from.size())) == 1);
  };
  update(nullptr, associated);
  update(out.data(), in);
}

void Aead::seal(std::uint64_t nonce, ByteView associated, ByteView plain, ByteSpan sealed) {
  transform(true, nonce, associated, plain, sealed);
  int written = 0;
  require(EVP_EncryptFinal_ex(context_.get(), sealed.data(), &written) == 1);
  require(EVP_CIPHER_CTX_get_params(context_.get(), tag_at_end_of(sealed).data()) == 1);
}

bool Aead::open(std::uint64_t nonce, ByteView associated, ByteSpan sealed) {
  if (sealed.size() < kTagBytes) return false;
  transform(false, nonce, associated, sealed.first(sealed.size() - kTagBytes), sealed);
  require(EVP_CIPHER_CTX_set_params(context_.get(), tag_at_end_of(sealed).data()) == 1);
  int written = 0;
  return EVP_DecryptFinal_ex(context_.get(), sealed.data(), &written) == 1;
}

}  // namespace kestrel::crypto
