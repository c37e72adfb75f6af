// The order of a lane's jobs when their priorities differ.
#include <gtest/gtest.h>

#include "core/base/schedule.hpp"

namespace kestrel {
namespace {

class BusyJobs : public testing::Test {
 protected:
  // It has that many steps to do.
  Schedule::JobId add(char name, std::uint32_t priority, int steps) {
    const Schedule::JobId job = schedule.add({[this, name, steps](Time at) mutable {
      order += name;
      return --steps > 0 ? at : kNever;
    }});
    schedule.set_priority(job, priority);
    schedule.wake(job);
    return job;
  }
  void run(Duration step) {
    while (schedule.step(now) != kNever) now += step;
  }
  void SetUp() override { schedule.step(now); }

  Schedule schedule{15s, [] {}};
  std::string order;
  Time now{};
};

TEST_F(BusyJobs, TheHighestGoesFirstAndEqualOnesTakeTurns) {
  add('a', 0, 2);
  add('b', 0, 2);
  add('c', 5, 3);
  add('d', 1, 2);
  run(1ms);
  EXPECT_EQ(order, "cccddabab");
}

TEST_F(BusyJobs, OneThatIsDueKeepsItsWorkWhenItsPriorityChanges) {
  add('a', 1, 2);
  schedule.set_priority(add('b', 0, 2), 2);
  run(1ms);
  EXPECT_EQ(order, "bbaa");
}

TEST_F(BusyJobs, NoneIsStarved) {
  add('a', 0, 2);
  add('U', 9, 9);
  run(Schedule::kYieldMax / 4);
  EXPECT_EQ(order, "UUUUaUUUaUU");
}

}  // namespace
}  // namespace kestrel
