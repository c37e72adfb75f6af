// Metered links, allowances and hours.
#include <gtest/gtest-spi.h>

#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

using trust::Knob;
using Wait = census::Passage::Wait;

// A source, and a camp whose laptops all see the same lossy link.
class Metered : public testing::Test {
 protected:
  static constexpr std::uint32_t kLaptops = 4;
  static constexpr double kBytes = 12e6;
  static constexpr std::uint64_t kAllowance = 4'000'000;

  static Scenario camp() {
    Scenario scenario = flat_fleet(1, 0, 100, kBytes / 1e6, 0);
    const LinkSpec dish{.up_mbit = 4, .down_mbit = 4, .delay_ms = 25, .loss_percent = 10};
    scenario.sites.push_back({.name = "camp", .family = "camp", .link = dish});
    scenario.add_hosts(kLaptops,
                       {.group = "laptop", .site = 1, .link = {.up_mbit = 50, .down_mbit = 50, .delay_ms = 1}});
    return scenario;
  }
  void for_laptops(const std::function<void(Host&)>& act) {
    for (std::uint32_t index = 1; index <= kLaptops; ++index) act(fleet_.host(index));
  }
  void start(const std::map<Knob, trust::Value>& options, std::uint32_t free_one = 0) {
    for_laptops([&](Host& host) {
      host.config.options = options;
      host.set_uplinks({{0, host.index() != free_one}});
    });
    ASSERT_TRUE(fleet_.prime());
  }
  void restart_all(Duration off, Duration calendar_error) {
    for_laptops([&](Host& host) {
      host.kill(fleet_.now());
      host.calendar_error = calendar_error;
      host.start_at(fleet_.now() + off);
    });
    fleet_.run_for(off + 2min);
  }
  double sent() { return static_cast<double>(fleet_.host(0).tally().data_bytes_sent); }

  Simulation fleet_{camp()};
  Host& laptop_ = fleet_.host(1);
};

TEST_F(Metered, TheOneLaptopWithAFreeLinkFetchesForAll) {
  start({}, 3);
  ASSERT_TRUE(fleet_.finish());
  EXPECT_EQ(laptop_.status().passage.spent, 0);
}

TEST_F(Metered, ItIsUsedOnceTheFreeLinkHasDied) {
  start({}, 3);
  fleet_.run_for(8s);
  fleet_.network().reaches = [](std::uint32_t from, std::uint32_t to) {
    return std::minmax(from, to) != std::minmax(0U, 3U);
  };
  ASSERT_TRUE(fleet_.finish());
  EXPECT_LT(laptop_.status().passage.spent, kBytes);
  EXPECT_LT(fleet_.seconds(fleet_.now()), 60);  // the link needs 27 s
  EXPECT_LT(sent(), 1.5 * kBytes);
}

TEST_F(Metered, AnAllowanceCoversTheSiteAndOutlastsItsGatewaysAndWrongClocks) {
  start({{Knob::allowance, {kAllowance}}});
  fleet_.run_for(2min);
  const double first_day = sent();
  EXPECT_NEAR(first_day, kAllowance, 0.1 * kAllowance);
  for_laptops([](Host& host) { EXPECT_EQ(host.status().passage.wait, Wait::allowance); });
  EXPECT_EQ(laptop_.status().bundles.at(0).phase, census::Phase::paused);
  for (const Duration error : {0h, 48h, -48h, 0h}) restart_all(1s, error);
  EXPECT_EQ(sent(), first_day);
  fleet_.host(0).calendar_error = 24h;
  restart_all(1s, 24h);
  EXPECT_NEAR(sent(), 2 * first_day, 0.2 * kAllowance);
}

TEST_F(Metered, AnAllowanceCountsLostPackets) {
  start({{Knob::allowance, {kAllowance}}});
  fleet_.apply({.action = Action::set, .sites = {1}, .to = {{&LinkSpec::loss_percent, 50}}});
  fleet_.run_for(2min);
  ASSERT_EQ(laptop_.status().passage.wait, Wait::allowance);
  EXPECT_LT(sent(), 1.3 * kAllowance);
}

TEST_F(Metered, OutsideItsHoursACampWaitsAndCostsLittle) {
  start({{Knob::hours, {trust::Hours{20, 120}.number()}}});
  fleet_.run_for(4min);
  const std::uint64_t before = fleet_.host(0).tally().control_bytes_sent + fleet_.host(0).status().bytes_received;
  fleet_.run_for(15min);
  const std::uint64_t after = fleet_.host(0).tally().control_bytes_sent + fleet_.host(0).status().bytes_received;
  EXPECT_LT(4 * (after - before), 1'000'000);
  EXPECT_EQ(sent(), 0);
  EXPECT_EQ(laptop_.status().passage.wait, Wait::hours);
  fleet_.run_for(2min);
  EXPECT_EQ(laptop_.status().bundles.at(0).phase, census::Phase::complete);
}

TEST_F(Metered, TheHoursComeEvenIfTheClockGoesBackAtEachStart) {
  for_laptops([](Host& host) { host.calendar_error = -1000 * 24h; });
  start({{Knob::hours, {trust::Hours{7, 120}.number()}}});
  for (int run = 0; run < 3; ++run) restart_all(1s, -1000 * 24h - fleet_.now().time_since_epoch());
  EXPECT_EQ(sent(), 0);
  restart_all(1s, -1000 * 24h - fleet_.now().time_since_epoch());
  EXPECT_GT(sent(), kBytes);
}

TEST_F(Metered, TheHoursFollowAClockThatIsCorrectedThoughNobodyBearsItOut) {
  for_laptops([](Host& host) { host.calendar_error = 3h; });
  fleet_.host(0).calendar_error = -40min;
  start({{Knob::hours, {trust::Hours{0, 120}.number()}}});
  fleet_.run_for(1min);
  EXPECT_EQ(sent(), 0);
  for_laptops([](Host& host) { host.calendar_error = 0h; });
  fleet_.run_for(2min);
  EXPECT_GT(sent(), kBytes);
}

// A known issue: it looks like a clock that goes back at each start.
TEST_F(Metered, TheHoursDoNotYetFollowOneThatIsCorrectedWhileThePeerIsOff) {
  for_laptops([](Host& host) { host.calendar_error = 3h; });
  fleet_.host(0).calendar_error = -40min;
  start({{Knob::hours, {trust::Hours{3 * 60 + 2, 5 * 60}.number()}}});
  fleet_.run_for(1min);
  ASSERT_EQ(sent(), 0);
  restart_all(1s, 0h);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sent(), 0), "sent");
}

// A known issue.
TEST_F(Metered, AnAllowanceDoesNotYetCountControlTraffic) {
  start({{Knob::allowance, {10 * kAllowance}}});
  ASSERT_TRUE(fleet_.finish());
  fleet_.run_for(1min);
  const std::uint64_t spent = laptop_.status().passage.spent, control = fleet_.host(0).tally().control_bytes_sent;
  fleet_.run_for(10min);
  ASSERT_GT(fleet_.host(0).tally().control_bytes_sent, control);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(laptop_.status().passage.spent, spent), "spent");
}

TEST_F(Metered, ReadersThatAreNoPeersSpendTheSameAllowance) {
  start({{Knob::allowance, {10 * kAllowance}}});
  ASSERT_TRUE(fleet_.finish());
  const auto passes = [&](Host& host) {
    bool passed = false;
    host.post(fleet_.now(), [&](node::Node& node, Time) { passed = node.pass_outside({}, {}, 10 * kAllowance); });
    fleet_.run_for(5s);
    return passed;
  };
  EXPECT_TRUE(passes(laptop_));
  EXPECT_FALSE(passes(fleet_.host(2)));
}

TEST(MeteredLongLink, WhatIsOnItsWayCountsTowardsTheAllowance) {
  constexpr std::uint64_t kAllowance = 10'000'000;
  Scenario scenario = flat_fleet(1, 0, 100, 40, 0);
  scenario.add_hosts(1, {.link = {.up_mbit = 30, .down_mbit = 30, .delay_ms = 300}});
  Simulation fleet(scenario);
  fleet.host(1).config.options = {{Knob::allowance, {kAllowance}}};
  fleet.host(1).set_uplinks({{0, true}});
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(1min);
  EXPECT_NEAR(static_cast<double>(fleet.host(0).tally().data_bytes_sent), kAllowance, 0.05 * kAllowance);
}

TEST(MeteredLaptop, ItsOfficeIsNoMemberOnceItHasMoved) {
  Scenario scenario = flat_fleet(1, 1, 100, 5, 0);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 0.5;
  Simulation fleet(scenario);
  Host& laptop = fleet.host(1);
  laptop.config.options = {{Knob::allowance, {1'000'000}}};
  laptop.set_uplinks({{0, true}});
  laptop.route = 1;
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_EQ(laptop.status().passage.spent, 0);
  fleet.apply({.action = Action::set, .hosts = {1}, .to = {{&LinkSpec::delay_ms, 100}}});
  laptop.route = 2;
  fleet.run_for(1s);
  fleet.publish();
  fleet.run_for(1min);
  EXPECT_EQ(laptop.status().passage.wait, Wait::allowance);
}

TEST(MeteredHolder, CarriesNothingForOtherSites) {
  Simulation fleet(flat_fleet(1, 3, 10, 5, 10));
  fleet.host(1).set_uplinks({{0, true}});
  fleet.host(2).set_uplinks({{0, true}});
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_EQ(fleet.host(1).tally().data_bytes_sent + fleet.host(2).tally().data_bytes_sent, 0);
}

}  // namespace
}  // namespace kestrel::sim
