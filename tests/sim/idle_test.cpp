// A fleet with nothing to do costs little, and is still there when something happens.
#include <gtest/gtest.h>

#include "sim/engine/fleets.hpp"
#include "sim/engine/summary.hpp"

namespace kestrel::sim {
namespace {

constexpr std::uint32_t kSources = 2, kPeers = 60;

class Idle : public ::testing::TestWithParam<NatKind> {
 protected:
  static Scenario scenario(bool watched) {
    Scenario scenario = flat_fleet(kSources, kPeers, 10, 0.02);
    scenario.sites[0].labelled = false;
    scenario.watch = watched;
    for (const std::uint32_t peer : scenario.hosts_with(Role::peer)) scenario.hosts[peer].nat.kind = GetParam();
    return scenario;
  }
  static void settle(Simulation& fleet) {
    ASSERT_TRUE(fleet.prime() && fleet.finish());
    fleet.run_for(5min);
  }
  static std::vector<std::string> silent_in(const census::View& view) {
    std::vector<std::string> names;
    for (const census::Row& row : view.rows) {
      if (row.silent()) names.push_back(row.status.name);
    }
    return names;
  }
};
INSTANTIATE_TEST_SUITE_P(Nats, Idle, ::testing::Values(NatKind::none, NatKind::ordinary, NatKind::port_changing));

TEST_P(Idle, AWatchedLaptopUsesUnderTenMegabytesADayAndHearsOfAnUpdate) {
  Scenario idle = scenario(true);
  idle.idle_hours = 0.25;
  idle.bundle.changed_percent = 100;
  Simulation fleet(idle);
  ASSERT_TRUE(fleet.prime());
  EXPECT_EQ(fleet.host(0).view().rows.size(), kSources + kPeers);
  EXPECT_EQ(silent_in(fleet.host(0).view()), std::vector<std::string>{});
  ASSERT_TRUE(fleet.finish());
  fleet.run_for(1min);
  const Json result = summarise(fleet);
  EXPECT_LT(result["idle_mb_month_p50"], 60);
  EXPECT_LT(result["idle_mb_month_max"], 30 * 10);
  EXPECT_LT(result["heard_last_s"], 10);
  EXPECT_EQ(result["counted"], kSources + kPeers);
}

TEST_P(Idle, TheViewShowsWhoHasDiedAndNobodyElse) {
  Simulation fleet(scenario(true));
  settle(fleet);
  std::vector<std::string> dead;
  for (std::uint32_t host = 10; host < kPeers; host += 10) {
    fleet.apply({.action = Action::kill, .hosts = {host}});
    dead.push_back(fleet.host(host).spec().name);
  }
  fleet.run_for(4min);
  std::vector<std::string> silent = silent_in(fleet.host(0).view());
  std::ranges::sort(dead);
  std::ranges::sort(silent);
  EXPECT_EQ(silent, dead);
  fleet.publish();
  fleet.run_for(10s);
  for (const Host& host : fleet.hosts()) EXPECT_EQ(host.reached.heard != kNever, host.running()) << host.index();
}

TEST_P(Idle, AWipedLaptopIsNotHeardTwiceForLong) {
  Simulation fleet(scenario(true));
  settle(fleet);
  fleet.apply({.action = Action::wipe, .hosts = {50}});
  fleet.apply({.action = Action::readdress, .hosts = {50}});
  fleet.run_for(35s);
  EXPECT_NE(fleet.host(50).reached.completed, kNever);
  EXPECT_EQ(std::ranges::count(silent_in(fleet.host(0).view()), fleet.host(50).spec().name), 1);
  fleet.run_for(3min);  // for those who reported through it to notice
  EXPECT_EQ(silent_in(fleet.host(0).view()), std::vector{fleet.host(50).spec().name});
}

TEST_P(Idle, AWatchThatBeginsLateCountsEveryone) {
  Simulation fleet(scenario(false));
  settle(fleet);
  fleet.host(7).watch(fleet.now());
  ASSERT_TRUE(fleet.run_until(fleet.now() + 1min, [&] { return fleet.host(7).view().settled; }));
  EXPECT_EQ(fleet.host(7).view().rows.size(), kSources + kPeers);
  EXPECT_EQ(silent_in(fleet.host(7).view()), std::vector<std::string>{});
}

TEST_P(Idle, HeadquartersIsHeardAgainAfterANightOff) {
  Simulation fleet(scenario(false));
  settle(fleet);
  fleet.apply({.action = Action::kill, .for_s = 3600, .hosts = {0}});
  fleet.run_for(1h + 30s);
  fleet.publish();
  fleet.run_for(10s);
  for (const Host& host : fleet.hosts()) EXPECT_NE(host.reached.heard, kNever) << host.index();
  EXPECT_TRUE(fleet.run_until(fleet.now() + 1min, [&] {
    return std::ranges::all_of(fleet.hosts(), [](const Host& host) { return host.reached.completed != kNever; });
  }));
}

// Camps of five behind satellite links, and headquarters.
Scenario camps(bool watched) {
  Scenario scenario = flat_fleet(kSources, 40, 10, 0.02, 0);
  scenario.watch = watched;
  for (std::uint32_t host = kSources; host < scenario.hosts.size(); ++host) {
    if ((host - kSources) % 5 == 0) {
      scenario.sites.push_back({.name = "camp" + std::to_string(host),
                                .link = {.up_mbit = 2, .down_mbit = 8, .delay_ms = 280, .loss_percent = 30}});
    }
    scenario.hosts[host].site = scenario.sites.size() - 1;
    scenario.hosts[host].link.delay_ms = 1;
  }
  return scenario;
}

// As with one fleet file for all, the first contacts are on their own list.
void deliver(Simulation& fleet) {
  ASSERT_TRUE(fleet.prime());
  for (std::uint32_t host = 0; host < kSources; ++host)
    fleet.host(host).set_contacts({fleet.network().address(0), fleet.network().address(1)});
  ASSERT_TRUE(fleet.finish());
}

TEST(AnIdleCamp, UsesUnderTenMegabytesOfItsLinkADayAndHearsOfAnUpdate) {
  for (const bool watched : {false, true}) {
    Simulation fleet(camps(watched));
    deliver(fleet);
    fleet.run_for(2min);
    const auto carried = [&] {
      std::vector<std::uint64_t> bytes;
      for (std::uint32_t camp = 1; camp < fleet.scenario().sites.size(); ++camp)
        bytes.push_back(fleet.network().site(camp).up.traffic.bytes + fleet.network().site(camp).down.traffic.bytes);
      return bytes;
    };
    const std::vector<std::uint64_t> before = carried();
    fleet.run_for(10min);
    const std::vector<std::uint64_t> after = carried();
    for (std::size_t camp = 0; camp < after.size(); ++camp)
      EXPECT_LT((after[camp] - before[camp]) * (24h / 10min), 10'000'000) << camp << " " << watched;
    fleet.publish();
    fleet.run_for(10s);
    for (const Host& host : fleet.hosts()) EXPECT_NE(host.reached.heard, kNever) << host.index();
  }
}

TEST(AWatchedFleet, GoesOnAnsweringWhileItComesToRest) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Scenario scenario = flat_fleet(kSources, 30, 10, 2, 20);
    scenario.seed = seed;
    Simulation fleet(scenario);
    deliver(fleet);
    Host& watcher = fleet.host(7);
    watcher.watch(fleet.now());
    for (int step = 0; step < 60; ++step) {
      fleet.run_for(500ms);
      for (const census::Row& row : watcher.view().rows)
        ASSERT_TRUE(!row.answered || row.unheard_for == 0s) << seed << " " << step << " " << row.status.name;
    }
    EXPECT_TRUE(watcher.view().settled);
  }
}

// The courier is host 1. It keeps a link of its own to the source, from which the camp is cut off.
TEST(AnIdleCamp, IsFedByAFinishedCourierThatItHasNeverMet) {
  constexpr std::uint32_t kCourier = 1;
  Scenario scenario = flat_fleet(1, 1, 10, 1, 0);
  scenario.sites[0].labelled = false;
  scenario.sites.push_back({.name = "camp"});
  scenario.add_hosts(3, {.group = "laptop", .site = 1, .link = {.up_mbit = 50, .down_mbit = 50, .delay_ms = 1}});
  scenario.hosts[kCourier].start_s = 60;
  Simulation fleet(scenario);
  EXPECT_TRUE(fleet.prime());
  fleet.run_for(30s);
  ASSERT_EQ(fleet.host(4).share(), 1);
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return (from > kCourier) == (to > kCourier); };
  fleet.publish();
  fleet.run_for(3min);
  EXPECT_GT(fleet.host(kCourier).share(), 0.99);
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) {
    return std::min(from, to) > 0 || from + to == kCourier;
  };
  const auto hear_beacon = [&](std::uint32_t host, std::uint32_t sender) {
    fleet.host(host).post(fleet.now(),
                          [&](node::Node& node, Time) { node.add_nearby(fleet.network().address(sender)); });
  };
  for (int beacon = 0; beacon < 24; ++beacon) {
    for (const std::uint32_t laptop : {2, 3, 4}) hear_beacon(laptop, kCourier), hear_beacon(kCourier, laptop);
    fleet.run_for(5s);
  }
  for (const std::uint32_t laptop : {2, 3, 4}) EXPECT_EQ(fleet.host(laptop).share(), 1);
}

TEST(AnIdleCamp, ThatWatchesSoonKnowsThatItIsCutOff) {
  Simulation fleet(camps(false));
  deliver(fleet);
  Host& watcher = fleet.host(kSources);
  for (int minute = 0; minute < 3; ++minute) watcher.watch(fleet.now()), fleet.run_for(1min);
  ASSERT_TRUE(watcher.view().settled);
  ASSERT_TRUE(watcher.view().has_source);
  const auto in_camp = [&](std::uint32_t host) { return fleet.scenario().hosts[host].site == 1; };
  fleet.network().reaches = [&](std::uint32_t from, std::uint32_t to) { return in_camp(from) == in_camp(to); };
  fleet.run_for(10s);
  for (const census::Row& row : watcher.view().rows) EXPECT_TRUE(!row.status.source || row.unheard_for > 0s);
  fleet.run_for(census::kSilentAfter - 9s);
  EXPECT_FALSE(watcher.view().has_source);
}

TEST(AnIdleCamp, NeverShowsAWipedLaptopAsAnsweringBesideItsSuccessor) {
  Simulation fleet(camps(true));
  deliver(fleet);
  for (const std::uint32_t host : {9U, 20U, 31U}) {
    fleet.run_for(2min);
    fleet.apply({.action = Action::wipe, .for_s = 8, .hosts = {host}});
    const auto answers = [&](const census::Row& row) {
      return row.status.name == fleet.host(host).spec().name && !row.silent();
    };
    for (int step = 0; step < 100; ++step) {
      fleet.run_for(500ms);
      const census::View view = fleet.host(0).view();
      EXPECT_TRUE(!view.settled || std::ranges::count_if(view.rows, answers) < 2) << host << " " << step;
    }
  }
  EXPECT_EQ(fleet.host(0).view().rows.size(), fleet.hosts().size() + 3);
}

}  // namespace
}  // namespace kestrel::sim
