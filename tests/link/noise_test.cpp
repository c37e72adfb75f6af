#include "net/link/noise.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "net/link/session.hpp"
#include "tests/link/noise_vector.hpp"
#include "tests/link/recorder.hpp"

namespace kestrel::link::testing {
namespace {

constexpr crypto::Secret key(std::uint8_t byte) { return {0, byte}; }

std::string sealed_hex(crypto::Cipher cipher, const SessionKeys& keys, std::string_view text) {
  Session session(*noise_suite({}), cipher, keys, 5);
  Bytes buffer(kDatagramBytesMax);
  for (int earlier = 0; earlier < 258; ++earlier) session.seal(as_bytes(text), buffer);
  return to_hex(session.seal(as_bytes(text), buffer));
}

struct Noise : ::testing::Test {
  Noise() { EXPECT_TRUE(initiator.write(key(2), as_bytes("first"), first)); }

  const Transcript start{as_bytes("kestrel link 3"), crypto::hmac(key(9), as_bytes("kestrel link 3 handshake"))};
  const crypto::ExchangeKey initiator_key{key(1)}, responder_key{key(3)};
  NoiseExchange initiator{start, initiator_key, true}, responder{start, responder_key, false};
  Bytes first, second;
};

TEST_F(Noise, MatchesAnIndependentImplementation) {
  EXPECT_EQ(to_hex(first), kFirst);
  EXPECT_EQ(responder.read(first), to_bytes(as_bytes("first")));
  ASSERT_TRUE(responder.write(key(4), as_bytes("second"), second));
  EXPECT_EQ(to_hex(second), kSecond);
  EXPECT_EQ(initiator.read(second), to_bytes(as_bytes("second")));
  EXPECT_EQ(sealed_hex(crypto::Cipher::chacha20_poly1305, initiator.keys(), "third"), kForwards);
  EXPECT_EQ(sealed_hex(crypto::Cipher::aes256_ocb, responder.keys(), "fourth"), kBackwardsAes);
  EXPECT_EQ(initiator.keys().send, responder.keys().receive);
  EXPECT_EQ(initiator.keys().receive, responder.keys().send);
}

// From vectors.txt of https://github.com/flynn/noise: Noise_IXpsk0_25519_ChaChaPoly_SHA256 with prologue and payloads.
TEST(NoiseVector, MatchesThePublishedOne) {
  const auto counting_from = [](std::uint8_t byte) {
    crypto::Secret secret{};
    std::iota(secret.begin(), secret.end(), byte);
    return secret;
  };
  const auto first_sealed = [](const crypto::Secret& secret, std::string_view text) {
    Bytes sealed(text.size() + crypto::kTagBytes);
    crypto::Aead(crypto::Cipher::chacha20_poly1305, secret).seal(0, {}, as_bytes(text), sealed);
    return to_hex(sealed);
  };
  const Transcript start(as_bytes("notsecret"), Reader(as_bytes("!verysecretverysecretverysecret!")).array<32>());
  const crypto::ExchangeKey initiator_key(counting_from(0)), responder_key(counting_from(1));
  NoiseExchange initiator(start, initiator_key, true), responder(start, responder_key, false);
  Bytes first, second;
  ASSERT_TRUE(initiator.write(counting_from(0x20), as_bytes("test_msg_0"), first) && responder.read(first));
  ASSERT_TRUE(responder.write(counting_from(0x41), as_bytes("test_msg_1"), second) && initiator.read(second));
  EXPECT_EQ(
      to_hex(first),
      "358072d6365880d1aeea329adf9121383851ed21a28e3b75e965d0d2cd166254a5fcb82f22fdab798026f0ccb9a6b6ce96e3facfea"
      "e51b2908db5b849c0c78cc832059e6aa8a847f2d0f96394e935903b4de8177eb0303296be67e9e3ad1409bd062f3aba1c7c477040b");
  EXPECT_EQ(
      to_hex(second),
      "64b101b1d0be5a8704bd078f9895001fc03e8e9f9522f188dd128d9846d48466661e5bec7e323f7e6117cdeef3622006331b5aad00"
      "1e33c600478db7b40375e9737c4d6dd044d38d9ffd2dd2dab050917ee6317754ea54d2702741888f20c82d956a7bb993de16de0d14");
  EXPECT_EQ(first_sealed(initiator.keys().send, "yellowsubmarine"),
            "74de2cd580b07af1ec00ef46206cf8eabb9cd289c10eee2b37e25978fd7748");
  EXPECT_EQ(first_sealed(responder.keys().send, "submarineyellow"),
            "db8795447bbc6d58b7b3d37814c8c351d8dcbeba8e201c2e5f5af7978d1e32");
}

TEST_F(Noise, AnyChangedByteIsRefusedAndSpoilsNothing) {
  const auto refuses_every_change = [](Exchange& reader, const Bytes& message) {
    for (std::size_t i = 0; i < message.size(); ++i) {
      Bytes changed = message;
      changed[i] ^= 0x80;
      EXPECT_FALSE(reader.read(changed)) << i;
      EXPECT_FALSE(reader.read(ByteView(message).first(i))) << i;
    }
    EXPECT_TRUE(reader.read(message));
  };
  refuses_every_change(responder, first);
  ASSERT_TRUE(responder.write(key(4), {}, second));
  refuses_every_change(initiator, second);
}

TEST_F(Noise, AnotherFleetsSecretFailsTheFirstMessage) {
  EXPECT_TRUE(noise_suite({.fleet_secret = key(9)})->begin(false)->read(first));
  EXPECT_FALSE(noise_suite({.fleet_secret = key(8)})->begin(false)->read(first));
}

// Otherwise a copy of a peer's memory would give away, and repeat, every ephemeral key since its start.
TEST(EphemeralKeys, ComeFromTheSystemAndNotFromWhatThePeerHolds) {
  EndpointConfig config = config_of(1);
  config.draw_secret = [] {
    static std::uint8_t drawn = 0;
    return key(++drawn);
  };
  std::set<Bytes> ephemerals;
  for (int copy = 0; copy < 2; ++copy) {
    Network net;
    net.filter = [&](const Datagram& sent) {
      ephemerals.insert(to_bytes(ByteView(sent.bytes).subspan(1, sizeof(crypto::PublicKey))));
      return false;
    };
    Recorder(net, address_of(1), config).endpoint.dial(net.now, address_of(2));
  }
  EXPECT_EQ(ephemerals.size(), 2U);
}

TEST(Certificate, BindsOneIdentityToOneStaticKey) {
  const auto dialler = noise_suite(config_of(1));
  const auto other = noise_suite(config_of(2));
  Bytes message;
  ASSERT_TRUE(dialler->begin(true)->write(dialler->fresh(), {}, message));
  const auto exchange = other->begin(false);
  ASSERT_TRUE(exchange->read(message));
  const PeerId id = crypto::public_key(config_of(1).identity);
  const PeerId other_id = crypto::public_key(config_of(2).identity);
  EXPECT_TRUE(exchange->is_certified(id, dialler->certificate()));
  EXPECT_FALSE(exchange->is_certified(other_id, dialler->certificate()));
  EXPECT_FALSE(exchange->is_certified(other_id, other->certificate())) << "borrowed from another member";
}

}  // namespace
}  // namespace kestrel::link::testing
