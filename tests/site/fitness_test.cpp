#include "swarm/site/fitness.hpp"

#include <gtest/gtest.h>

namespace kestrel::site {
namespace {

class Lagging : public testing::Test {
 protected:
  // The link would bring 100.
  void run(Duration duration, bool gateway, double load, double rate) {
    for (const Time end = now + duration; now < end; now += 25ms)
      fitness.review(now, {gateway, false, load, rate, gateway ? 0 : rate, 100, 1e9, 3s}, 0.025);
  }

  Time now{1h};
  Fitness fitness;
};

TEST_F(Lagging, IsNotToBeBusyWithAFullLinkOrIdleWithAnEmptyOne) {
  run(5min, true, 1, 90);
  EXPECT_FALSE(fitness.lags());
  run(1min, true, 0.5, 20);
  EXPECT_FALSE(fitness.lags());
  run(3s, true, 1, 50);
  EXPECT_TRUE(fitness.lags());
}

TEST_F(Lagging, IsNotToDoAsWellAsTheLastGatewayDid) {
  run(20s, false, 0.1, 50);
  run(1min, true, 1, 50);
  EXPECT_FALSE(fitness.lags());
  run(3s, true, 1, 30);
  EXPECT_TRUE(fitness.lags());
}

TEST_F(Lagging, EndsIfTheSuccessorDeliversFarLess) {
  run(10s, true, 1, 50);
  run(8s, false, 0.1, 50);
  EXPECT_TRUE(fitness.lags() && !fitness.is_missed());
  run(3s, false, 0.1, 25);
  EXPECT_TRUE(!fitness.lags() && fitness.is_missed());
}

TEST_F(Lagging, EndsHoweverLateTheSuccessorFadesAndDoesNotSoonBeginAgain) {
  run(10s, true, 1, 50);
  run(1min, false, 0.1, 50);
  run(1min, false, 0.01, 1);
  EXPECT_TRUE(fitness.is_missed());
  run(1min, true, 1, 50);
  EXPECT_FALSE(fitness.lags());
}

TEST_F(Lagging, DoesNotEndWhileItsOwnDiskKeepsItsRateLow) {
  run(10s, true, 1, 50);
  for (int stall = 0; stall < 5; ++stall) {
    run(2s, false, 1, 0);
    run(1s, false, 0.5, 50);
    EXPECT_TRUE(fitness.lags());
  }
}

}  // namespace
}  // namespace kestrel::site
