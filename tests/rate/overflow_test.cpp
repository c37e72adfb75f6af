#include "net/rate/overflow.hpp"

#include <gtest/gtest.h>

#include "core/base/random.hpp"
#include "net/rate/meter.hpp"

namespace kestrel::rate {
namespace {

// One flow of pairs over a link that loses them in runs, and may also drop some.
struct LossyFlow {
  double loss = 0.3, run = 1 / 0.7;
  double tail_drops = 0, random_drops = 0;  // the chance for the second of a pair, and for any packet
  Meter meter;
  Totals taken;
  std::uint16_t sequence = 0;
  bool fading = false;

  Counts send_pair(Random& random) {
    const Time now{sequence * 1ms};
    for (const Half half : {Half::first, Half::second}) {
      const Label label{sequence++, stamp_of(now), half};
      if (random.chance(random_drops + (half == Half::second ? tail_drops : 0))) continue;
      fading = random.chance(fading ? 1 - 1 / run : loss / (1 - loss) / run);
      if (!fading) meter.add(now, label, kPacketBytes);
    }
    const Totals totals = meter.take(now, Meter::Reader::receiver).totals;
    return totals.since(std::exchange(taken, totals));
  }
};

class Overflow : public testing::Test {
 protected:
  // Sends up to so many pairs on each flow, and returns the first alarm.
  std::optional<double> alarm(int pairs, bool by_skew) {
    for (int pair = 0; pair < pairs; ++pair) {
      FlowCounts fresh;
      for (std::size_t i = 0; i < flows.size(); ++i) fresh.add(i, flows[i].send_pair(random));
      detector.add(fresh);
      if (const auto share = by_skew ? detector.by_skew() : detector.by_shortfall(1000)) return share;
    }
    return std::nullopt;
  }

  std::vector<LossyFlow> flows{4};
  OverflowDetector detector;
  Random random{1};
};

TEST_F(Overflow, TakesNoLossOfTheLinksOwnForOverflow) {
  for (const double run : {1 / 0.7, 4.0, 200.0}) {
    for (const bool by_skew : {true, false}) {
      for (LossyFlow& flow : flows) flow.run = run;
      detector = {};
      EXPECT_FALSE(alarm(3000, by_skew)) << run;
    }
  }
}

TEST_F(Overflow, SeesATenthDroppedFromTheEndsOfBatchesThroughBurstsOfLoss) {
  for (LossyFlow& flow : flows) flow.run = 20, flow.tail_drops = 0.2;
  EXPECT_NEAR(alarm(100, true).value(), 0.9, 0.06);
}

TEST_F(Overflow, LeavesWhatOnlyOneFlowShowsToThatFlowsOtherEnd) {
  flows[0].tail_drops = 0.9;
  EXPECT_FALSE(alarm(1000, true));
}

TEST_F(Overflow, SeesRandomDropsAsAShortfallAndWhetherACutHasEndedThem) {
  EXPECT_FALSE(alarm(1000, false));
  for (LossyFlow& flow : flows) flow.random_drops = 0.2;
  EXPECT_NEAR(alarm(200, false).value(), 0.8, 0.1);
  for (const double drops : {0.2, 0.0}) {
    detector.restart();
    for (LossyFlow& flow : flows) flow.random_drops = drops;
    EXPECT_FALSE(alarm(200, true));
    EXPECT_EQ(detector.cut_helped(), drops == 0);
  }
}

TEST_F(Overflow, SuspectsAFloodThatBeganBeforeTheFirstPacketUntilThatLossIsAccepted) {
  for (LossyFlow& flow : flows) flow.random_drops = 0.55;
  EXPECT_LT(alarm(100, false).value(), 0.7);
  detector.restart();
  alarm(100, true);
  EXPECT_TRUE(detector.seems_flooded());
  detector.accept_loss();
  EXPECT_FALSE(alarm(1000, false));
}

}  // namespace
}  // namespace kestrel::rate
