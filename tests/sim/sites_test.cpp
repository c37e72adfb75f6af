// Sites behind a shared link, in fleets without payloads. All times are virtual.
#include <ranges>

#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

constexpr std::uint32_t kSources = 2;
constexpr LinkSpec kLaptop{.up_mbit = 50, .down_mbit = 50, .delay_ms = 1};

// Two sources, and one camp behind a thin, lossy link.
Scenario camp_fleet(std::uint32_t members, double mb, const LinkSpec& member = kLaptop) {
  Scenario scenario = flat_fleet(kSources, 0, 50, mb, 0);
  scenario.sites.push_back({.name = "camp", .link = {.up_mbit = 2, .down_mbit = 4, .loss_percent = 25}});
  scenario.add_hosts(members, {.group = "laptop", .site = 1, .link = member});
  return scenario;
}

// The member that has lately had most from whole holders, which only the sources are while the link is the limit.
std::uint32_t gateway_of(Simulation& fleet) {
  const auto unmixed = [&](std::uint32_t host) {
    const node::PacketCounts packets = fleet.host(host).tally().packets;
    return packets.received - packets.recoded;
  };
  const std::vector<std::uint32_t> members = fleet.scenario().hosts_with(Role::peer);
  std::map<std::uint32_t, std::uint64_t> before;
  for (const std::uint32_t host : members) before[host] = unmixed(host);
  fleet.run_for(3s);
  return std::ranges::max(members, {}, [&](std::uint32_t host) { return unmixed(host) - before[host]; });
}

TEST(Sites, OneCopyCrossesTheLinkOfAHundredMembers) {
  EXPECT_LE(run_to_end(camp_fleet(100, 8))["site_copies_max"], 1.15);
}

TEST(Sites, MembersFindTheirSiteWithoutALabel) {
  Scenario scenario = camp_fleet(10, 6);
  for (SiteSpec& site : scenario.sites) site.labelled = false;
  EXPECT_LE(run_to_end(scenario)["site_copies_max"], 1.15);
}

TEST(Sites, AnotherMemberTakesOverEachTimeTheGatewayDies) {
  Simulation fleet(camp_fleet(8, 20));
  ASSERT_TRUE(fleet.prime());
  for (int death = 0; death < 3; ++death) {
    fleet.run_for(6s);
    fleet.apply({.action = Action::kill, .hosts = {gateway_of(fleet)}});
  }
  const auto is_done = [](const Host& host) { return host.gone() || host.reached.completed != kNever; };
  ASSERT_TRUE(fleet.run_until(
      fleet.now() + 2min, [&] { return std::ranges::all_of(fleet.hosts() | std::views::drop(kSources), is_done); }));
  const Json result = summarise(fleet);
  EXPECT_LE(result["site_copies_max"], 1.15);
  EXPECT_LE(fleet.seconds(fleet.now()), 1.35 * result["bound_s"].get<double>());
}

// The gateway's cap gives it a lower score than any newcomer has. This one is gone before it can take over.
TEST(Sites, TheGatewayGoesOnIfABetterMemberStandsOnlyForAMoment) {
  Scenario scenario = camp_fleet(3, 10);
  scenario.sites[1].link.loss_percent = 0;
  const std::uint32_t gateway = kSources, mate = kSources + 1, rival = kSources + 2;
  scenario.hosts[gateway].up_cap_mbit = 0.2;
  scenario.hosts[mate].down_cap_mbit = 0.1;  // so that it can neither lead nor take much of the link
  scenario.hosts[rival].start_s = 5;
  for (Duration life = 100ms; life <= 200ms; life += 20ms) {
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(5s + life);
    fleet.apply({.action = Action::kill, .hosts = {rival}});
    const double before = fleet.host(gateway).share();
    fleet.run_for(3s);
    EXPECT_GT(fleet.host(gateway).share() - before, 0.13) << to_seconds(life);  // the link carries 0.15
  }
}

TEST(Sites, ASiteThatIsCutOffSharesWhatItHasAndLaterFinishes) {
  Scenario scenario = camp_fleet(6, 6);
  scenario.hosts.back().start_s = 12;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(8s);
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return (from < kSources) == (to < kSources); };
  Host& latecomer = fleet.hosts().back();
  latecomer.set_contacts({fleet.network().address(kSources)});
  fleet.run_for(20s);
  EXPECT_GT(fleet.host(kSources).share(), 0.3);
  EXPECT_GT(latecomer.share(), 0.98 * fleet.host(kSources).share());
  fleet.network().reaches = {};
  EXPECT_TRUE(fleet.finish());
}

TEST(Sites, AMemberThatCanReachTheSourcesStandsInForThoseThatCannot) {
  for (std::uint32_t open = kSources; open < kSources + 3; ++open) {
    Simulation fleet(camp_fleet(3, 3));
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(2s);
    fleet.network().reaches = [open](std::uint32_t from, std::uint32_t to) {
      return (from < kSources) == (to < kSources) || from == open || to == open;
    };
    EXPECT_TRUE(fleet.run_until(fleet.now() + 50s, [&] { return fleet.host(kSources).share() > 0.99; })) << open;
  }
}

TEST(Sites, ARelayBoxFeedsLaptopsWithThinUplinks) {
  Scenario scenario = camp_fleet(8, 10, {.up_mbit = 0.5, .down_mbit = 10, .delay_ms = 1});
  scenario.hosts[kSources + 3].link = {.up_mbit = 100, .down_mbit = 100, .delay_ms = 1};
  EXPECT_LE(run_to_end(scenario)["last_over_bound"], 1.35);  // one copy through a laptop would take six times the bound
}

// They look like a site, but share no link, and could feed each other at only a tenth of their downlinks.
TEST(Sites, ClosePeersWithThinUplinksFetchFromOutsideAfterAll) {
  Scenario scenario = camp_fleet(4, 30, {.up_mbit = 0.5, .down_mbit = 5, .delay_ms = 1});
  scenario.sites[1].link = {};
  std::vector<double> ratios;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    ratios.push_back(run_to_end(scenario)["last_over_bound"]);
  }
  std::ranges::sort(ratios);
  EXPECT_LE(ratios[9], 1.25);
  EXPECT_LE(ratios[17], 1.35);
}

// The members are as far from each other as from the sources, but one has met only a much more distant outsider.
TEST(Sites, OneMembersMistakeDoesNotMakeASiteOfAllWhoShareItsLabel) {
  Scenario scenario = flat_fleet(3, 1, 10, 16);
  const std::uint32_t distant = 3, mistaken = 4;
  scenario.sites.push_back({.name = "district"});
  scenario.add_hosts(12, {.group = "laptop", .site = 1, .link = scenario.hosts[0].link});
  scenario.hosts[distant].link.delay_ms = 200;
  const auto run = [&] {
    Simulation fleet(scenario);
    EXPECT_TRUE(fleet.prime());
    fleet.network().reaches = [&](std::uint32_t from, std::uint32_t to) {
      return std::max(from, to) != mistaken || std::min(from, to) >= distant;
    };
    fleet.host(mistaken).set_contacts({fleet.network().address(distant), fleet.network().address(mistaken + 1)});
    EXPECT_TRUE(fleet.finish());
    return summarise(fleet)["p50_s"].get<double>();
  };
  const double labelled = run();
  scenario.sites[1].labelled = false;
  EXPECT_LE(labelled, 1.05 * run());
}

TEST(Sites, ServeEachOtherWhenTheSourceCanFeedOnlyOne) {
  Scenario scenario = flat_fleet(1, 0, 5, 10, 0);
  for (std::uint32_t site = 1; site <= 5; ++site) {
    scenario.sites.push_back({.name = "camp" + std::to_string(site),
                              .link = {.up_mbit = 4, .down_mbit = 4, .delay_ms = 25, .loss_percent = 25}});
    scenario.add_hosts(4, {.group = "laptop", .site = site, .link = kLaptop});
  }
  const Json result = run_to_end(scenario);
  EXPECT_LE(result["last_over_bound"], 1.35);
  EXPECT_LE(result["site_copies_max"], 1.15);
}

// The camp's members have filled the sources' places, so the newcomer is referred to them.
TEST(Sites, APeerOnItsOwnFindsTheSourcesAmongACampsMembers) {
  Scenario scenario = camp_fleet(60, 6);
  scenario.sites[1].link.loss_percent = 0;
  scenario.sites.push_back({.name = "elsewhere"});
  scenario.add_hosts(
      1, {.group = "loner", .site = 2, .link = {.up_mbit = 10, .down_mbit = 10, .delay_ms = 150}, .start_s = 1});
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    // Its own link needs 5 s, and a copy through the camp's uplink 24.
    EXPECT_TRUE(fleet.run_until(fleet.now() + 16s, [&] { return fleet.hosts().back().share() > 0.99; }))
        << scenario.seed;
  }
}

TEST(Sites, OnlyTheGatewayServesAnOutsiderThatHasJustConnected) {
  Scenario scenario = camp_fleet(8, 10);
  scenario.add_hosts(1, {.group = "latecomer", .link = {.up_mbit = 10, .down_mbit = 10, .delay_ms = 50}, .start_s = 6});
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  const std::uint32_t outsider = kSources + 8;
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) {
    return std::max(from, to) != outsider || std::min(from, to) >= kSources;
  };
  fleet.host(outsider).set_contacts({fleet.network().address(kSources)});
  fleet.run_for(7s);
  std::uint32_t parents = 0;
  fleet.run_until(fleet.now() + 5s, [&] {
    parents = std::max(parents, fleet.host(outsider).status().parents);
    return false;
  });
  EXPECT_EQ(parents, 1);
}

}  // namespace
}  // namespace kestrel::sim
