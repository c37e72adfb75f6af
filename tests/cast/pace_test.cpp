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

}  // namespace
}  // namespace kestrel::cast
