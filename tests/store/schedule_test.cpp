#include "core/base/schedule.hpp"

#include <gtest/gtest.h>

namespace kestrel::store {
namespace {

constexpr Time kStart{};

TEST(Schedule, BusyJobsTakeTurnsAndRestingOnesCostNothing) {
  Schedule schedule(10s, [] {});
  std::string steps;
  const auto add = [&](char name, Duration rest) {
    schedule.wake(schedule.add({[&steps, name, rest](Time now) {
      steps += name;
      return now + rest;
    }}));
  };
  add('a', 0s);
  add('z', 1h);
  add('b', 0s);
  for (int i = 0; i < 7; ++i) EXPECT_EQ(schedule.step(kStart), kStart);
  EXPECT_EQ(steps, "azbabab");
}

// The inner calls stand for another thread.
TEST(Schedule, AJobThatHangsIsNamedAndHoldsUpOnlyItself) {
  Schedule schedule(10s, [] {});
  std::vector<bool> hangs;
  int slow_steps = 0, other_steps = 0;
  Schedule::JobId slow = 0;
  const Schedule::JobId other = schedule.add({[&](Time) {
    ++other_steps;
    return kNever;
  }});
  const auto hang = [&](Time now) {
    if (++slow_steps > 1) return kNever;
    schedule.wake(slow);
    schedule.wake(other);
    EXPECT_EQ(schedule.step(now + 1s), kNever);
    EXPECT_EQ(other_steps, 1);
    EXPECT_LE(schedule.find_hung(now + 9s), now + 10s);
    EXPECT_TRUE(hangs.empty());
    schedule.find_hung(now + 10s);
    EXPECT_EQ(hangs, std::vector{true});
    EXPECT_FALSE(schedule.idle(now));
    EXPECT_TRUE(schedule.idle(now + 1s));
    return kNever;
  };
  slow = schedule.add({hang, [&](bool hung) { hangs.push_back(hung); }});
  schedule.wake(slow);
  schedule.step(schedule.step(kStart));
  EXPECT_EQ(hangs, (std::vector{true, false}));
  EXPECT_EQ(slow_steps, 2) << "a wake during a step must not be lost";
}

TEST(Schedule, ALongStepHasHungOnlyWhileItMakesNoProgress) {
  Schedule schedule(10s, [] {});
  std::vector<bool> hangs;
  const auto step = [&](Time now) {
    for (int call = 0; call < 5; ++call) {
      Schedule::note_progress();
      schedule.find_hung(now += 9s);
    }
    EXPECT_TRUE(hangs.empty());
    EXPECT_NE(schedule.find_hung(now += 10s), kNever);
    Schedule::note_progress();
    schedule.find_hung(now + 1s);
    EXPECT_EQ(hangs, (std::vector{true, false}));
    return kNever;
  };
  schedule.wake(schedule.add({step, [&](bool hung) { hangs.push_back(hung); }}));
  schedule.step(Time{});
  EXPECT_EQ(hangs.size(), 2);
}

}  // namespace
}  // namespace kestrel::store
