// The ciphers and key agreement are also checked against another implementation in tests/link/noise_test.cpp.
#include <gtest/gtest.h>

#include "core/crypto/exchange.hpp"
#include "core/crypto/hash.hpp"

namespace kestrel::crypto {
namespace {

TEST(Sha256, MatchesTheStandardsExampleWholeAndInPieces) {
  const std::string abc = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
  EXPECT_EQ(to_hex(sha256(as_bytes("abc"))), abc);
  Hasher hasher;
  EXPECT_EQ(to_hex(hasher.update(as_bytes("a")).update({}).update(as_bytes("bc")).finish()), abc);
  EXPECT_EQ(hasher.finish(), sha256({}));
}

TEST(Blake3, MatchesItsAuthorsVectorForManyChunks) {
  Bytes input(102'400);
  for (std::size_t i = 0; i < input.size(); ++i) input[i] = i % 251;
  EXPECT_EQ(to_hex(blake3(input)), "bc3e3d41a1146b069abffad3c0d44860cf664390afce4d9661f7902e7943e085");
}

TEST(Hmac, MatchesRfc4231) {
  EXPECT_EQ(to_hex(hmac(as_bytes("Jefe"), as_bytes("what do ya want for nothing?"))),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

TEST(Ed25519, MatchesRfc8032AndRefusesAnythingElse) {
  const Secret key{0x9d, 0x61, 0xb1, 0x9d, 0xef, 0xfd, 0x5a, 0x60, 0xba, 0x84, 0x4a, 0xf4, 0x92, 0xec, 0x2c, 0xc4,
                   0x44, 0x49, 0xc5, 0x69, 0x7b, 0x32, 0x69, 0x19, 0x70, 0x3b, 0xac, 0x03, 0x1c, 0xae, 0x7f, 0x60};
  EXPECT_EQ(to_hex(public_key(key)), "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  Signature signature = sign(key, {});
  EXPECT_EQ(to_hex(ByteView(signature).first(16)), "e5564300c360ac729086e2cc806e828a");
  EXPECT_TRUE(verify(public_key(key), {}, signature));
  EXPECT_FALSE(verify(public_key(key), as_bytes("x"), signature));
  EXPECT_FALSE(verify(public_key({1}), {}, signature));
  EXPECT_FALSE(verify({2}, {}, signature)) << "not a point";
  signature[40] ^= 1;
  EXPECT_FALSE(verify(public_key(key), {}, signature));
}

TEST(X25519, AgreesAndRefusesPointsOfSmallOrder) {
  const ExchangeKey a({0, 1});
  const ExchangeKey b({0, 2});
  ASSERT_TRUE(a.agree(b.public_key()));
  EXPECT_EQ(a.agree(b.public_key()), b.agree(a.public_key()));
  EXPECT_FALSE(a.agree({0}));
  EXPECT_FALSE(a.agree({1}));
}

}  // namespace
}  // namespace kestrel::crypto
