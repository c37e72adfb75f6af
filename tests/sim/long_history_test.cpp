// News costs what has changed, however many bundles a fleet has had. All times are virtual.
#include <gtest/gtest-spi.h>

#include "tests/sim/old_fleet.hpp"

namespace kestrel::sim {
namespace {

struct Cost {
  double seconds = 0, control_bytes = 0;  // the second since the restart
};

// Over three seeds.
Cost cost_of_orders(OldFleet::Spec spec) {
  Cost cost;
  for (spec.settling = 0s; spec.seed <= 3; ++spec.seed) {
    OldFleet old(spec);
    EXPECT_TRUE(old.prepared);
    const std::uint64_t before = old.tally().control_bytes_sent;
    old.fleet.run_for(15s);
    cost.seconds += old.seconds_for(old.publish("orders", old.tree(100'000), 9));
    cost.control_bytes += static_cast<double>(old.tally().control_bytes_sent - before);
  }
  return cost;
}

TEST(ALongHistory, CostsUrgentOrdersLittleTimeOrTraffic) {
  for (const bool hub_only : {false, true}) {
    const Cost young = cost_of_orders({.laptops = 10, .bundles = 1, .hub_only = hub_only});
    const Cost old = cost_of_orders({.laptops = 10, .bundles = 60, .hub_only = hub_only});
    EXPECT_LT(old.seconds, 2 * young.seconds) << hub_only;
    EXPECT_LT(old.control_bytes, 2 * young.control_bytes) << hub_only;
  }
}

TEST(ALongHistory, DoesNotHideAnUpdateOfAnOldBundleOrItsPatch) {
  OldFleet old({.laptops = 1, .bundles = 30});
  FileTree maps = old.tree(2'000'000);
  ASSERT_LT(old.seconds_for(old.publish("day-015", maps)), 60);
  old.fleet.host(1).kill(old.fleet.now());
  Random random(1);
  change_tree(maps, 30'000, random);
  const bundle::SignedHead update = old.publish("day-015", maps);
  old.fleet.apply({.action = Action::kill, .for_s = 0, .hosts = {0}});
  old.fleet.run_for(5s);
  const std::uint64_t before = old.tally().data_bytes_sent;
  old.fleet.host(1).start_at(old.fleet.now());
  EXPECT_LT(old.seconds_for(update), 15);
  EXPECT_LT(old.tally().data_bytes_sent - before, 100'000);
}

TEST(ALongHistory, DoesNotHideTheHoldersOfAnOldBundleThatNeedsARepair) {
  OldFleet old({.laptops = 1, .bundles = 30});
  const bundle::SignedHead head = old.content().newest("day-015").head;
  disk::FileSystem& disk = OldFleet::storage(old.fleet.host(1)).disk.outside();
  const std::uint64_t before = old.tally().data_bytes_sent;
  must(disk::remove_tree(disk, "/out/_versions/day-015"));
  ASSERT_TRUE(old.fleet.run_until(old.fleet.now() + 1min, [&] { return old.tally().data_bytes_sent > before; }));
  EXPECT_LT(old.seconds_for(head), 15);
}

// A known issue.
TEST(ALongHistory, DoesNotYetReachANewMachineInAFewRoundTrips) {
  constexpr std::size_t kBundles = 100;
  OldFleet old({.laptops = 1, .bundles = kBundles});
  ASSERT_TRUE(old.prepared);
  old.fleet.apply(
      {.action = Action::set, .hosts = {1}, .to = {{&LinkSpec::delay_ms, 299}, {&LinkSpec::loss_percent, 0}}});
  old.fleet.apply({.action = Action::wipe, .for_s = 0, .hosts = {1}});
  old.fleet.run_for(10s);
  const std::size_t heard = old.fleet.host(1).status().bundles.size();
  ASSERT_GT(heard, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(heard, kBundles), "heard");
}

}  // namespace
}  // namespace kestrel::sim
