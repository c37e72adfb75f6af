// A gateway, a cast or an urgent bundle holds others back only while it is using the link for them. All times are
// virtual.
#include "tests/sim/camp.hpp"

namespace kestrel::sim {
namespace {

class OnOneChannel : public testing::TestWithParam<int> {
 protected:
  const std::uint64_t seed = GetParam() + 1;
};

TEST_P(OnOneChannel, ACasterThatHasLostItsLinkGivesWayToTheBox) {
  Camp camp(
      {.seed = seed, .box = seed % 2 == 0 ? Role::relay : Role::peer, .laptops = std::array{5U, 9U, 30U}.at(seed % 3)});
  camp.ways_in = {Camp::kFirstLaptop};
  camp.fleet.host(Camp::kFirstLaptop)
      .set_contacts({camp.fleet.network().address(Camp::kSource), camp.fleet.network().address(Camp::kBox)});
  camp.fleet.run_for(6s);
  camp.ways_in.insert(Camp::kBox);
  camp.fleet.run_for(4s);
  camp.ways_in.erase(Camp::kFirstLaptop);
  expect_settles(camp.trial, 60s);
}

TEST_P(OnOneChannel, AnUrgentBundleThatTricklesInLeavesTheRestToOthers) {
  Camp camp({.seed = seed, .box = Role::peer, .mb = 4, .start_s = 30});
  camp.fleet.run_for(28s);
  camp.fleet.apply({.action = Action::set, .sites = {1}, .to = {{&LinkSpec::down_mbit, 0.128}}});
  Random random(seed);
  camp.publish("triage", make_tree({.bytes = 2'000'000}, random), 1);
  const bundle::VersionId maps = camp.trial.content.newest(RealContent::kName).head.id();
  EXPECT_TRUE(camp.fleet.run_until(camp.fleet.now() + 40s, [&] {
    return std::ranges::all_of(camp.trial.honest(),
                               [&](std::uint32_t host) { return camp.trial.checker(host).complete(maps); });
  }));
  EXPECT_THAT(camp.trial.history.violations(), testing::IsEmpty());
}

TEST_P(OnOneChannel, ACasterThatIsGivenALowCapMakesWay) {
  for (const census::Limits& limits : {census::Limits{.up = 8000}, census::Limits{.down = 4000}}) {
    Camp camp({.seed = seed, .box = Role::peer, .laptops = 7, .mb = 8});
    for (const std::uint32_t host : camp.trial.honest()) camp.ways_in.insert(host);
    camp.fleet.run_for(12s);
    ASSERT_THAT(casters(camp.fleet), testing::SizeIs(1));
    const std::uint32_t caster = casters(camp.fleet).front();
    steer(camp.fleet, caster, limits);
    const bundle::VersionId maps = camp.trial.content.newest(RealContent::kName).head.id();
    const auto is_done = [&](std::uint32_t host) { return host == caster || camp.trial.checker(host).complete(maps); };
    EXPECT_TRUE(camp.fleet.run_until(camp.fleet.now() + 3min, [&] {
      return std::ranges::all_of(camp.trial.honest(), is_done);
    })) << limits.up;
  }
}

TEST_P(OnOneChannel, PausedLaptopsFreeTheChannelAndResumeWhereTheyWere) {
  Scenario scenario = one_channel(5, 100);
  scenario.seed = seed;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(5s);
  ASSERT_THAT(casters(fleet), testing::ElementsAre(0));
  const auto pause = [&](bool paused) {
    for (const std::uint32_t laptop : scenario.hosts_with(Role::peer)) steer(fleet, laptop, {.paused = paused});
  };
  pause(true);
  fleet.run_for(5s);
  const std::uint64_t sent = fleet.network().access(0).up.traffic.bytes;
  fleet.run_for(20s);
  EXPECT_LT(fleet.network().access(0).up.traffic.bytes - sent, 50e3);
  pause(false);
  ASSERT_TRUE(fleet.finish());
  EXPECT_LT(summarise(fleet)["last_s"], 25 + 1.3 * one_copy_s(scenario));
}

INSTANTIATE_TEST_SUITE_P(Seed, OnOneChannel, testing::Range(0, 4));

}  // namespace
}  // namespace kestrel::sim
