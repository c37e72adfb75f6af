// Versions that come faster than a link fetches them, and heads that nobody holds.
#include "store/records/state_folder.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

using testing::IsEmpty;

class Completions final : public Tap {
 public:
  explicit Completions(Host& host) { host.taps.push_back(this); }
  std::vector<std::uint64_t> numbers;

 private:
  void on_event(Time /*now*/, Host& /*host*/, const node::Event& event) override {
    if (const auto* done = std::get_if<node::CompleteEvent>(&event)) numbers.push_back(done->head->number);
  }
};

// The last host's link needs about 20 s for the bundle. With `relay`, it reaches only a fast peer that keeps up.
Scenario thin_fleet(bool relay) {
  Scenario scenario = flat_fleet(1, relay ? 1 : 0, 20, 0.4, 0);
  scenario.add_hosts(
      1, {.group = "thin", .link = {.up_mbit = 0.25, .down_mbit = 0.25, .delay_ms = 150, .loss_percent = 30}});
  scenario.bundle.files = 4;
  return scenario;
}

class Treadmill : public testing::TestWithParam<bool> {};
TEST_P(Treadmill, AThinLinkKeepsGettingWholeVersionsThoughEachIsAllNew) {
  Trial trial(thin_fleet(GetParam()));
  const std::uint32_t thin = trial.honest().back();
  const Completions completions(trial.fleet.host(thin));
  if (GetParam())
    trial.fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 1 || to == 1; };
  trial.begin();
  if (GetParam()) trial.fleet.host(thin).set_contacts({trial.fleet.network().address(1)});
  Random random(1);
  for (int version = 0; version < 45; ++version) {
    trial.fleet.run_for(4s);
    ASSERT_TRUE(trial.publish(0, RealContent::kName, make_tree(trial.fleet.scenario().bundle, random)));
    EXPECT_NE(trial.fleet.host(thin).status().bundles.at(0).phase, census::Phase::complete);
  }
  EXPECT_GE(completions.numbers.size(), 3) << "in nine times what one takes";
  expect_settles(trial);
}
INSTANTIATE_TEST_SUITE_P(Relayed, Treadmill, testing::Bool());

TEST(OrphanHead, LeavesANewPeerWithTheOlderVersionAndNotUpToDate) {
  Trial trial(flat_fleet(1, 2, 0.5, 0.5));
  const Completions completions(trial.fleet.host(2));
  trial.begin();
  trial.fleet.host(2).kill(trial.fleet.now());
  const bundle::VersionId first = trial.content.newest(RealContent::kName).head.id();
  ASSERT_TRUE(trial.fleet.run_until(trial.fleet.now() + 1min, [&] { return trial.checker(1).complete(first); }));
  Random random(1);
  ASSERT_TRUE(trial.publish(0, RealContent::kName, make_tree(trial.fleet.scenario().bundle, random)));
  trial.fleet.run_for(3s);
  trial.fleet.host(0).kill(trial.fleet.now());
  trial.fleet.host(2).set_contacts({trial.fleet.network().address(1)});
  trial.fleet.host(2).start_at(trial.fleet.now());

  trial.fleet.run_for(2min);
  EXPECT_THAT(completions.numbers, testing::ElementsAre(1));
  const node::BundleStatus status = trial.fleet.host(2).status().bundles.at(0);
  EXPECT_EQ(status.head->number, 2);
  EXPECT_EQ(status.phase, census::Phase::no_holder);
  trial.fleet.host(0).start_at(trial.fleet.now());
  expect_settles(trial);
}

TEST(FallBack, DoesNotComeWhileANeighbourHoldsTheNewest) {
  Trial trial(flat_fleet(1, 2, 0.5, 0.5));
  Simulation& fleet = trial.fleet;
  const Completions completions(fleet.host(2));
  trial.begin();
  fleet.host(2).kill(fleet.now());
  const bundle::VersionId first = trial.content.newest(RealContent::kName).head.id();
  ASSERT_TRUE(fleet.run_until(fleet.now() + 1min, [&] { return trial.checker(1).complete(first); }));
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 2 || to == 2; };
  fleet.apply({.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::up_mbit, 0.02}}});  // so it takes minutes
  Random random(1);
  ASSERT_TRUE(trial.publish(0, RealContent::kName, make_tree(fleet.scenario().bundle, random)));
  fleet.host(2).set_contacts({fleet.network().address(0)});
  fleet.host(2).start_at(fleet.now());
  fleet.run_for(20s);
  fleet.host(2).set_contacts({fleet.network().address(0), fleet.network().address(1)});
  fleet.run_for(1min);
  EXPECT_THAT(completions.numbers, IsEmpty());
}

TEST(Withdrawal, ReachesAPeerThatWasOffThroughOneThatHasRestarted) {
  Trial trial(flat_fleet(1, 2, 2, 0.2));
  trial.begin();
  expect_settles(trial);
  trial.fleet.host(2).kill(trial.fleet.now());
  const bundle::VersionId end = trial.publish(0, RealContent::kName, {}).value().id();
  ASSERT_TRUE(trial.fleet.run_until(trial.fleet.now() + 1min, [&] { return trial.checker(1).complete(end); }));
  for (const std::uint32_t host : {0, 1}) trial.fleet.host(host).kill(trial.fleet.now());
  trial.fleet.host(2).set_contacts({trial.fleet.network().address(1)});
  for (const std::uint32_t host : {1, 2}) trial.fleet.host(host).start_at(trial.fleet.now());
  ASSERT_TRUE(trial.fleet.run_until(trial.fleet.now() + 1min, [&] { return trial.checker(2).complete(end); }));
  EXPECT_THAT(read_tree(trial.storage(2).disk, "/out/bundle"), IsEmpty());
  EXPECT_THAT(trial.history.violations(), IsEmpty());
}

TEST(IndexPages, ArriveAlthoughNoLifeOfThePeerIsLongEnoughForOne) {
  Scenario scenario = flat_fleet(1, 1, 0.016, 0.02, 0);
  scenario.bundle.files = 4000;
  Trial trial(scenario);
  trial.begin();
  const RealContent::Truth& truth = trial.content.newest(RealContent::kName);
  ASSERT_TRUE(
      std::ranges::any_of(truth.index.pages, [](const auto& page) { return page.first.bytes > 16'000 / 8 * 7; }));
  const auto indexed = [&] { return records::read_index(trial.storage(1).disk.outside(), "/state", truth.head); };
  for (int life = 0; life < 20 && !indexed(); ++life) {
    trial.fleet.host(1).kill(trial.fleet.now(), true);
    trial.fleet.host(1).start_at(trial.fleet.now() + 20s);
    trial.fleet.run_for(20s + 7s);
  }
  EXPECT_TRUE(indexed());
  EXPECT_THAT(trial.history.violations(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::sim
