#include "net/rate/guard.hpp"

#include <gtest/gtest.h>

namespace kestrel::rate {
namespace {

class Guarding : public testing::Test {
 protected:
  // Data comes at that rate for so long, and then nothing at all for 10 s.
  void flows_then_stops(double rate, Duration length) {
    for (const Time end = now + length; now < end; now += 10ms) guard.on_datagram(now, rate);
    guard.on_datagram(now += 10s, 0);
  }

  Guard guard;
  Time now{1h};
};

TEST_F(Guarding, SlowsDownAfterTwoOutagesThatFollowAFastStartAndTriesAgainEverMoreSeldom) {
  flows_then_stops(6e6, 1s);
  EXPECT_EQ(guard.rate(now), kUnlimited);
  flows_then_stops(6e6, 1s);
  EXPECT_NEAR(guard.rate(now + 50s), 2e6, 1);
  EXPECT_EQ(guard.rate(now + 70s), kUnlimited);
  flows_then_stops(6e6, 1s);
  EXPECT_NEAR(guard.rate(now + 200s), 2e6, 1);
}

TEST_F(Guarding, TakesNoNoticeOfALinkThatFailsNowAndThenOrIsSlow) {
  for (int i = 0; i < 5; ++i) {
    flows_then_stops(6e6, 8s);
    flows_then_stops(1e5, 1s);
    EXPECT_EQ(guard.rate(now), kUnlimited);
  }
}

}  // namespace
}  // namespace kestrel::rate
