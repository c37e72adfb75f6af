// A camp does not go at the pace of a slow cast while a faster way stands idle.
#include "tests/sim/open_issues.hpp"

#ifdef NDEBUG  // too dear with sanitizers
namespace kestrel::sim {
namespace {

class SlowCast : public testing::TestWithParam<std::uint64_t> {};

// The camp's link could bring the bundle in 13 s.
TEST_P(SlowCast, OfACappedLaptopIsLeftWhenTheCampsLinkReturns) {
  Scenario scenario = camp_behind_a_link(GetParam(), {});
  scenario.sites[1].lan = true;
  scenario.hosts[1].up_cap_mbit = 0.128;
  for (HostSpec& late : std::span(scenario.hosts).subspan(2)) late.start_s = 40;
  scenario.events.push_back({.at_s = 39, .action = Action::cut, .for_s = 180, .hosts = {0}});
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(39s + 180s + 60s);
  EXPECT_GE(least_share(fleet, 2), 0.99);
}

// Host 1 is a courier, whose cast needs 7 s from when the others start.
TEST_P(SlowCast, FromAfarDoesNotSpoilACouriersCast) {
  Scenario scenario = camp_behind_a_link(GetParam(), {.laptops = 7, .air_mbit = 60, .mb = 40});
  scenario.payloads = true;
  scenario.multicast = Multicast::routed;
  scenario.sites[1].lan = true;
  for (HostSpec& late : std::span(scenario.hosts).subspan(2)) late.start_s = 10;
  scenario.hosts[0].broadcast_mbit = 0.2;
  scenario.hosts[1].role = Role::source;
  for (HostSpec& host : std::span(scenario.hosts).subspan(1)) host.link.loss_percent = 10;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.apply({.action = Action::set, .sites = {1}, .to = {{&LinkSpec::one_way, 1}}});
  fleet.run_for(10s + 12s);
  EXPECT_GE(least_share(fleet, 2), 0.99);
}

// A known issue: its members cannot tell its uplink from their channel.
TEST(SlowCastOfAThinUplink, IsNotYetLeftWhenTheCampsLinkReturns) {
  Scenario scenario = camp_behind_a_link(1, {});
  scenario.sites[1].lan = true;
  scenario.hosts[1].role = Role::source;
  scenario.hosts[1].link.up_mbit = 0.5;
  scenario.events.push_back({.at_s = 0, .action = Action::cut, .for_s = 20, .hosts = {0}});
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(20s + 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(least_share(fleet, 2), 0.99), "least_share");
}

// A known issue: the gateway's fetch seems to take the queue of its own cast for a rival's. Most seeds take 39 s.
TEST(SlowCastForALossyMember, DoesNotYetLeaveItsGatewayTheWholeLink) {
  expect_not_yet_at_least(1, [](std::uint64_t seed) {
    Scenario scenario = camp_behind_a_link(seed, {.laptops = 7, .link_mbit = 20, .air_mbit = 45, .mb = 60});
    scenario.sites[1].link.delay_ms = 100;
    for (HostSpec& laptop : std::span(scenario.hosts).subspan(1)) laptop.link.loss_percent = 5;
    scenario.hosts.back().link.loss_percent = 55;
    return 48 / last_s(scenario);
  });
}

TEST(SoundCast, IsNotLeftByLaptopsThatOverrateTheirChannel) {
  Scenario scenario = camp_behind_a_link(1, {.sources = 0, .laptops = 12, .air_mbit = 300, .mb = 200});
  for (HostSpec& host : scenario.hosts) host.link.loss_percent = 30, host.cpu_percent = 20;
  for (HostSpec& holder : std::span(scenario.hosts).first(2)) holder.role = Role::source, holder.cpu_percent = 0;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(3s);
  EXPECT_FALSE(fleet.run_until(fleet.now() + 12s, [&] {
    return std::ranges::any_of(fleet.hosts() | std::views::drop(2),
                               [](Host& host) { return host.status().bundles.at(0).cast != cast::Part::member; });
  }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowCast, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace kestrel::sim
#endif
