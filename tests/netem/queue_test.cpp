// Policers, CoDel, slots, a cost for each packet, and rates that follow a trace.
#include "sim/netem/queue.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace kestrel::netem {
namespace {

constexpr std::uint32_t kBytes = 1250;  // 1 ms at 10 Mbit/s

TEST(Policer, PassesItsBucketAtOnceAndThenItsRateWithNoDelay) {
  Queue queue({.bits_per_second = 10e6, .depth = 50ms, .policer = true});
  const auto offer = [&](Time from, Duration gap, int count) {
    int passed = 0;
    for (int i = 0; i < count; ++i) {
      const auto passage = queue.admit(from + i * gap, kBytes);
      if (!passage) continue;
      ++passed;
      EXPECT_EQ(passage->left, from + i * gap);
      EXPECT_EQ(passage->wait, 0us);
    }
    return passed;
  };
  EXPECT_EQ(offer(Time{}, 0us, 100), 50);
  EXPECT_NEAR(offer(Time{}, 500us, 2000), 1000, 1);
  EXPECT_EQ(offer(Time{1h}, 0us, 100), 50);
}

TEST(Codel, DropsAfterAnIntervalAndThenAtGapsThatShrinkWithTheRootOfTheCount) {
  Codel codel;
  std::vector<Time> drops;
  for (Time now{}; drops.size() < 5; now += 100us) {
    if (codel.drops(now, true)) drops.push_back(now);
  }
  EXPECT_EQ(drops[0], Time{100ms});
  for (int count = 1; count < 5; ++count) {
    EXPECT_NEAR(to_seconds(drops[count] - drops[count - 1]), 0.1 / std::sqrt(count), 2e-4);
  }
  // One short wait ends the spell, and the next begins near the rate that this one reached.
  EXPECT_FALSE(codel.drops(drops.back() + 1ms, false));
  const Time again = drops.back() + 2ms;
  drops.clear();
  for (Time now = again; drops.size() < 2; now += 100us) {
    if (codel.drops(now, true)) drops.push_back(now);
  }
  EXPECT_EQ(drops[0], again + 100ms);
  EXPECT_EQ(drops[1] - drops[0], 50ms);
}

TEST(Codel, KeepsADeepQueueShortAndLeavesABurstAlone) {
  Queue queue({.bits_per_second = 10e6, .depth = 2s, .codel = true});
  for (int i = 0; i < 90; ++i) EXPECT_TRUE(queue.pass(Time{}, kBytes));
  Duration longest{};
  for (Time now{1s}; now < Time{30s}; now += 950us) {
    const auto passage = queue.admit(now, kBytes);
    if (passage && now > Time{20s}) longest = std::max(longest, passage->wait);
  }
  EXPECT_LT(longest, 50ms);  // with no CoDel it would be 1.5 s by the end
}

TEST(Codel, AllowsAThinLinkTwoPackets) {
  Queue queue({.bits_per_second = 100e3, .depth = 2s, .codel = true});
  ASSERT_TRUE(queue.pass(Time{}, kBytes));
  for (int i = 0; i < 100; ++i) EXPECT_EQ(queue.admit(Time{i * 100ms}, kBytes).value().wait, 100ms);
}

TEST(Slots, LetPacketsGoTogetherWithOrWithoutARate) {
  Queue queue({.bits_per_second = 10e6, .depth = 200ms, .slots = {60ms, 10ms}});
  for (int i = 1; i <= 110; ++i) EXPECT_EQ(queue.pass(Time{}, kBytes), Time{i <= 50 ? 50ms : 110ms});
  EXPECT_EQ(Queue({.slots = {60ms}}).pass(Time{61ms}, kBytes), Time{120ms});
}

TEST(Queue, ChargesEachPacketItsCostAndItsOwnRate) {
  Queue queue({.bits_per_second = 10e6, .depth = 10ms, .packet_time = 60us});
  EXPECT_EQ(queue.pass(Time{}, 0), Time{60us});
  EXPECT_EQ(queue.pass(Time{}, kBytes), Time{1120us});
  EXPECT_EQ(queue.admit(Time{}, kBytes, 0.5e6).value().left, Time{21180us});  // longer than the queue is deep
}

// Twice the mean for 10 ms, then an outage of 10 ms.
Trace on_and_off(std::vector<Duration> delays = {}) {
  std::vector<std::uint32_t> packets(10, 7);
  packets.resize(20);
  return {packets, std::move(delays)};
}

TEST(Trace, TurnsTimeIntoWorkAndBackOverManyLaps) {
  const Trace trace = on_and_off();
  EXPECT_NEAR(trace.work_by(2500us).count(), 5'000, 1e-6);
  EXPECT_NEAR(trace.work_by(1s + 15ms).count(), 1'020'000, 1e-6);
  EXPECT_NEAR(trace.time_of(1s + 5ms).count(), 1'002'500, 1e-6);
  EXPECT_NEAR(trace.time_of(20001us).count(), 20'000.5, 1e-6);
}

TEST(Queue, FollowsItsTraceFromItsStartingPointAtTheGivenMean) {
  const Trace trace = on_and_off();
  Queue queue({.bits_per_second = 10e6, .depth = 1s, .trace = &trace, .trace_began = Time{-12ms}});
  EXPECT_NEAR(to_seconds(queue.pass(Time{}, kBytes).value() - Time{}), 0.0085, 2e-6);
  Time last{};
  for (int i = 1; i < 990; ++i) last = queue.pass(Time{}, kBytes).value();
  EXPECT_NEAR(to_seconds(last - Time{}), 0.008 + 0.980 + 0.005, 2e-6);
}

TEST(Queue, AddsItsTracesDelayAndKeepsTheOrderWhenThatFalls) {
  const Trace trace(std::vector<std::uint32_t>(20, 1), {50ms, 5ms});
  Queue queue({.bits_per_second = 10e6, .trace = &trace});
  EXPECT_NEAR(to_seconds(queue.pass(Time{}, kBytes).value() - Time{}), 0.051, 2e-6);
  EXPECT_NEAR(to_seconds(queue.pass(Time{12ms}, kBytes).value() - Time{}), 0.051, 2e-6);
  EXPECT_NEAR(to_seconds(queue.pass(Time{72ms}, kBytes).value() - Time{}), 0.078, 2e-6);
}

}  // namespace
}  // namespace kestrel::netem
