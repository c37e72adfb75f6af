// When a cast starts, who sends it, and where there is none. All times are virtual.
#include "tests/sim/channel.hpp"

namespace kestrel::sim {
namespace {

using cast::Obstacle;
using cast::Part;

std::optional<node::BundleStatus> bundle_of(Simulation& fleet, std::uint32_t host) {
  const auto bundles = fleet.host(host).status().bundles;
  return bundles.empty() ? std::nullopt : std::optional(bundles.front());
}

std::uint32_t count_with(Simulation& fleet, Part part) {
  return std::ranges::count_if(fleet.hosts(), [&](const Host& host) {
    const auto bundle = host.running() ? bundle_of(fleet, host.index()) : std::nullopt;
    return bundle && bundle->cast == part;
  });
}

Obstacle obstacle_of(Simulation& fleet, std::uint32_t host) {
  return fleet.host(host).status().bundles.at(0).cast_obstacle;
}

TEST(CastStart, TakesUnderThreeSecondsHoweverLaptopsArrive) {
  for (std::uint64_t seed = 1; seed <= 9; ++seed) {
    Scenario scenario = one_channel(5, 30);
    scenario.seed = seed;
    const double gap_s = std::array{0.0, 0.1, 1.0}.at(seed % 3);
    for (std::uint32_t host = 1; host <= 5; ++host) scenario.hosts[host].start_s = gap_s * (host - 1);
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(from_seconds(4 * gap_s + 3));
    EXPECT_EQ(count_with(fleet, Part::member), 5) << "seed " << seed;
  }
}

TEST(CastStart, QuietensACrowdWhoseHandshakesFillTheChannel) {
  Scenario scenario = one_channel(120, 20, 30, 3);
  scenario.sites[0].link.medium_mbit = 8;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  const auto control_bytes = [&] {
    double bytes = 0;
    for (const Host& host : fleet.hosts()) bytes += static_cast<double>(host.tally().control_bytes_sent);
    return bytes;
  };
  fleet.run_for(10s);
  EXPECT_EQ(count_with(fleet, Part::member), 120);
  EXPECT_EQ(count_with(fleet, Part::caster), 1);
  const double before = control_bytes();
  fleet.run_for(4s);
  EXPECT_LT(control_bytes() - before, 0.08 * 4e6);
}

TEST(CastStart, FindsASiteWhoseRoundTripsAreAllLong) {
  Scenario scenario = one_channel(6, 30, 20);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 20;
  scenario.sites.push_back({.name = "hq", .link = {.delay_ms = 60}});
  scenario.hosts[0].site = 1;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(10s);
  EXPECT_EQ(count_with(fleet, Part::member), 5);
}

TEST(CastStart, PassesToAHolderThatIsMuchFaster) {
  for (std::uint32_t slow = 0; slow < 2; ++slow) {
    Scenario scenario = one_channel(16, 30, 20, 2);
    scenario.hosts[slow].link.up_mbit = 4;
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(7s);
    EXPECT_EQ(fleet.host(1 - slow).status().bundles.at(0).cast, Part::caster) << slow;
    EXPECT_EQ(count_with(fleet, Part::caster), 1) << slow;
  }
}

// Unicast would be as fast as the second holder's cast, which must not be a reason to leave the first one's running.
TEST(CastStart, LeavesAVerySlowHolderOnceAFasterOneJoins) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Scenario scenario = one_channel(4, 6, 30, 2);
    scenario.seed = seed;
    scenario.hosts[0].up_cap_mbit = 0.06;
    scenario.hosts[1].up_cap_mbit = 3;
    scenario.events = {{.at_s = 0, .action = Action::kill, .for_s = 400, .hosts = {1}}};
    scenario.deadline_s = 600;
    EXPECT_LT(last_s(scenario), 400 + 75) << "seed " << seed;
  }
}

TEST(CastChoice, IsUnicastWhereEachMachineHasItsOwnLink) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Scenario scenario = one_channel(seed * 5, 10, 0);
    scenario.seed = seed;
    scenario.sites[0].link.medium_mbit = 0;
    for (HostSpec& host : scenario.hosts) host.link = {.up_mbit = 20, .down_mbit = 20, .delay_ms = 0.3};
    Simulation fleet(scenario);
    CastCounter counter;
    counter.watch(fleet);
    ASSERT_TRUE(fleet.prime() && fleet.finish());
    EXPECT_EQ(counter.sent[link::Kind::cast_data], 0) << "seed " << seed;
  }
}

TEST(CastChoice, CostsUnderATwentiethAndSaysWhyWhereMulticastFails) {
  const std::vector<std::pair<LinkSpec, Obstacle>> channels{{{.multicast_loss_percent = 100}, Obstacle::unheard},
                                                            {{.multicast_mbit = 1}, Obstacle::slower},
                                                            {{.multicast_to_unicast = true}, Obstacle::slower}};
  for (const auto& [kind, why] : channels) {
    Scenario scenario = one_channel(5, 8, 20);
    LinkSpec& channel = scenario.sites[0].link = kind;
    channel.medium_mbit = kChannelMbit;
    channel.queue_ms = 100;
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    const Obstacle expected = why;
    // A laptop to which the holder seems far away sees nothing amiss.
    const auto most_say = [&] {
      const auto says = [&](std::uint32_t host) { return obstacle_of(fleet, host) == expected; };
      return says(0) && std::ranges::count_if(scenario.hosts_with(Role::peer), says) >= 3;
    };
    fleet.run_for(1s);
    EXPECT_TRUE(fleet.run_until(fleet.zero() + 15s, most_say));
    std::array<double, 2> total_s{};
    for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
      for (const bool casts : {false, true}) scenario.casts = casts, total_s.at(casts ? 1 : 0) += last_s(scenario);
    }
    EXPECT_LT(total_s[1], 1.05 * total_s[0]);
  }
}

TEST(CastCaps, KeepALoneCappedLaptopOffTheCast) {
  Scenario scenario = one_channel(6, 30, 10);
  scenario.hosts[1].down_cap_mbit = 1;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(6s);
  EXPECT_EQ(count_with(fleet, Part::member), 5);
  EXPECT_EQ(obstacle_of(fleet, 1), Obstacle::capped);
  EXPECT_LT(fleet.host(1).tally().packets.received * rate::kPacketBytes, 1.1 * 6 * 1e6 / 8);
}

TEST(CastCaps, SlowTheCastWhereMostLaptopsHaveOne) {
  Scenario scenario = one_channel(8, 30, 10);
  for (const std::uint32_t host : scenario.hosts_with(Role::peer)) scenario.hosts[host].down_cap_mbit = 8;
  Simulation fleet(scenario);
  CastCounter counter;
  counter.watch(fleet);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(8s);
  EXPECT_EQ(count_with(fleet, Part::member), 8);
  EXPECT_LT(counter.sent[link::Kind::cast_data] * rate::kPacketBytes, 8 * 1e6);
}

}  // namespace
}  // namespace kestrel::sim
