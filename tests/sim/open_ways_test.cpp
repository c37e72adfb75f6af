// Known issues: a way to a holder is there, and the bundle does not come by it.
#include "tests/sim/open_issues.hpp"

#ifdef NDEBUG  // too dear with sanitizers
namespace kestrel::sim {
namespace {

// The courier is host 1. It keeps a link of its own to the source, from which the camp is cut off.
TEST(Ways, DoNotYetLeadFromAFinishedCourierToACampThatIsAtRest) {
  expect_not_yet_at_least(0.99, [](std::uint64_t seed) {
    constexpr std::uint32_t kCourier = 1;
    Scenario scenario = flat_fleet(1, 1, 10, 1, 0);
    scenario.seed = seed;
    scenario.sites[0].labelled = false;
    scenario.sites.push_back({.name = "camp"});
    scenario.add_hosts(3, {.group = "laptop", .site = 1, .link = {.up_mbit = 50, .down_mbit = 50, .delay_ms = 1}});
    scenario.hosts[kCourier].start_s = 60;
    Simulation fleet(scenario);
    EXPECT_TRUE(fleet.prime());
    fleet.run_for(30s);
    EXPECT_GT(least_share(fleet, kCourier + 1), 0.99);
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
    return least_share(fleet, kCourier + 1);
  });
}

}  // namespace
}  // namespace kestrel::sim
#endif
