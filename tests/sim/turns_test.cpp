// A crowd that only its source can serve.
#include <gtest/gtest.h>

#include "sim/engine/fleets.hpp"
#include "sim/engine/summary.hpp"

namespace kestrel::sim {
namespace {

Scenario crowd(std::uint32_t sources, std::uint32_t peers, double mb) {
  Scenario scenario = flat_fleet(sources, peers, 10, mb);
  scenario.sites[0].labelled = false;
  for (const std::uint32_t source : scenario.hosts_with(Role::source))
    scenario.hosts[source].link.up_mbit = scenario.hosts[source].link.down_mbit = 300;
  for (const std::uint32_t peer : scenario.hosts_with(Role::peer))
    scenario.hosts[peer].nat.kind = NatKind::port_changing;
  return scenario;
}

TEST(Turns, AFastSourceLendsPlacesUntilItsUplinkIsFull) {
  Simulation fleet(crowd(1, 400, 0.5));
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_LT(summarise(fleet)["last_over_bound"], 4);
}

// More stations than a peer has neighbours. They can dial each other, but their uplinks are of little use.
Scenario hub_fleet() {
  Scenario scenario = flat_fleet(1, 80, 240, 4);
  for (const std::uint32_t peer : scenario.hosts_with(Role::peer))
    scenario.hosts[peer].link = {.up_mbit = 0.5, .down_mbit = 10, .delay_ms = 40, .loss_percent = 20};
  scenario.hosts[0].link.loss_percent = 0;
  return scenario;
}

TEST(AHub, IsFoundByAllWhoseOtherParentsAreThin) {
  Simulation fleet(hub_fleet());
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_LT(summarise(fleet)["last_over_bound"], 3);
}

TEST(AHub, IsFilledAgainAfterARestart) {
  Simulation fleet(hub_fleet());
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(4s);
  fleet.apply({.action = Action::kill, .for_s = 3, .hosts = {0}});
  ASSERT_TRUE(fleet.finish());
  EXPECT_LT(summarise(fleet)["last_over_bound"], 3.5);
}

TEST(AHub, DoesNotTakeTheQueuesOfThinChildrenForItsOwn) {
  Scenario scenario = flat_fleet(1, 120, 0.1, 0.25);
  scenario.sites[0].labelled = false;
  scenario.hosts[0].link.up_mbit = scenario.hosts[0].link.down_mbit = 10;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_LT(summarise(fleet)["p50_over_own"], 2.3);
}

bool finishes_from_a_thin_contact(std::uint32_t peers, std::uint64_t seed) {
  Scenario scenario = flat_fleet(1, peers, 100, 0.04);
  scenario.seed = seed;
  scenario.deadline_s = 240;
  scenario.sites[0].labelled = false;
  scenario.hosts[0].link.up_mbit = 0.04;
  scenario.hosts[0].link.loss_percent = 0;
  Simulation fleet(scenario);
  return fleet.prime() && fleet.finish();
}

TEST(AThinContactsSmallCrowd, Finishes) { EXPECT_TRUE(finishes_from_a_thin_contact(40, 1)); }

struct AThinContact : testing::TestWithParam<std::uint64_t> {};

TEST_P(AThinContact, IsNotChokedByItsCrowd) { EXPECT_TRUE(finishes_from_a_thin_contact(250, GetParam())); }

INSTANTIATE_TEST_SUITE_P(Seeds, AThinContact, testing::Range<std::uint64_t>(1, 5));

TEST(Turns, ARestingCrowdWhoseNatsAllRebindHearsOfAnUpdate) {
  const Scenario scenario = crowd(2, 100, 0.02);
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  fleet.run_for(5min);
  fleet.apply({.action = Action::rebind, .hosts = scenario.hosts_with(Role::peer)});
  fleet.run_for(30s);
  fleet.publish();
  fleet.run_for(20s);
  for (const Host& host : fleet.hosts()) EXPECT_NE(host.reached.heard, kNever) << host.index();
}

}  // namespace
}  // namespace kestrel::sim
