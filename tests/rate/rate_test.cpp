#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"
#include "rate/budget.hpp"
#include "rate/inflow.hpp"
#include "rate/path.hpp"
#include "rate/train_schedule.hpp"

namespace kestrel::rate {
namespace {

std::vector<int> runs_of(GapFinder& gaps, const std::vector<std::uint16_t>& arrivals, int patience) {
  std::vector<int> runs;
  for (const std::uint16_t sequence : arrivals) {
    gaps.add(sequence);
    while (const auto run = gaps.next_run(patience)) runs.push_back(*run);
  }
  return runs;
}

TEST(GapFinder, CountsRunsOfLossesAcrossTheWrapButNotAnOutage) {
  GapFinder gaps;
  EXPECT_EQ(runs_of(gaps, {0, 3, 30'000, 60'000, 65'533, 65'534, 2}, 0), (std::vector{0, 2, 0, 0, 0, 0, 3}));
  EXPECT_EQ(gaps.decided(), 3);
}

TEST(GapFinder, DoesNotTakeAnOvertakenPacketForLost) {
  GapFinder gaps;
  EXPECT_EQ(runs_of(gaps, {0, 2, 1, 3, 5, 6, 7, 8}, 3), (std::vector{0, 0, 0, 0, 1}));
  EXPECT_TRUE(gaps.reordering());
}

TEST(LossMeter, TellsTheLinksOwnLossFromAFullQueues) {
  LossMeter meter;
  for (int i = 0; i < 5000; ++i) meter.add(i % 4 == 0 ? 1 : 0, true);
  EXPECT_FALSE(meter.overflowing(meter.natural({})));
  for (int i = 0; i < 500; ++i) meter.add(1, false);
  EXPECT_NEAR(meter.natural({}).share, 0.2, 0.02);
  EXPECT_TRUE(meter.overflowing(meter.natural({})));
}

TEST(LossMeter, LearnsARiseInTheLinksOwnLossWithinAHundredPackets) {
  LossMeter meter;
  for (int i = 0; i < 5000; ++i) meter.add(0, true);
  for (int i = 0; i < 100; ++i) meter.add(i % 7 < 3 ? 1 : 0, true);
  EXPECT_GT(meter.natural({}).share, 0.2);
  EXPECT_FALSE(meter.overflowing(meter.natural({})));
}

TEST(LossMeter, AsksForAnEmptyQueueOnlyIfTheLinkHasBeenBetter) {
  for (const bool was_clean : {false, true}) {
    LossMeter meter;
    for (int i = 0; was_clean && i < 5000; ++i) meter.add(0, true);
    for (int i = 0; i < 5000; ++i) meter.add(i % 7 < 3 ? 1 : 0, i < 1000);
    EXPECT_EQ(meter.needs_check(), was_clean);
    for (int i = 0; i < 200; ++i) meter.add(0, true);
    EXPECT_FALSE(meter.needs_check());
    EXPECT_LT(meter.natural({}).share, 0.1);
  }
}

TEST(LossMeter, DoesNotLetAFewLuckyPacketsOutweighAllTheRest) {
  LossMeter meter;
  for (int i = 0; i < 10'000; ++i) meter.add(i % 7 < 3 ? 1 : 0, false);
  for (int i = 0; i < 60; ++i) meter.add(i % 3 == 0 ? 1 : 0, true);  // a quarter lost, where the link loses 30%
  EXPECT_NEAR(meter.natural({}).share, 0.3, 0.01);
}

// The queue reads empty for three packets' time in every twenty, so a long gap seldom ends while it still does.
TEST(Inflow, LearnsTheLinksOwnLossFromBriefMomentsWithNoQueue) {
  Random random(1);
  Inflow flow;
  LossMeter meter;
  for (std::uint16_t sequence = 0; sequence < 60'000; ++sequence) {
    if (random.chance(0.3)) continue;
    const Time now{sequence * 5ms};
    const double queue = sequence % 20 < 3 ? 0 : 0.03;
    flow.on_data(now, {sequence, 1200, stamp_of(now), queue, 0, false}, 0.005, meter);
  }
  EXPECT_NEAR(meter.natural({}).share, 0.3, 0.03);
}

TEST(QueueTarget, ShrinksAfterAnOverflowAndGivesThatUpOnlyIfItCostsThroughputOnALossyLink) {
  for (const double loss : {0.3, 0.0}) {
    QueueTarget target;
    const auto run = [&](double seconds, bool spilling, double capacity) {
      for (int step = 0; step < seconds * 100; ++step)
        target.update({0.01, 0.05, 0.018, 0, 0, spilling, loss, capacity});
      return target.value();
    };
    const double usual = run(1, false, 5e6);
    run(0.5, true, 5e6);
    EXPECT_LT(run(5, false, 4.8e6), usual / 2);
    const double slowed = run(0.1, false, 4e6);
    EXPECT_TRUE(loss > 0 ? slowed == usual : slowed < usual / 2) << loss << ": " << slowed;
  }
}

// Two ends, 50 ms apart, trade reports at some interval, fall silent, and then trade two more. The far clock runs at
// another pace.
TEST(Path, FindsTheRoundTripAndAQueueWhateverTheClocksDo) {
  using Span = std::pair<Duration, Duration>;  // between reports, and of silence
  for (const auto& [interval, silence] : {Span{100ms, 0s}, Span{9s, 0s}, Span{25s, 0s}, Span{100ms, 2h}}) {
    for (const double drift : {0.0, 20e-6, -20e-6, 200e-6, -200e-6}) {
      SCOPED_TRACE(testing::Message() << to_seconds(interval) << " s apart, drift " << drift);
      const auto far_clock = [&](Time t) { return t + 12'345ms + from_seconds(drift * to_seconds(t - Time{})); };
      Path here(1s), there(1s);
      Time now{};
      const auto trade = [&](Duration then_wait) {
        there.on_report(far_clock(now + 50ms), stamp_of(now), here.echo(now));
        here.on_report(now + 100ms, stamp_of(far_clock(now + 50ms)), there.echo(far_clock(now + 50ms)));
        now += then_wait;
      };
      while (now < Time{1h}) trade(interval);
      now += silence;
      trade(100ms), trade(100ms);
      EXPECT_NEAR(to_seconds(here.rtt()), 0.1, 0.002);
      EXPECT_NEAR(to_seconds(there.rtt_min()), 0.1, 0.003);
      EXPECT_NEAR(here.on_data(now + 50ms, stamp_of(far_clock(now)), 1e9), 0, 0.002);
      EXPECT_NEAR(here.on_data(now + 180ms, stamp_of(far_clock(now + 100ms)), 1e9), 0.03, 0.002);
    }
  }
}

TEST(TrainMeter, TimesALaterTrainOnlyThroughAQueueAndByWhatArrived) {
  for (const bool queued : {false, true}) {
    TrainMeter meter;
    for (int i = 0; i < kTrainPackets; ++i) meter.add(Time{i * 2ms}, i, 0, 1000, false);
    EXPECT_NEAR(meter.rate(), 500e3, 10e3);
    // A full queue has dropped every other packet, and those took no time on the link.
    for (int i = 0; i < kTrainPackets / 2; ++i) meter.add(Time{1s + i * 1ms}, 500 + 2 * i, 4000, 1000, queued);
    EXPECT_NEAR(meter.rate(), queued ? 1e6 : 500e3, 50e3);
  }
}

TEST(TrainSchedule, RepeatsTrainsOnlyThroughALongQueueOnACleanLink) {
  const auto trains_in_a_minute = [](double queue, double loss) {
    const Feedback feedback{.grant = 1e6, .train = 2e6, .queue = queue, .loss = {.share = loss}};
    TrainSchedule schedule;
    int trains = 0;
    for (Time now{}; now < Time{1min}; now += 10ms) {
      if (schedule.due(now, feedback, 1e6)) schedule.on_burst(now, kTrainPackets, 0), ++trains;
    }
    return trains;
  };
  EXPECT_EQ(trains_in_a_minute(0.015, 0), kTrainsPerFlow);
  EXPECT_EQ(trains_in_a_minute(0.2, 0.3), kTrainsPerFlow);
  EXPECT_EQ(trains_in_a_minute(0.2, 0), kTrainsPerFlow + 10);
}

// A link with a deep queue, as a fluid. Readings reach the budget one lag late.
class Bottleneck {
 public:
  struct Means {
    double use = 0, queue = 0;
  };
  explicit Bottleneck(double lag) : lag_(lag) {}

  Means run(double seconds, double capacity) {
    Means means;
    for (int steps = static_cast<int>(seconds / kStep); steps > 0; --steps) {
      queued_ += budget_.rate() * kStep;
      const double through = std::min(capacity, queued_ / kStep);
      queued_ = std::min(queued_ - through * kStep, capacity);
      readings_.push_back({.through = through, .queue = queued_ / capacity, .lag = lag_, .binding = true});
      means.use += through / capacity * kStep / seconds, means.queue += queued_ / capacity * kStep / seconds;
      if (static_cast<double>(readings_.size()) * kStep < lag_) continue;
      budget_.update(kStep, readings_.front());
      readings_.pop_front();
    }
    return means;
  }

 private:
  static constexpr double kStep = 0.01;
  double lag_, queued_ = 0;
  Budget budget_;
  std::deque<Budget::Reading> readings_;
};

TEST(Budget, FillsALinkWithAShortQueueAndFollowsItsChanges) {
  for (const double lag : {0.06, 0.15, 0.65}) {
    Bottleneck link(lag);
    for (const double capacity : {125e3, 5e6, 1e6, 40e6}) {
      SCOPED_TRACE(testing::Message() << "lag " << lag << ", capacity " << capacity);
      link.run(50 * lag, capacity);
      const Bottleneck::Means settled = link.run(30, capacity);
      EXPECT_GT(settled.use, 0.95);
      EXPECT_LT(settled.queue, 0.1);
    }
  }
}

}  // namespace
}  // namespace kestrel::rate
