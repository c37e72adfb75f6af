#include "net/rate/controller.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace kestrel::rate {
namespace {

constexpr double kStep = 0.01;

// A fluid link with a deep queue, and the controller of its receiver.
class Steering : public testing::Test {
 protected:
  struct Outcome {
    double use = 0, queue_mean = 0, queue_max = 0;
  };

  Outcome run(double seconds) {
    Outcome outcome;
    for (auto steps = std::lround(seconds / kStep); steps > 0; --steps) {
      grants.resize(std::lround(round_trip / kStep), 2e4);
      grants.push_back(controller.budget());
      const double sent = std::min(grants.front(), offered);
      grants.pop_front();
      const double through = std::min(capacity, sent + backlog / kStep);
      backlog = std::min(backlog + (sent - through) * kStep, capacity * queue_seconds);
      error += drift * kStep;
      // The least delay seen is taken for the path's.
      const double queue = backlog / capacity;
      error = std::max(error, -queue);
      Reading reading{
          kStep, through, sent, queue + error, round_trip, round_trip + queue + error + 0.08, spacing * capacity};
      const double packets = through * kStep / kPacketBytes;
      reading.fresh.add(0, {packets, survival * packets, survival * (1 - survival) * packets});
      error -= controller.update(reading, sent < offered).value_or(0);
      outcome.use += through / capacity * kStep / seconds;
      outcome.queue_mean += queue * kStep / seconds;
      outcome.queue_max = std::max(outcome.queue_max, queue);
    }
    return outcome;
  }

  Controller controller{End::downlink, kOpeningDownlink};
  double round_trip = 0.1;
  std::deque<double> grants;  // on their way
  double capacity = 2e6, offered = kUnlimited, backlog = 0;
  double queue_seconds = kUnlimited, survival = 0.7;
  double spacing = 1;           // how much of the capacity the batches show
  double error = 0, drift = 0;  // in the measured queue, and its change each second
};

TEST_F(Steering, FillsALinkWithAShortQueueAndFollowsItsChanges) {
  EXPECT_LT(run(1).queue_max, 0.045);
  for (const double next : {2e6, 5e5, 8e6, 1e5}) {
    capacity = next;
    run(next < 2e5 ? 120 : 5);
    const Outcome outcome = run(20);
    EXPECT_GT(outcome.use, 0.98) << next;
    EXPECT_LT(outcome.queue_max, 0.1) << next;
  }
}

TEST_F(Steering, OneOfALargeSiteTakesItsRateBackOnceARivalHasGone) {
  survival = 1;
  controller.share_with(100);
  run(10);
  for (int second = 0; second < 30; ++second) error = second % 2 == 0 ? 0.3 : 0.4, run(1);
  ASSERT_EQ(controller.state(), Controller::State::compete);
  error = 0;
  run(kRivalGoneAfter + 0.5);
  EXPECT_GT(run(1).use, 0.4);
}

class SteeringAt : public Steering, public testing::WithParamInterface<double> {};

TEST_P(SteeringAt, FillsALinkWhateverItsRoundTrip) {
  round_trip = GetParam(), queue_seconds = 1;
  for (const double next : {125e3, 5e6, 1e6, 40e6}) {
    capacity = next;
    run(50 * round_trip);
    const Outcome outcome = run(30);
    EXPECT_GT(outcome.use, 0.95) << next;
    EXPECT_LT(outcome.queue_mean, 0.1) << next;
  }
}
INSTANTIATE_TEST_SUITE_P(Seconds, SteeringAt, testing::Values(0.06, 0.15, 0.65));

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
