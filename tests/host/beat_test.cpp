#include <gtest/gtest.h>

#include "app/host/cadence.hpp"

namespace kestrel::host {
namespace {

constexpr Time kStart{1h};
constexpr Duration kBeat = 20ms;

Cadence::Rest second_rest(std::size_t socket_bytes, std::size_t received, Time deadline = kNever) {
  Cadence cadence({}, socket_bytes);
  cadence.after({.started_at = kStart - kBeat});
  return cadence.after({.started_at = kStart, .received = received, .deadline = deadline, .next_beat = kStart + kBeat});
}

TEST(CadenceWithBeat, NothingWakesTheLoopBeforeTheBeat) {
  const Cadence::Rest rest = second_rest(4 << 20, 200);
  EXPECT_EQ(rest.until, kStart + kBeat);
  EXPECT_FALSE(rest.listen);
  EXPECT_FALSE(rest.takes_mail);
}

TEST(CadenceWithBeat, ASmallSocketBufferIsEmptiedSooner) {
  EXPECT_EQ(second_rest(208 << 10, 4 * Cadence::kBatch).until, kStart + kBeat / 4);
}

TEST(CadenceWithBeat, AnEarlierDeadlineIsKept) {
  EXPECT_EQ(second_rest(4 << 20, 20, kStart + 7ms).until, kStart + 7ms);
}

TEST(CadenceWithBeat, AQuietLoopListensInsteadOfWakingForNothing) {
  const Cadence::Rest rest = second_rest(4 << 20, 0, kStart + 1s);
  EXPECT_EQ(rest.until, kStart + 1s);
  EXPECT_TRUE(rest.listen && rest.takes_mail);
}

}  // namespace
}  // namespace kestrel::host
