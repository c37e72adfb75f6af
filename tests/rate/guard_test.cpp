#include "net/rate/guard.hpp"

#include <gtest/gtest.h>

namespace kestrel::rate {
namespace {

class Guarding : public testing::Test {
 protected:
  // Data comes at that rate for so long, and then nothing at all for 10 s.
  void flows_then_stops(double rate, Duration length, bool awaited = true) {
    for (const Time end = now + length; now < end; now += 10ms) guard.on_datagram(now, rate, true);
    guard.on_datagram(now += 10s, 0, awaited);
  }

  Guard guard;
  Time now{1h};
};

TEST_F(Guarding, SlowsDownAfterTwoOutagesThatFollowAFastStartAndTriesAgainEverMoreSeldom) {
  flows_then_stops(6e6, 1s);
  EXPECT_EQ(guard.rate(now), kUnlimited);
  flows_then_stops(6e6, 1s);
  for (const Duration hold : {20s, 20s, 80s, 300s, 300s}) {
    EXPECT_NEAR(guard.rate(now + hold - 1s), 2e6, 1);
    EXPECT_EQ(guard.rate(now + hold), kUnlimited);
    for (const Time end = now + hold; now < end; now += 10ms) guard.on_datagram(now, 2e6, true);
    flows_then_stops(6e6, 1s);
  }
}

TEST_F(Guarding, SoonTriesAgainAfterAnyNumberOfOutagesThatComeAtAnyRate) {
  for (int i = 0; i < 10; ++i) flows_then_stops(std::min(6e6, guard.rate(now)), 3s);
  EXPECT_EQ(guard.rate(now + 20s), kUnlimited);
}

TEST_F(Guarding, TakesNoNoticeOfTheSilenceBetweenSmallBundles) {
  for (int i = 0; i < 3; ++i) flows_then_stops(6e6, 1s, false);
  EXPECT_EQ(guard.rate(now), kUnlimited);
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
