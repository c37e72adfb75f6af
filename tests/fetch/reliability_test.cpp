#include "swarm/fetch/reliability.hpp"

#include <gtest/gtest.h>

namespace kestrel::fetch {
namespace {

constexpr Time kStart{1h};

TEST(Reliability, RestsAParentFourTimesAsLongForEachFailingUntilItDelivers) {
  Reliability parent;
  Time now = kStart;
  for (const Duration rest : {500ms, 2000ms, 8000ms, 20'000ms}) {
    parent.back_off(now, true, 20s);
    now += rest;
    EXPECT_TRUE(parent.resting(now - 1ms));
    EXPECT_FALSE(parent.resting(now));
  }
  parent.on_useful_packet(false);
  EXPECT_FALSE(parent.dependable());
  parent.on_useful_packet(true);
  EXPECT_TRUE(parent.dependable());
}

// Of ten failures, four seconds apart, the one for which it is named. Zero for none.
int named_at(Reliability parent, bool hears) {
  int named = 0;
  for (int failure = 1; failure <= 10; ++failure) {
    parent.question(kStart + failure * 4s);
    if (parent.review(kStart + failure * 4s, hears)) named = named == 0 ? failure : -1;
  }
  return named;
}

TEST(Reliability, NamesAParentOnceAndOnlyIfItSurelyHears) {
  Reliability parent;
  EXPECT_EQ(named_at(parent, false), 0);
  EXPECT_EQ(named_at(parent, true), 2);
  parent.on_packet();
  EXPECT_EQ(named_at(parent, true), 4);
}

TEST(Reliability, DoesNotNameAParentThatFailedOnlyForAMoment) {
  Reliability parent;
  for (const Duration at : {0ms, 900ms}) {
    parent.question(kStart + at);
    EXPECT_FALSE(parent.review(kStart + at, true));
  }
  EXPECT_FALSE(parent.review(kStart + 2min, true));
}

}  // namespace
}  // namespace kestrel::fetch
