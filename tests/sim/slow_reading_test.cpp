// Disks on which one call takes longer than the store's pauses.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

TEST(ASlowDiskLikeFat, ProvesAnUpdateThoughASurveyIsAlwaysDue) {
  Scenario scenario = flat_fleet(1, 1, 1, 0.1, 0);
  scenario.bundle.segment_groups = 1;
  Trial trial(scenario);
  MemoryDisk::Options& options = trial.storage(1).disk.options();
  options.lack_links();
  options.modes = false;
  options.clock_tick = 2s;
  trial.begin();
  expect_settles(trial);
  trial.storage(1).read_back_s_per_byte = 0.0005;
  Random random(1);
  ASSERT_TRUE(trial.publish(0, RealContent::kName, make_tree({.bytes = 100'000}, random)));
  expect_settles(trial, 15min);
}

}  // namespace
}  // namespace kestrel::sim
