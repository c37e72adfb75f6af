#include "net/rate/meter.hpp"

#include <gtest/gtest.h>

namespace kestrel::rate {
namespace {

constexpr Time kStart{1h};

class Metering : public testing::Test {
 protected:
  void arrives(int sequence, Duration sent, Duration arrived, Half half = Half::neither) {
    now = kStart + arrived;
    meter.add(now, {static_cast<std::uint16_t>(sequence), stamp_of(kStart + sent), half}, 1000);
  }
  Counts fresh() {
    const Totals totals = meter.take(now, Meter::Reader::sender).totals;
    return totals.since(std::exchange(taken, totals));
  }

  Meter meter;
  Totals taken;
  Time now;
};

TEST_F(Metering, CountsRunsOfLossesAcrossTheWrap) {
  for (int i = 0; i < 70'000; ++i) {
    if (i % 10 < 8) arrives(i, i * 1ms, i * 1ms);
    if (i == 60'000) fresh();
  }
  const Counts counts = fresh();
  EXPECT_EQ(counts.settled, 9997);
  EXPECT_EQ(counts.received, 7999);
  EXPECT_EQ(counts.gaps, 999);
}

TEST_F(Metering, TimesALinkWithSlotsByTheBatchesThatItSplits) {
  // The link carries 50 kB/s, and lets five packets go together onto a radio of 5 MB/s.
  for (int i = 0; i < 100; ++i) arrives(i, i / 2 * 40ms, (i / 5 + 1) * 100ms + i % 5 * 200us);
  EXPECT_NEAR(meter.take(now, Meter::Reader::sender).link, 50e3, 15e3);
}

TEST_F(Metering, TakesAnOutageForOneRunThatTheSenderNeedNotAllowFor) {
  arrives(0, 0ms, 0ms);
  arrives(20'000, 1s, 1s);
  const Counts counts = fresh();
  EXPECT_TRUE(counts.settled == 20'001 && counts.received == 2 && counts.gaps == 1);
  LossMeter loss;
  loss.add(counts);
  EXPECT_NEAR(loss.loss().share, Loss{}.share, 0.01);
}

TEST_F(Metering, LearnsToWaitForOvertakenPackets) {
  for (int i = 0; i < 100; i += 2) {
    arrives(i + 1, (i + 1) * 1ms, (i + 1) * 1ms);
    arrives(i, i * 1ms, i * 1ms + 1500us);
  }
  const Counts counts = fresh();
  EXPECT_EQ(counts.received, 100);
  EXPECT_EQ(counts.gaps, 0);
  EXPECT_EQ(meter.patience(), 1750us);
}

TEST_F(Metering, SumsWhatTheFirstHalfOfEachBatchHasOverTheSecond) {
  arrives(0, 0ms, 1ms, Half::first), arrives(1, 0ms, 2ms, Half::first);  // 2 and 3 are lost
  arrives(4, 5ms, 6ms, Half::first), arrives(5, 5ms, 7ms, Half::second);
  arrives(7, 9ms, 10ms, Half::second);
  arrives(8, 12ms, 13ms);
  const Counts counts = fresh();
  EXPECT_EQ(counts.skew, 2 + 0 - 1);
  EXPECT_EQ(counts.skew_squared, 4 + 0 + 1);
}

TEST_F(Metering, TimesBatchesThroughLossAndGivesEachReaderTheLeastDelayedPacket) {
  arrives(0, 0ms, 30ms), arrives(3, 0ms, 33ms);
  arrives(4, 20ms, 45ms), arrives(5, 20ms, 46ms);
  arrives(6, 40ms, 70ms), arrives(7, 40ms, 90ms);  // other traffic came between
  const Sample sample = meter.take(now, Meter::Reader::receiver);
  EXPECT_NEAR(sample.link, 1e6, 2e3);
  EXPECT_EQ(sample.anchor.value().sequence, 4);
  EXPECT_FALSE(meter.take(now, Meter::Reader::receiver).anchor);
  EXPECT_EQ(meter.take(now, Meter::Reader::sender).anchor.value().sequence, 4);
}

TEST(Path, FindsTheRoundTripAndAQueueEachWayWhateverTheClocksDo) {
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
      for (const Duration queue : {30ms, 0ms}) {
        const Anchor in{0, stamp_of(far_clock(now)), stamp_of(now + 50ms + queue)};
        const Anchor out{0, stamp_of(now), stamp_of(far_clock(now + 50ms + queue))};
        EXPECT_NEAR(here.inbound.on_data(now, in.transit(), kUnlimited), to_seconds(queue), 0.002);
        EXPECT_NEAR(here.outbound.on_data(now, out.transit(), kUnlimited), to_seconds(queue), 0.002);
      }
    }
  }
}

TEST(Path, DoesNotTakeAFullPacketsTimeOnAThinLinkForAQueue) {
  Direction direction;
  direction.on_report(kStart, 0, kUnlimited);
  constexpr Stamp kCrossing = 200ms / kStampUnit;
  EXPECT_EQ(direction.on_data(kStart + 1s, kCrossing, 10 * kPacketBytes), 0);
  EXPECT_NEAR(direction.on_data(kStart + 2s, kCrossing + 40, 10 * kPacketBytes), 0.01, 1e-6);
}

}  // namespace
}  // namespace kestrel::rate
