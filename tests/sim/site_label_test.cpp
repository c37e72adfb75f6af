// What a shared label does, and does not do, to a cap that exempts the site. All times are virtual.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

// A source and a peer with one label. The peer's cap of 2 Mbit/s exempts its site. Returns what it takes in Mbit/s.
double mbit_from_namesake(double rtt_ms, std::optional<double> outsider_rtt_ms) {
  Scenario scenario = flat_fleet(1, 1, 20, 60, 0);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = rtt_ms / 4;
  scenario.hosts[1].down_cap_mbit = 2;
  scenario.hosts[1].caps_exempt_site = true;
  if (outsider_rtt_ms) {
    scenario.sites.push_back({.name = "elsewhere"});
    const LinkSpec link{.up_mbit = 0.1, .down_mbit = 0.1, .delay_ms = *outsider_rtt_ms / 2 - rtt_ms / 4};
    scenario.add_hosts(1, {.group = "outsider", .site = 1, .link = link});
  }
  Simulation fleet(scenario);
  EXPECT_TRUE(fleet.prime());
  fleet.run_for(8s);
  const auto bytes = [&] { return static_cast<double>(fleet.network().access(1).down.traffic.bytes); };
  const double before = bytes();
  fleet.run_for(10s);
  return (bytes() - before) * 8e-6 / 10;
}

TEST(SiteLabel, DoesNotLiftACapForADistantMachine) {
  for (const double rtt_ms : {60.0, 100.0, 200.0, 600.0}) EXPECT_NEAR(mbit_from_namesake(rtt_ms, {}), 2, 0.1) << rtt_ms;
  // Here part of the cap is granted to the outsider, which is too slow to use it.
  EXPECT_THAT(mbit_from_namesake(200, 900), testing::AllOf(testing::Gt(1.5), testing::Lt(2.1)));
  EXPECT_THAT(mbit_from_namesake(100, 600), testing::AllOf(testing::Gt(1.5), testing::Lt(2.1)));
}

TEST(SiteLabel, LiftsItOnASlowLocalNetwork) { EXPECT_GT(mbit_from_namesake(40, {}), 15); }

}  // namespace
}  // namespace kestrel::sim
