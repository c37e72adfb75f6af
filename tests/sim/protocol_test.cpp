// The swarm's behaviour, in fleets without payloads. All times are virtual.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

TEST(Simulation, GivesTheSameRunOnAnyNumberOfThreads) {
  Scenario scenario = flat_fleet(2, 12, 4, 1);
  scenario.sites.push_back({.name = "camp", .link = {.up_mbit = 2, .down_mbit = 4, .loss_percent = 10}});
  for (HostSpec& host : std::span(scenario.hosts).last(5)) host.site = 1, host.link.jitter_ms = 5;
  scenario.events = {{.at_s = 1.5, .action = Action::kill, .for_s = 1, .hosts = {4}}};
  const Json alone = run_to_end(scenario, 1);
  EXPECT_EQ(run_to_end(scenario, 3), alone);
  scenario.seed = 2;
  EXPECT_NE(run_to_end(scenario, 1)["hosts"], alone["hosts"]);
}

// The source falls silent for good before the relay has a whole segment.
TEST(Recoding, APeerThatHearsOnlyAnUnfinishedRelayGainsRankFromIt) {
  const auto gained = [](bool recode) {
    Scenario scenario = flat_fleet(1, 2, 0.5, 0.6);
    scenario.bundle.segment_groups = 20;
    scenario.chain = Chain::hosts;
    scenario.recode = recode;
    Simulation fleet(scenario);
    EXPECT_TRUE(fleet.prime());
    EXPECT_TRUE(fleet.run_until(fleet.now() + 1min, [&] { return fleet.host(1).share() > 0.5; }));
    fleet.host(0).kill(fleet.now());
    fleet.run_for(1min);
    EXPECT_EQ(fleet.host(1).status().bundles.at(0).decoded_bytes, 0);
    const node::PacketCounts packets = fleet.host(2).tally().packets;
    EXPECT_EQ(packets.recoded, packets.received);
    return 1.0 * packets.innovative / fleet.host(1).tally().packets.innovative;
  };
  EXPECT_GT(gained(true), 0.95);
  EXPECT_EQ(gained(false), 0);
}

TEST(Membership, TheFleetFinishesWhenEveryFirstContactHasDied) {
  Simulation fleet(flat_fleet(4, 70, 2, 1));  // more peers than one has neighbours, and a source that is no contact
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(3s);
  fleet.apply({.action = Action::kill, .hosts = {0, 1, 2}});
  fleet.apply({.action = Action::kill, .for_s = 2, .hosts = {10, 11, 12}});
  EXPECT_TRUE(fleet.finish());
}

TEST(Membership, HalvesOfAFleetThatGaveEachOtherUpJoinAgain) {
  Scenario scenario = flat_fleet(3, 100, 2, 0.3);
  scenario.deadline_s = 450;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return (from < 53) == (to < 53); };
  fleet.run_for(4min);
  fleet.network().reaches = {};
  fleet.publish();
  EXPECT_TRUE(fleet.finish());
}

}  // namespace
}  // namespace kestrel::sim
