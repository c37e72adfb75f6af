#include "net/link/session.hpp"

#include <gtest/gtest.h>

#include "tests/link/recorder.hpp"

namespace kestrel::link::testing {
namespace {

TEST(ReplayWindow, AgreesWithASetAcrossManyWrapsOfTheSentBits) {
  ReplayWindow window;
  std::set<std::uint64_t> seen;
  Random random(3);
  for (int i = 0; i < 200'000; ++i) {
    const std::uint64_t back = random.below(std::min(window.end(), ReplayWindow::kWidth) + 1);
    const std::uint64_t counter = i > 5000 && random.chance(0.001) ? window.end() + random.below(4'000'000)
                                  : random.chance(0.3)             ? window.end() + random.below(40)
                                                                   : window.end() - back;
    ASSERT_EQ(window.widen(counter % ReplayWindow::kSentModulus), counter);
    ASSERT_EQ(window.seen(counter), !seen.insert(counter).second) << counter;
    window.add(counter);
  }
  EXPECT_GT(window.end(), 10 * ReplayWindow::kSentModulus);
}

class Sessions : public ::testing::TestWithParam<std::optional<crypto::Cipher>> {
 protected:
  Bytes seal(const Bytes& message) {
    Bytes buffer(kDatagramBytesMax);
    return to_bytes(sender.seal(message, buffer));
  }
  bool opens(Bytes datagram) { return receiver.open(datagram).has_value(); }

  std::unique_ptr<Suite> suite = config_of(1, 0, GetParam().has_value()).cryptography.suite({});
  crypto::Cipher cipher = GetParam().value_or(crypto::Cipher{});
  Session sender{*suite, cipher, {.send = {1}, .receive = {2}}, 5};
  Session receiver{*suite, cipher, {.send = {2}, .receive = {1}}, 6};
};

TEST_P(Sessions, CarryEverySizeWithTheStatedOverhead) {
  for (std::size_t size = 1; size <= kDataBytesMax; ++size) {
    Bytes datagram = seal(message_of(size));
    ASSERT_EQ(datagram.size(), size + kOverheadBytes);
    const auto opened = receiver.open(datagram);
    ASSERT_TRUE(opened);
    ASSERT_EQ(to_bytes(opened->message), message_of(size));
  }
}

TEST_P(Sessions, RefuseChangedReflectedAndRepeatedDatagrams) {
  const Bytes datagram = seal(message_of(45));
  for (std::size_t bit = 0; bit < datagram.size() * 8; ++bit) {
    Bytes changed = datagram;
    changed[bit / 8] ^= 1 << (bit % 8);
    ASSERT_FALSE(opens(changed)) << bit;
  }
  Bytes reflected = datagram;
  EXPECT_FALSE(sender.open(reflected));
  EXPECT_TRUE(opens(datagram));
  EXPECT_FALSE(opens(datagram));
}

TEST_P(Sessions, TakeLateDatagramsOnlyWithinTheWindow) {
  const Bytes too_late = seal(message_of(1));
  const Bytes late = seal(message_of(1));
  for (std::size_t i = 1; i < ReplayWindow::kWidth; ++i) ASSERT_TRUE(opens(seal(message_of(1))));
  EXPECT_FALSE(opens(too_late));
  EXPECT_TRUE(opens(late));
}

INSTANTIATE_TEST_SUITE_P(Each, Sessions,
                         ::testing::Values(crypto::Cipher::aes256_ocb, crypto::Cipher::chacha20_poly1305, std::nullopt),
                         [](const auto& each) {
                           return each.index == 0 ? "Aes" : each.index == 1 ? "ChaCha" : "Plain";
                         });

}  // namespace
}  // namespace kestrel::link::testing
