#include "swarm/cast/pace.hpp"

#include <gtest/gtest.h>

namespace kestrel::cast {
namespace {

constexpr double kTrain = 4e6;

double opening_after(double former) {
  Pace pace(Time{}, kTrain, 0, {}, rate::kUnlimited);
  pace.succeed(former);
  return pace.rate();
}

TEST(Pace, OfASuccessorOpensAtTheFormerCastsRateAsFarAsItsOwnTrainMakesThatLikely) {
  EXPECT_EQ(opening_after(kTrain / 2), opening_after(0));
  EXPECT_NEAR(opening_after(3 * kTrain), 3 * kTrain, 0.2 * kTrain);
  EXPECT_LT(opening_after(100 * kTrain), 5 * kTrain);
}

TEST(Pace, GoesByTheLastTwoMembersOnceTheOthersHaveLeft) {
  Time now{};
  Pace pace(now, kTrain, 0, {}, rate::kUnlimited);
  std::uint16_t first = 0;
  const auto hear = [&](MemberId members, double queue) {
    pace.set_members(members);
    for (MemberId turn = 0; turn < 100; ++turn, first += 28) {
      const Stretch stretch{.first = first, .packets = 279, .sending = 0.1, .arriving = 0.1, .queue = queue};
      pace.on_report(now += 10ms, turn % members, {.stretch = stretch}, 5ms, 5ms, 10ms);
    }
    return pace.rate();
  };
  const double before = hear(5, 0.005);
  EXPECT_LT(hear(2, 0.3), 0.7 * before);
}

TEST(Pace, BelievesInBeaconsOnlyIfItsCasterHasNotMadeTheSilencesItself) {
  for (const Duration away : {0ms, 60ms}) {
    Pace pace(Time{}, kTrain, 0, {}, rate::kUnlimited);
    pace.on_sent(rate::kPacketBytes);
    const Time now = pace.ready_at(Time{}, true) + away;
    pace.ready_at(now, true);
    const Stretch stretch{.packets = 279, .sending = 0.1, .arriving = 0.1, .beacon = 0.1, .link = kTrain};
    pace.on_report(now, 1, {.stretch = stretch}, 5ms, 5ms, 10ms);
    EXPECT_EQ(pace.beacon(), away > 0ms ? 0ms : 100ms);
  }
}

}  // namespace
}  // namespace kestrel::cast
