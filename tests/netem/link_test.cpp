#include "net/netem/link.hpp"
#include "sim/netem/queue.hpp"

#include <gtest/gtest.h>

namespace kestrel::netem {
namespace {

TEST(Queue, KeepsItsRateWhenAirtimeIsNotAWholeMicrosecond) {
  Queue queue(3e9, 1s);
  Time last{};
  for (int i = 0; i < 30000; ++i) last = queue.pass(Time{}, 1250).value_or(kNever);
  EXPECT_NEAR(to_seconds(last - Time{}), 0.1, 2e-6);
}

TEST(Queue, DropsTheTailWhenFullAndDrains) {
  Queue queue(10e6, 100ms);
  int passed = 0;
  for (int i = 0; i < 200; ++i) passed += queue.pass(Time{}, 1250) ? 1 : 0;
  EXPECT_EQ(passed, 100);
  EXPECT_EQ(queue.backlog(Time{40ms}), 60ms);
  EXPECT_EQ(queue.pass(Time{1s}, 1250), Time{1001ms});
}

TEST(Queue, HoldsEightPacketsHoweverSlow) {
  Queue queue(12e3, 1ms);
  for (int i = 0; i < 8; ++i) EXPECT_TRUE(queue.pass(Time{}, 1500));
  EXPECT_FALSE(queue.pass(Time{}, 1500));
}

TEST(Loss, HasTheGivenShareAndRunLength) {
  Random random(1);
  Loss loss(0.3, 5);
  double lost = 0, runs = 0;
  bool before = false;
  for (int i = 0; i < 1'000'000; ++i) {
    const bool struck = loss.strikes(random);
    lost += struck ? 1 : 0;
    runs += struck && !before ? 1 : 0;
    before = struck;
  }
  EXPECT_NEAR(lost / 1e6, 0.3, 0.005);
  EXPECT_NEAR(lost / runs, 5, 0.1);
}

TEST(Link, ALostPacketHasUsedItsAirtime) {
  Link link({.bits_per_second = 10e6, .queue = 1s, .delay = {.fixed = 20ms}, .loss = 0.5}, 1);
  int delivered = 0;
  for (int i = 1; i <= 1000; ++i) {
    const std::optional<Time> arrival = link.carry(Time{}, 1250);
    if (!arrival) continue;
    ++delivered;
    EXPECT_EQ(*arrival, Time{20ms + i * 1ms});
  }
  EXPECT_NEAR(delivered, 500, 60);
}

TEST(Link, QueuesAsTheSimulatorDoes) {
  for (const double rate : {0.0, 12e3, 10e6, 3e9}) {
    Link link({.bits_per_second = rate, .queue = 5ms}, 1);
    Queue queue(rate, 5ms);
    Random random(1);
    for (Time now{}; now < Time{1s}; now += Duration{random.below(500)}) {
      const auto bytes = static_cast<std::uint32_t>(1 + random.below(3000));
      ASSERT_EQ(link.carry(now, bytes), queue.pass(now, bytes)) << rate;
    }
  }
}

TEST(Stalls, HoldAQuarterOfThePacketsAndKeepThemInOrder) {
  const Stalls stalls{.longest = 10ms, .seed = 1};
  int held = 0;
  Time previous{};
  for (int i = 0; i < 100'000; ++i) {
    const Time at{i * 100us}, released = stalls.release(at);
    ASSERT_GE(released, std::max(at, previous));
    ASSERT_LE(released - at, stalls.longest);
    held += released > at ? 1 : 0;
    previous = released;
  }
  EXPECT_NEAR(held, 25'000, 2'000);
}

}  // namespace
}  // namespace kestrel::netem
