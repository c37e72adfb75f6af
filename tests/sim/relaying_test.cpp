// What relaying gains and wastes, the tail, and peers that are short of CPU or disk. All times are virtual.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

Scenario satellite_fleet(std::uint32_t sources, std::uint32_t peers, double mb, double burst) {
  Scenario scenario = flat_fleet(sources, peers, 20, mb);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 150, host.link.burst = burst;
  return scenario;
}

// Over some rows of a result's hosts.
double mean(const Json& result, const std::string& key, std::size_t first, std::size_t end) {
  double sum = 0;
  for (std::size_t host = first; host < end; ++host) sum += result["hosts"][host][key].get<double>();
  return sum / static_cast<double>(end - first);
}

TEST(Recoding, EarnsItsPlaceOnAChainOfSixRelays) {
  Scenario scenario = satellite_fleet(1, 6, 16, 1);
  scenario.chain = Chain::hosts;
  double recoded = 0;
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    scenario.recode = true;
    const Json with = run_to_end(scenario);
    scenario.recode = false;
    EXPECT_LT(with["last_s"], run_to_end(scenario)["last_s"]);
    for (std::size_t host = 1; host <= 6; ++host) EXPECT_LE(with["hosts"][host]["useless_share"], 0.045);
    recoded += mean(with, "recoded_share", 2, 7) / 5;
  }
  EXPECT_GE(recoded, 0.5);
}

TEST(Waste, IsAtMostThreePercentOnSatelliteLinks) {
  EXPECT_LE(run_to_end(satellite_fleet(3, 9, 64, 4))["useless_share"], 0.03);
}

TEST(Waste, StaysLowWhileAFleetWaitsForThinSources) {
  Scenario scenario = flat_fleet(3, 50, 2, 4);
  for (HostSpec& host : std::span(scenario.hosts).first(3)) host.link.up_mbit = 0.2;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(45s);
  const Json result = summarise(fleet);
  EXPECT_LE(result["useless_share"], 0.05);
  EXPECT_GT(result["delivered_share"], 0.1);
}

// One peer, so that it is sure to be a child of the source that fails when 99% has come.
TEST(Tail, IsShortEvenIfAParentDiesOrSlowsToATrickle) {
  const std::array<EventSpec, 3> upsets{{{.action = Action::kill},
                                         {.action = Action::kill, .hosts = {0}},
                                         {.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::up_mbit, 0.05}}}}};
  for (const EventSpec& upset : upsets) {
    Simulation fleet(flat_fleet(3, 1, 40, 256));
    ASSERT_TRUE(fleet.prime());
    fleet.run_until(kNever, [&] { return fleet.host(3).share() > 0.99; });
    fleet.apply(upset);
    ASSERT_TRUE(fleet.finish());
    const Json result = summarise(fleet);
    EXPECT_LE(result["tail_share_p50"], 0.03);
    EXPECT_LE(result["useless_share"], 0.02);
  }
}

// Runs a scenario, and adds to each peer's row the percentage of a core that its datagrams cost until it completed.
Json run_with_cpu(const Scenario& scenario) {
  Simulation fleet(scenario);
  EXPECT_TRUE(fleet.prime());
  std::map<std::uint32_t, double> datagrams;
  const auto count = [&](std::uint32_t host) {
    const Network::Access& access = fleet.network().access(host);
    const double kept = 1 - scenario.hosts[host].link.loss_percent / 100;
    return access.up.traffic.packets + kept * access.down.traffic.packets;
  };
  const std::vector<std::uint32_t> peers = scenario.hosts_with(Role::peer);
  EXPECT_TRUE(fleet.run_until(fleet.now() + 5min, [&] {
    for (const std::uint32_t host : peers) {
      if (fleet.host(host).reached.completed != kNever) datagrams.emplace(host, count(host));
    }
    return datagrams.size() == peers.size();
  }));
  Json result = summarise(fleet);
  result["hosts"] = describe_hosts(fleet);
  for (const auto& [host, handled] : datagrams) {
    Json& row = result["hosts"][host];
    row["cpu_percent"] = handled * scenario.datagram_cpu_us / 1e4 / row["completed_s"].get<double>();
  }
  return result;
}

TEST(StarvedPeers, AskForLessServeLessAndDoNotHoldBackTheRest) {
  constexpr double kCpuPercent = 0.7;
  Scenario scenario = flat_fleet(3, 10, 20, 48);
  scenario.datagram_cpu_us = 4, scenario.intake_cpu_ms_per_mb = 0;
  const Json usual = run_with_cpu(scenario);
  const double unstarved = mean(usual, "completed_s", 3, 11);
  for (HostSpec& host : std::span(scenario.hosts).last(2)) host.cpu_percent = kCpuPercent;
  const Json result = run_with_cpu(scenario);
  // They would use far more than they are given, use nearly all of that, and are slowed.
  EXPECT_GT(mean(usual, "cpu_percent", 11, 13), 1.5 * kCpuPercent);
  EXPECT_GT(mean(result, "cpu_percent", 11, 13), 0.9 * kCpuPercent);
  // How much varies by a twentieth with the seed, so that is a mean of three.
  double starved = mean(result, "completed_s", 11, 13);
  for (scenario.seed = 2; scenario.seed <= 3; ++scenario.seed)
    starved += mean(run_with_cpu(scenario), "completed_s", 11, 13);
  EXPECT_GT(starved / 3, 1.2 * unstarved);

  EXPECT_LE(mean(result, "completed_s", 3, 11), 1.15 * unstarved);
  EXPECT_LT(mean(result, "copies_out", 11, 13), mean(result, "copies_out", 3, 11));
  EXPECT_LE(mean(result, "useless_share", 11, 13), 0.02);
  EXPECT_EQ(result["socket_drops"], 0);
}

TEST(StarvedPeers, ASlowDiskBoundsWhatWaitsInMemory) {
  Scenario scenario = flat_fleet(1, 1, 40, 100);
  scenario.hosts[1].disk_mb_s = 1;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(40s);
  const node::BundleStatus status = fleet.host(1).status().bundles.at(0);
  EXPECT_LT(fleet.host(1).share() * 100e6 - status.decoded_bytes, 40e6);
  ASSERT_TRUE(fleet.finish());
  EXPECT_LT(summarise(fleet)["last_s"], 110);
}

}  // namespace
}  // namespace kestrel::sim
