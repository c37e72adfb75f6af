// What a publisher goes on serving once it has published a trial or a withdrawal.
#include "store/records/paths.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

TEST(APublisherThatWasKilledWhileItCopiedAVersion, StillServesThatToTheRestDuringATrial) {
  Scenario scenario = flat_fleet(1, 1, 1, 1, 0);
  scenario.hosts[1].disk_mb_s = 0.2;
  Trial trial(scenario);
  trial.begin();
  expect_settles(trial);
  Simulation& fleet = trial.fleet;
  Host& branch = fleet.host(1);
  Random random(1);
  const auto publish = [&] {
    return trial.publish(branch.index(), RealContent::kName, make_tree(fleet.scenario().bundle, random)).value();
  };
  const bundle::SignedHead for_all = publish();
  ASSERT_TRUE(fleet.run_until(fleet.now() + 1min, [&] {
    return trial.storage(branch.index()).disk.outside().stat(records::paths::staged("/out", for_all)).has_value();
  }));
  branch.kill(fleet.now());
  trial.content.audience = {branch.spec().name};
  publish();
  branch.start_at(fleet.now());
  EXPECT_TRUE(fleet.run_until(fleet.now() + 2min, [&] { return trial.checker(0).complete(for_all.id()); }));
  EXPECT_THAT(trial.history.violations(), testing::IsEmpty());
}

TEST(APublisherThatWithdrawsAVersionWhileItCopiesIt, AnnouncesNoDamage) {
  Scenario scenario = flat_fleet(1, 1, 1, 1, 0);
  scenario.hosts[1].disk_mb_s = 0.2;
  Trial trial(scenario);
  trial.storage(1).config.publish_poll = 10s;
  trial.begin();
  expect_settles(trial);
  Random random(1);
  const bundle::SignedHead head =
      trial.publish(1, RealContent::kName, make_tree(trial.fleet.scenario().bundle, random)).value();
  ASSERT_TRUE(trial.fleet.run_until(trial.fleet.now() + 2min, [&] {
    return trial.storage(1).disk.outside().stat(records::paths::staged("/out", head)).has_value();
  }));
  ASSERT_TRUE(trial.publish(1, RealContent::kName, {}));
  expect_settles(trial);
}

}  // namespace
}  // namespace kestrel::sim
