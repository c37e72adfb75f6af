// Authenticated encryption with a counter for a nonce, laid out as the Noise specification has it for ChaChaPoly. It is
// Libgcrypt's, whose calls cost half as much as OpenSSL's (journal/design/net/ciphers.md).
#pragma once

#include <memory>

#include "core/crypto/signature.hpp"

struct gcry_cipher_handle;

namespace kestrel::crypto {

enum class Cipher : std::uint8_t { chacha20_poly1305, aes256_ocb };

constexpr std::size_t kTagBytes = 16;

// Whether this processor runs AES in hardware. Without that, ChaCha20 is faster and safer from timing attacks.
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
  struct Close {
    void operator()(gcry_cipher_handle* handle) const;
  };

  void begin(std::uint64_t nonce, ByteView associated);

  std::unique_ptr<gcry_cipher_handle, Close> handle_;
};

}  // namespace kestrel::crypto
