// Authenticated encryption with a counter for a nonce, laid out as in the Noise specification, section 12.
#pragma once

#include "core/crypto/handle.hpp"
#include "core/crypto/signature.hpp"

namespace kestrel::crypto {

enum class Cipher : std::uint8_t { chacha20_poly1305, aes256_gcm };

constexpr std::size_t kTagBytes = 16;

// Whether this processor runs AES-GCM in hardware. Without that, ChaCha20 is faster and safer from timing attacks.
[[nodiscard]] bool has_aes_instructions();

// One key, expanded once. Sealing and opening allocate nothing. Not for two threads at once.
class Aead {
 public:
  Aead(Cipher cipher, const Secret& key);

  // `sealed` is kTagBytes longer than `plain`, and starts where `plain` does or does not overlap it.
  // A nonce must never seal twice under one key.
  void seal(std::uint64_t nonce, ByteView associated, ByteView plain, ByteSpan sealed);
  // In place: on success the plain bytes are all of `sealed` but its last kTagBytes. On failure they are garbage.
  [[nodiscard]] bool open(std::uint64_t nonce, ByteView associated, ByteSpan sealed);

 private:
  void transform(bool encrypt, std::uint64_t nonce, ByteView associated, ByteView in, ByteSpan out);

  Cipher cipher_;
  Handle<evp_cipher_ctx_st> context_;
};

}  // namespace kestrel::crypto
