// While a holder is in reach, a peer finishes with no restart and no help.
#include <gtest/gtest-spi.h>

#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

class SlowDisk : public testing::TestWithParam<std::pair<std::uint32_t, double>> {};
TEST_P(SlowDisk, OfTheOnlySourceDeliversAtTheSpeedThatItCan) {
  const auto [peers, mb_s] = GetParam();
  Scenario scenario = flat_fleet(1, peers, 10, 1000);
  scenario.hosts[0].disk_read_mb_s = mb_s;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(100s);
  EXPECT_GT(fleet.host(1).status().bundles.at(0).decoded_bytes, 0.6 * 100 * mb_s * 1e6);
}
INSTANTIATE_TEST_SUITE_P(PeersAndRate, SlowDisk, testing::Values(std::pair(1, 0.3), std::pair(8, 0.6)));

// It takes a minute to read a segment.
TEST(AVerySlowDisk, IsNotTakenForOneThatHangs) {
  constexpr double kMbS = 0.05;
  Scenario scenario = flat_fleet(1, 1, 10, 1000);
  scenario.hosts[0].disk_read_mb_s = kMbS;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(1000s);
  const std::uint64_t decoded = fleet.host(1).status().bundles.at(0).decoded_bytes;
  EXPECT_GT(decoded, 0.6 * 1000 * kMbS * 1e6);
}

TEST(Outage, DoesNotEndTheFallBackOnAnOlderVersion) {
  Trial trial(flat_fleet(1, 2, 0.5, 1.5));
  Simulation& fleet = trial.fleet;
  trial.begin();
  fleet.host(2).kill(fleet.now());
  const bundle::VersionId first = trial.content.newest(RealContent::kName).head.id();
  ASSERT_TRUE(fleet.run_until(fleet.now() + 2min, [&] { return trial.checker(1).complete(first); }));
  fleet.run_for(5s);
  fleet.apply({.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::up_mbit, 0.006}}});  // enough for the head
  Random random(1);
  ASSERT_TRUE(trial.publish(0, RealContent::kName, make_tree(fleet.scenario().bundle, random)));
  ASSERT_TRUE(
      fleet.run_until(fleet.now() + 1min, [&] { return fleet.host(1).status().bundles.at(0).head->number == 2; }));
  fleet.host(0).kill(fleet.now());
  fleet.host(2).set_contacts({fleet.network().address(1)});
  fleet.host(2).start_at(fleet.now());
  fleet.run_for(25s);
  ASSERT_FALSE(trial.checker(2).finished(first));
  fleet.host(2).set_contacts({});  // or it would make a new connection, which has no bad marks
  fleet.apply({.action = Action::cut, .for_s = 12, .hosts = {2}});
  EXPECT_TRUE(fleet.run_until(fleet.now() + 2min, [&] { return trial.checker(2).finished(first); }));
}

}  // namespace
}  // namespace kestrel::sim
