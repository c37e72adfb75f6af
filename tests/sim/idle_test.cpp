// A fleet with nothing to do costs little, and is still there when something happens.
#include <gtest/gtest.h>

#include "sim/engine/fleets.hpp"
#include "sim/engine/summary.hpp"

namespace kestrel::sim {
namespace {

constexpr std::uint32_t kSources = 2, kPeers = 120;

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

TEST_P(Idle, AWatchedLaptopUsesUnderFiftyMegabytesAMonthAndHearsOfAnUpdate) {
  Scenario idle = scenario(true);
  idle.idle_hours = 2;
  idle.bundle.changed_percent = 100;
  Simulation fleet(idle);
  ASSERT_TRUE(fleet.prime());
  EXPECT_EQ(fleet.host(0).view().rows.size(), kSources + kPeers);
  EXPECT_EQ(silent_in(fleet.host(0).view()), std::vector<std::string>{});
  ASSERT_TRUE(fleet.finish());
  fleet.run_for(1min);
  const Json result = summarise(fleet);
  EXPECT_LT(result["idle_mb_month_max"], 50);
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

}  // namespace
}  // namespace kestrel::sim
