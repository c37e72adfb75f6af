#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <future>
#include <ranges>

#include "base/random.hpp"
#include "crypto/aead.hpp"
#include "crypto/fingerprint.hpp"

namespace kestrel::crypto {
namespace {

Bytes noise(std::size_t size, Random& random) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random.next()); });
  return bytes;
}

void seal_by_openssl(const Secret& key, std::uint8_t nonce, ByteView associated, ByteView plain, ByteSpan sealed) {
  const std::array<std::uint8_t, 12> iv{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, nonce};
  const auto context = own(EVP_CIPHER_CTX_new());
  int written = 0;
  EVP_EncryptInit_ex2(context.get(), EVP_aes_256_gcm(), key.data(), iv.data(), nullptr);
  EVP_EncryptUpdate(context.get(), nullptr, &written, associated.data(), static_cast<int>(associated.size()));
  EVP_EncryptUpdate(context.get(), sealed.data(), &written, plain.data(), static_cast<int>(plain.size()));
  EVP_EncryptFinal_ex(context.get(), sealed.data(), &written);
  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, &sealed[plain.size()]);
}

// Peers with either library talk to each other.
TEST(Aead, AgreesWithOpenSslAtEveryLengthAndRefusesAnyFlippedBit) {
  Random random(1);
  const Secret key = Reader(noise(32, random)).array<32>();
  Aead aead(Cipher::aes256_gcm, key);
  for (std::uint8_t nonce = 0; std::size_t length : std::views::iota(0, 1300)) {
    const Bytes associated = noise(random.below(40), random), plain = noise(length, random);
    Bytes sealed(length + kTagBytes), expected(sealed.size());
    aead.seal(++nonce, associated, plain, sealed);
    seal_by_openssl(key, nonce, associated, plain, expected);
    ASSERT_EQ(sealed, expected);
    expected[random.below(expected.size())] ^= 1 << random.below(8);
    ASSERT_FALSE(aead.open(nonce, associated, expected));
    ASSERT_TRUE(aead.open(nonce, associated, sealed));
    ASSERT_EQ(to_bytes(ByteView(sealed).first(length)), plain);
  }
}

TEST(Fingerprint, IsTheSameOnEveryThreadAndChangesWithAnyBitOrTheLength) {
  Random random(2);
  Bytes bytes = noise(100'000, random);
  const Fingerprint first = fingerprint(bytes);
  EXPECT_EQ(std::async(std::launch::async, [&] { return fingerprint(bytes); }).get(), first);
  for (std::size_t at = 0; at < bytes.size(); at += 271) {
    bytes[at] ^= 1 << at % 8;
    EXPECT_NE(fingerprint(bytes), first);
    bytes[at] ^= 1 << at % 8;
  }
  bytes.push_back(0);
  EXPECT_NE(fingerprint(bytes), first);
}

}  // namespace
}  // namespace kestrel::crypto
