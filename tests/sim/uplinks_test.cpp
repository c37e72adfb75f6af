// Which of its uplinks a peer uses. They share one simulated link, so their speeds are not judged here.
#include <gtest/gtest-spi.h>

#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

constexpr link::Way kFirst = 1, kSecond = 2;

class TwoUplinks : public testing::Test {
 protected:
  void start(bool first_metered, bool second_metered) {
    laptop_.set_uplinks({{kFirst, first_metered}, {kSecond, second_metered}});
    ASSERT_TRUE(fleet_.prime());
    fleet_.run_for(5s);
  }
  bool gains_within(Duration time) {
    const double share = laptop_.share();
    return fleet_.run_until(fleet_.now() + time, [&] { return laptop_.share() > share + 0.02; });
  }

  Simulation fleet_{flat_fleet(1, 1, 4, 15, 10)};
  Host& laptop_ = fleet_.host(1);
};

TEST_F(TwoUplinks, BothLeadToALoneSourceUntilTheBundleIsThere) {
  start(false, false);
  EXPECT_EQ(laptop_.status().parents, 2);
  ASSERT_TRUE(fleet_.finish());
  fleet_.run_for(20s);
  EXPECT_EQ(fleet_.host(0).status().neighbours, 1);
}

TEST_F(TwoUplinks, ADeadOneIsLeftForGood) {
  start(false, false);
  laptop_.dead_uplinks = {kFirst};
  fleet_.run_for(5s);
  const std::uint64_t wasted = laptop_.bytes_by_uplink[kFirst];
  EXPECT_TRUE(gains_within(2s));
  ASSERT_TRUE(fleet_.finish());
  EXPECT_LT(laptop_.bytes_by_uplink[kFirst] - wasted, 50'000);
  fleet_.run_for(10min);
  fleet_.publish();
  EXPECT_TRUE(gains_within(10s));
}

// Host 2's first contact is out of its reach by either uplink, and host 1 is not.
double share_after_losing_a_member(bool second_metered) {
  Scenario scenario = flat_fleet(1, 0, 10, 1, 0);
  scenario.sites.push_back({.name = "camp"});
  scenario.add_hosts(2, {.group = "laptop", .site = 1, .link = {.up_mbit = 50, .down_mbit = 50, .delay_ms = 1}});
  Simulation fleet(scenario);
  Host& laptop = fleet.host(2);
  laptop.set_uplinks({{kFirst, false}, {kSecond, second_metered}});
  EXPECT_TRUE(fleet.prime() && fleet.finish());
  fleet.run_for(10s);
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 1 || to == 1; };
  laptop.dead_uplinks = {kFirst};
  fleet.run_for(20min);
  fleet.publish();
  fleet.run_for(5min);
  EXPECT_EQ(fleet.host(1).share(), 1);
  return laptop.share();
}

TEST(ALostMemberOfTheSite, IsSoughtByAnotherUplink) { EXPECT_EQ(share_after_losing_a_member(false), 1); }

// A known issue.
TEST(ALostMemberOfTheSite, IsNotYetFetchedFromByAMeteredUplink) {
  const double share = share_after_losing_a_member(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(share, 1), "share");
}

// A hundredth of the bundle takes a second.
TEST(PublishersUplink, IsLeftWithinSecondsOfItsDeath) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario = flat_fleet(1, 1, 4, 40, 0);
    scenario.seed = seed;
    scenario.hosts[0].nat.kind = NatKind::port_changing;
    Simulation fleet(scenario);
    fleet.host(0).set_uplinks({{kFirst, false}, {kSecond, false}});
    ASSERT_TRUE(fleet.prime());
    fleet.host(0).set_contacts({fleet.network().address(1)});
    fleet.host(1).set_contacts({});
    ASSERT_TRUE(fleet.run_until(fleet.now() + 1min, [&] { return fleet.host(1).share() > 0.1; }));
    fleet.host(0).dead_uplinks = {kFirst};
    fleet.run_for(1s);
    const double before = fleet.host(1).share();
    fleet.run_for(7s);
    EXPECT_GE(fleet.host(1).share() - before, 0.01) << "seed " << seed;
  }
}

// A known issue.
TEST(PublishersUplinks, AreNotYetBothUsed) {
  Scenario scenario = flat_fleet(1, 1, 4, 10, 0);
  scenario.hosts[0].nat.kind = NatKind::port_changing;
  Simulation fleet(scenario);
  Host& publisher = fleet.host(0);
  publisher.set_uplinks({{kFirst, false}, {kSecond, false}});
  ASSERT_TRUE(fleet.prime());
  publisher.set_contacts({fleet.network().address(1)});
  fleet.host(1).set_contacts({});
  ASSERT_TRUE(fleet.finish());
  const std::uint64_t lesser = std::min(publisher.bytes_by_uplink[kFirst], publisher.bytes_by_uplink[kSecond]);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(lesser, scenario.bundle.bytes / 10), "lesser");
}

TEST_F(TwoUplinks, OneThatIsDeadOnlyOutwardsIsLeftWhileTheSourceStillCalls) {
  start(false, true);
  laptop_.dead_uplinks = {kFirst};
  laptop_.dead_only_outwards = true;
  fleet_.run_for(5s);
  EXPECT_TRUE(gains_within(15s));
}

TEST_F(TwoUplinks, AMeteredOneCarriesNothingBesideOneThatWorks) {
  start(true, false);
  ASSERT_TRUE(fleet_.finish());
  fleet_.run_for(1h);
  EXPECT_EQ(laptop_.bytes_by_uplink[kFirst], 0);
}

TEST_F(TwoUplinks, AMeteredOneIsTheLastResortOnlyWhileTheOtherIsDead) {
  start(false, true);
  laptop_.dead_uplinks = {kFirst};
  fleet_.run_for(10s);
  EXPECT_EQ(laptop_.bytes_by_uplink[kSecond], 0);
  EXPECT_TRUE(gains_within(10s));
  laptop_.dead_uplinks = {};
  fleet_.run_for(15s);
  const std::uint64_t spent = laptop_.bytes_by_uplink[kSecond];
  EXPECT_TRUE(fleet_.finish());
  EXPECT_EQ(laptop_.bytes_by_uplink[kSecond], spent);
}

TEST_F(TwoUplinks, AMeteredOneIsStillTriedAfterALongOutageOfBoth) {
  start(false, true);
  laptop_.dead_uplinks = {kFirst, kSecond};
  fleet_.run_for(5min);
  laptop_.dead_uplinks = {kFirst};
  EXPECT_TRUE(gains_within(10min));
}

TEST_F(TwoUplinks, AMeteredOneIsAlsoTriedBesideTwoFreeOnesThatAreDead) {
  constexpr link::Way kThird = 3;
  laptop_.set_uplinks({{kFirst, false}, {kSecond, false}, {kThird, true}});
  ASSERT_TRUE(fleet_.prime());
  fleet_.run_for(5s);
  laptop_.dead_uplinks = {kFirst, kSecond, kThird};
  fleet_.run_for(5min);
  laptop_.dead_uplinks = {kFirst, kSecond};
  EXPECT_TRUE(gains_within(10min));
}

}  // namespace
}  // namespace kestrel::sim
