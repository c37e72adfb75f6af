#include "core/crypto/aead.hpp"

#include <gcrypt.h>

#include <cstdlib>
#include <stdexcept>

namespace kestrel::crypto {
namespace {

// Sets the library up, once, and gives the names of the processor's features that it uses.
const std::string& features() {
  static const std::string names = [] {
    gcry_control(GCRYCTL_NO_FIPS_MODE);  // the formats fix every algorithm
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets the environment
    if (const char* denied = std::getenv("KESTREL_CIPHERS_WITHOUT")) gcry_control(GCRYCTL_DISABLE_HWF, denied, nullptr);
    gcry_check_version(nullptr);
    gcry_control(GCRYCTL_INITIALIZATION_FINISHED);
    const std::unique_ptr<char, decltype(&gcry_free)> list(gcry_get_config(0, "hwflist"), gcry_free);
    return std::string(list ? list.get() : "");
  }();
  return names;
}

// For calls that no input can make fail.
void must(gcry_error_t error) {
  if (error != 0) throw std::runtime_error(std::string("Libgcrypt failed: ") + gcry_strerror(error));
}

}  // namespace

bool has_aes_instructions() { return features().find("-aes") != std::string::npos; }

void Aead::Close::operator()(gcry_cipher_handle* handle) const { gcry_cipher_close(handle); }

Aead::Aead(Cipher cipher, const Secret& key) {
  features();
  gcry_cipher_hd_t handle = nullptr;
  must(cipher == Cipher::aes256_ocb ? gcry_cipher_open(&handle, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_OCB, 0)
                                    : gcry_cipher_open(&handle, GCRY_CIPHER_CHACHA20, GCRY_CIPHER_MODE_POLY1305, 0));
  handle_.reset(handle);
  must(gcry_cipher_setkey(handle, key.data(), key.size()));
}

void Aead::begin(std::uint64_t nonce, ByteView associated) {
  std::array<std::uint8_t, 12> iv{};
  for (std::size_t i = 0; i < sizeof nonce; ++i) iv[4 + i] = static_cast<std::uint8_t>(nonce >> (8 * i));
  must(gcry_cipher_setiv(handle_.get(), iv.data(), iv.size()));
  if (!associated.empty()) must(gcry_cipher_authenticate(handle_.get(), associated.data(), associated.size()));
  must(gcry_cipher_final(handle_.get()));
}

void Aead::seal(std::uint64_t nonce, ByteView associated, ByteView plain, ByteSpan sealed) {
  begin(nonce, associated);
  must(gcry_cipher_encrypt(handle_.get(), sealed.data(), plain.size(), plain.data(), plain.size()));
  must(gcry_cipher_gettag(handle_.get(), sealed.last(kTagBytes).data(), kTagBytes));
}

bool Aead::open(std::uint64_t nonce, ByteView associated, ByteSpan sealed) {
  if (sealed.size() < kTagBytes) return false;
  begin(nonce, associated);
  must(gcry_cipher_decrypt(handle_.get(), sealed.data(), sealed.size() - kTagBytes, nullptr, 0));
  return gcry_cipher_checktag(handle_.get(), sealed.last(kTagBytes).data(), kTagBytes) == 0;
}

}  // namespace kestrel::crypto
