// Fleets in which few peers can be dialled, or the only one is thin. bench/reach has the same at full size.
#include <gtest/gtest.h>

#include "sim/engine/fleets.hpp"
#include "sim/engine/summary.hpp"

namespace kestrel::sim {
namespace {

// More peers than a source has neighbours.
Scenario crowd(NatKind nat, std::uint32_t sources = 1, double mb = 0.1) {
  Scenario scenario = flat_fleet(sources, 100, 10, mb);
  scenario.sites[0].labelled = false;
  for (const std::uint32_t peer : scenario.hosts_with(Role::peer)) scenario.hosts[peer].nat.kind = nat;
  return scenario;
}

Json finish(const Scenario& scenario) {
  Simulation fleet(scenario);
  EXPECT_TRUE(fleet.prime() && fleet.finish());
  fleet.run_for(from_seconds(scenario.linger_s));
  return summarise(fleet);
}

TEST(Reach, ACrowdBehindPortChangingNatsIsServedInTurnsAndCounted) {
  for (const bool labelled : {false, true}) {
    Scenario scenario = crowd(NatKind::port_changing);
    scenario.sites[0].labelled = labelled;  // one label for all must not make them a site
    scenario.watch = true;
    scenario.linger_s = 10;
    const Json result = finish(scenario);
    EXPECT_LT(result["last_over_bound"], 3) << labelled;
    EXPECT_EQ(result["counted"], 101) << labelled;
  }
}

TEST(Reach, ALongTransferDoesNotKeepTheRestOfTheQueueOut) {
  Scenario scenario = crowd(NatKind::port_changing, 1, 100);
  scenario.hosts[0].up_cap_mbit = 1;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  const auto has_data = [](const Host& host) { return host.index() == 0 || host.tally().packets.innovative > 0; };
  for (int minute = 0; minute < 30 && !std::ranges::all_of(fleet.hosts(), has_data); ++minute) fleet.run_for(1min);
  EXPECT_TRUE(std::ranges::all_of(fleet.hosts(), has_data));
}

TEST(Reach, ContactsHearOfAnUpdateThoughTheirNatsForgetAndRebind) {
  const Scenario scenario = crowd(NatKind::port_changing, 2, 0.02);
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  fleet.run_for(5min);
  fleet.apply({.action = Action::forget, .hosts = {60, 70, 80}});
  fleet.apply({.action = Action::rebind, .hosts = {61, 71, 81}});
  fleet.run_for(30s);
  fleet.publish();
  fleet.run_for(10s);
  for (const std::uint32_t peer : scenario.hosts_with(Role::peer)) EXPECT_NE(fleet.host(peer).reached.heard, kNever);
  EXPECT_TRUE(fleet.finish());
}

TEST(Reach, APublisherBehindNatGetsItsUpdateOutThroughAFullContact) {
  Scenario scenario = crowd(NatKind::port_changing, 2, 0.02);
  scenario.hosts[0].nat.kind = NatKind::port_changing;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  fleet.apply({.action = Action::kill, .for_s = 100, .hosts = {0}});  // so that it loses its place
  fleet.run_for(3min);
  const Time published_at = fleet.now();
  fleet.publish();
  ASSERT_TRUE(fleet.run_until(published_at + 10s, [&] { return fleet.host(1).reached.completed != kNever; }));
  fleet.run_for(1min);
  for (const Host& host : fleet.hosts()) EXPECT_NE(host.reached.completed, kNever) << host.index();
}

TEST(Reach, PeersBehindOrdinaryNatsFeedEachOtherFromTheStart) {
  const Json open = finish(crowd(NatKind::none, 1, 1)), hidden = finish(crowd(NatKind::ordinary, 1, 1));
  EXPECT_LT(hidden["source_copies_out"], 10);
  EXPECT_LT(hidden["last_s"], open["last_s"].get<double>() + 3);
}

TEST(Reach, ACrowdDoesNotChokeAThinSource) {
  Scenario scenario = crowd(NatKind::none, 1, 0.05);
  scenario.hosts[0].link.up_mbit = 0.1;
  EXPECT_LT(finish(scenario)["last_s"], 120);
}

TEST(Reach, ASourcesControlTrafficIsATenthOfItsUplinkUntilACopyHasLeft) {
  Scenario scenario = crowd(NatKind::port_changing, 1, 20);
  scenario.add_hosts(200, scenario.hosts.back());
  scenario.hosts[0].up_cap_mbit = 1;
  scenario.hosts[0].link.up_mbit = 1.5;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(220s);  // a copy takes 229 s
  const Tally sent = fleet.host(0).tally();
  EXPECT_LT(sent.control_bytes_sent, 0.1 * 220 * 1e6 / 8);
  EXPECT_GT(sent.data_bytes_sent, 0.8 * 220 * 1e6 / 8);
}

TEST(Reach, APathThatWorksAgainIsUsedWithinHalfAMinute) {
  for (const double outage_s : {20, 100, 3000}) {
    for (const std::uint32_t peers : {1U, 4U}) {
      Simulation fleet(flat_fleet(1, peers, 2, 50));
      ASSERT_TRUE(fleet.prime());
      fleet.run_for(5s);
      fleet.apply({.action = Action::cut, .for_s = outage_s, .hosts = {0}});
      fleet.run_for(from_seconds(outage_s));
      const double before = fleet.host(1).share();
      fleet.run_for(30s);
      EXPECT_GT(fleet.host(1).share(), before) << outage_s << " s, " << peers << " peers";
    }
  }
}

}  // namespace
}  // namespace kestrel::sim
