#include "app/node/beat.hpp"

#include <gtest/gtest.h>

namespace kestrel::node {
namespace {

constexpr double kSlow = 1.25e6, kFast = 125e6;

TEST(Beat, RestsForWhatTheQueueAndTheRoundTripBear) {
  EXPECT_EQ(Beat::rest_for({.burst = 20ms, .round_trip = 600ms}, kSlow), 20ms);
  EXPECT_EQ(Beat::rest_for({.burst = 20ms, .round_trip = 40ms}, kSlow), 10ms);
  EXPECT_EQ(Beat::rest_for({.burst = 20ms, .round_trip = 80ms, .hurried = true}, kSlow), 5ms);
}

TEST(Beat, ALongSlowDownloadRestsLongerThanAShortRoundTripWouldAllow) {
  const Beat::Flow flow{.burst = 20ms, .round_trip = 4ms};
  EXPECT_EQ(Beat::rest_for(flow, kSlow, 600), 20ms);
  EXPECT_EQ(Beat::rest_for(flow, kSlow, 4), 8ms);
  EXPECT_EQ(Beat::rest_for(flow, kFast, 600), 0ms);
  EXPECT_EQ(Beat::rest_for({.burst = 20ms, .round_trip = 4ms, .hurried = true}, kSlow, 600), 0ms);
}

TEST(Beat, AThinFlowWhosePacketsAreFarApartDoesNotLengthenIt) {
  EXPECT_EQ(Beat::rest_for({.burst = 2s, .round_trip = 2s}, 8000), from_seconds(rate::kBurstMax));
}

TEST(Beat, OnlyALongSlowDownloadPlansLessOftenThanItBeats) {
  EXPECT_EQ(Beat::lull_for(kSlow / 10, 600), 100ms);
  EXPECT_EQ(Beat::lull_for(kSlow / 10, 2), 10ms);
  EXPECT_EQ(Beat::lull_for(0, 0), 0ms);
  EXPECT_LT(Beat::lull_for(kFast, 600), 1ms);
}

TEST(Beat, ThereIsNoRestWhenIdleOrOnAShortQueueOrAtGreatSpeed) {
  EXPECT_EQ(Beat::rest_for({.burst = 20ms, .round_trip = 600ms}, 0), 0ms);
  EXPECT_EQ(Beat::rest_for({.burst = 1ms, .round_trip = 600ms}, kSlow), 0ms);
  EXPECT_EQ(Beat::rest_for({.burst = 20ms, .round_trip = 600ms}, 2 * kFast), 0ms);
}

}  // namespace
}  // namespace kestrel::node
