// A correction that overtakes its version on the way through relays.
#include <gtest/gtest.h>

#include "tests/sim/channel.hpp"

#ifdef NDEBUG  // too dear with sanitizers
namespace kestrel::sim {
namespace {

// Three relays stand in a line between the source and three laptops. A version crosses them in about 7 s.
TEST(ChainsOfRelays, PassOnACorrectionThatFollowsAtOnce) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    constexpr std::uint32_t kRelays = 3;
    Scenario scenario = flat_fleet(1, 0, 8, 4, 0);
    scenario.seed = seed;
    scenario.bundle.files = 2;
    scenario.bundle.segment_groups = 1;
    scenario.bundle.compressible_percent = 50;
    scenario.hosts[0].link.delay_ms = 0.5;
    const LinkSpec link = scenario.hosts[0].link;
    scenario.add_hosts(kRelays, {.group = "box", .role = Role::relay, .link = link});
    scenario.add_hosts(3, {.group = "laptop", .link = link});
    Trial trial(scenario);
    Simulation& fleet = trial.fleet;
    fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) {
      const auto [near, far] = std::minmax(from, to);
      return near >= kRelays || far == near + 1;
    };
    trial.begin();
    for (std::uint32_t host = 1; host < fleet.hosts().size(); ++host)
      fleet.host(host).set_contacts({fleet.network().address(std::min(host - 1, kRelays))});
    Random random(seed);
    const auto arrives = [&] {
      const bundle::VersionId newest = trial.content.newest(RealContent::kName).head.id();
      return fleet.run_until(fleet.now() + 40s, [&] { return trial.checker(kRelays + 1).holds(newest); });
    };
    EXPECT_TRUE(arrives());
    for (int version = 0; version < 2; ++version) {
      FileTree tree = trial.content.newest(RealContent::kName).tree;
      change_tree(tree, scenario.bundle.bytes / 5, random);
      EXPECT_TRUE(trial.publish(0, RealContent::kName, std::move(tree)));
      fleet.run_for(1s);
    }
    EXPECT_TRUE(arrives()) << seed;
  }
}

}  // namespace
}  // namespace kestrel::sim
#endif
