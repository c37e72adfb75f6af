#include "rate/controller.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace kestrel::rate {
namespace {

constexpr double kStep = 0.01, kRoundTrip = 0.1;

// A fluid link with a deep queue, and the controller of its receiver.
class Steering : public testing::Test {
 protected:
  struct Outcome {
    double use = 0, queue_max = 0;
  };

  Outcome run(double seconds) {
    Outcome outcome;
    for (auto steps = std::lround(seconds / kStep); steps > 0; --steps) {
      grants.push_back(controller.budget());
      const double sent = std::min(grants.front(), offered);
      grants.pop_front();
      const double through = std::min(capacity, sent + backlog / kStep);
      backlog += (sent - through) * kStep;
      error += drift * kStep;
      // The least delay seen is taken for the path's.
      const double queue = backlog / capacity;
      error = std::max(error, -queue);
      Reading reading{
          kStep, through, sent, queue + error, kRoundTrip, kRoundTrip + queue + error + 0.08, spacing * capacity};
      const double packets = through * kStep / kPacketBytes;
      reading.fresh.add(0, {packets, 0.7 * packets, 0.21 * packets});
      error -= controller.update(reading, sent < offered).value_or(0);
      outcome.use += through / capacity * kStep / seconds;
      outcome.queue_max = std::max(outcome.queue_max, queue);
    }
    return outcome;
  }

  Controller controller{End::downlink};
  std::deque<double> grants = std::deque<double>(static_cast<std::size_t>(kRoundTrip / kStep), 2e4);
  double capacity = 2e6, offered = kUnlimited, backlog = 0;
  double spacing = 1;           // how much of the capacity the batches show
  double error = 0, drift = 0;  // in the measured queue, and its change each second
};

TEST_F(Steering, FillsALinkWithAShortQueueAndFollowsItsChanges) {
  EXPECT_LT(run(1).queue_max, 0.03);
  for (const double next : {2e6, 5e5, 8e6, 1e5}) {
    capacity = next;
    run(next < 2e5 ? 120 : 5);
    const Outcome outcome = run(20);
    EXPECT_GT(outcome.use, 0.98) << next;
    EXPECT_LT(outcome.queue_max, 0.1) << next;
  }
}

TEST_F(Steering, StartsQuicklyWhereBatchesShowOnlyASlowSendersRate) {
  spacing = 0.1;
  run(2);
  EXPECT_GT(run(1).use, 0.9);
}

TEST_F(Steering, DoesNotLetDriftingClocksHideAGrowingQueue) {
  drift = -200e-6;
  EXPECT_LT(run(600).queue_max, 0.05);
}

TEST_F(Steering, TakesDelayThatNoCutShortensForThePaths) {
  run(5);
  error = 0.15;
  run(8);
  EXPECT_GT(run(5).use, 0.95);
}

TEST_F(Steering, DoesNotGrowABudgetThatTheFlowsDoNotUse) {
  run(5);
  offered = capacity / 2;
  run(30);
  offered = kUnlimited;
  EXPECT_LT(run(5).queue_max, 0.05);
}

TEST_F(Steering, SoonWinsBackWhatASendersQueueHasCost) {
  run(5);
  offered = capacity / 10, error = 0.1;
  run(1);
  offered = kUnlimited, error = 0;
  run(1.5);
  EXPECT_GT(run(1).use, 0.9);
}

}  // namespace
}  // namespace kestrel::rate
