// What a peer has learnt of a link must not outlive the link.
#include <gtest/gtest-spi.h>

#include "tests/sim/changing_links.hpp"

#include <gtest/gtest.h>

#ifdef NDEBUG  // too dear with sanitizers
namespace kestrel::sim {
namespace {

constexpr std::uint32_t kLoneLaptop = 1;

// The round trip is four times the delay.
Scenario lone_laptop(std::uint64_t seed, double mbit, double delay_ms, double loss_percent) {
  Scenario scenario = flat_fleet(1, 1, mbit, 20 * mbit, loss_percent);
  scenario.seed = seed;
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = delay_ms;
  return scenario;
}

void set_delay(Simulation& fleet, double delay_ms) {
  fleet.apply({.action = Action::set, .hosts = {0, kLoneLaptop}, .to = {{&LinkSpec::delay_ms, delay_ms}}});
}

// The share of what its link could bring that the laptop gets in the next 40 s.
double link_use(Simulation& fleet) {
  constexpr double kSeconds = 40;
  const Host& laptop = fleet.host(kLoneLaptop);
  const double before = laptop.share();
  fleet.run_for(from_seconds(kSeconds));
  const double mbit = (laptop.share() - before) * static_cast<double>(fleet.scenario().bundle.bytes) * 8e-6;
  return mbit / kSeconds / laptop.spec().link.down_mbit / laptop.spec().link.survival();
}

void expect_link_use(const std::function<double(std::uint64_t seed)>& figure) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) EXPECT_GE(figure(seed), 0.8) << "seed " << seed;
}

TEST(Rates, RecoverOnceTheRouteIsLonger) {
  expect_link_use([](std::uint64_t seed) {
    Simulation fleet(lone_laptop(seed, 10, 6, 30));
    EXPECT_TRUE(fleet.prime());
    fleet.run_for(10s);
    set_delay(fleet, 31);
    fleet.run_for(40s);
    return link_use(fleet);
  });
}

TEST(Rates, FillASatelliteLinkThatTookOverFromAShortOne) {
  expect_link_use([](std::uint64_t seed) {
    Simulation fleet(lone_laptop(seed, 10, 6, 30));
    EXPECT_TRUE(fleet.prime() && fleet.finish());
    fleet.run_for(5s);
    set_delay(fleet, 146);
    fleet.run_for(5s);
    fleet.publish();
    fleet.run_for(30s);
    return link_use(fleet);
  });
}

// The stamps of packets wrap after 16.4 s, so the harm depends on the length of the sleep.
TEST(Rates, RecoverFromEverySleepOnASatelliteLink) {
  expect_link_use([](std::uint64_t seed) {
    Simulation fleet(lone_laptop(seed, 10, 141, 30));
    EXPECT_TRUE(fleet.prime());
    for (const double sleep_s : {16.0 + static_cast<double>(seed % 8), 24.0}) {
      fleet.run_for(10s);
      fleet.apply({.action = Action::pause, .for_s = sleep_s, .hosts = {kLoneLaptop}});
      fleet.run_for(from_seconds(sleep_s));
    }
    fleet.run_for(15s);
    return link_use(fleet);
  });
}

TEST(Rates, RecoverFromAFewShortOutages) {
  expect_link_use([](std::uint64_t seed) {
    Simulation fleet(lone_laptop(seed, 100, 6, 0));
    EXPECT_TRUE(fleet.prime());
    for (int outage = 0; outage < 5; ++outage) {
      fleet.run_for(3s);
      fleet.apply({.action = Action::cut, .for_s = 4, .hosts = {kLoneLaptop}});
      fleet.run_for(4s);
    }
    fleet.run_for(20s);
    return link_use(fleet);
  });
}

// It bars all of the laptop's datagrams for 10 s, once over 2,000 come in a second. Returns how often it did.
int stay_behind_a_flood_guard(Simulation& fleet, double until_s) {
  const Traffic& traffic = fleet.network().access(kLoneLaptop).down.traffic;
  int bars = 0;
  while (fleet.seconds(fleet.now()) < until_s) {
    const std::uint64_t before = traffic.packets;
    fleet.run_for(1s);
    if (traffic.packets - before <= 2000) continue;
    ++bars;
    fleet.apply({.action = Action::cut, .for_s = 10, .hosts = {kLoneLaptop}});
    fleet.run_for(10s);
  }
  return bars;
}

TEST(Rates, KeepUnderAFloodGuard) {
  Simulation fleet(lone_laptop(1, 60, 6, 0));
  ASSERT_TRUE(fleet.prime());
  EXPECT_LE(stay_behind_a_flood_guard(fleet, 400), 6);
  EXPECT_GE(fleet.host(kLoneLaptop).share(), 0.4);
}

// A known issue.
TEST(Rates, DoNotYetRecoverSoonAfterAFloodGuardHasGone) {
  Simulation fleet(lone_laptop(1, 60, 6, 0));
  ASSERT_TRUE(fleet.prime());
  ASSERT_GE(stay_behind_a_flood_guard(fleet, 250), 3);
  fleet.run_for(30s);
  const double use = link_use(fleet);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(use, 0.8), "use");
}

// Jitter hides which end of a batch is dropped. The bound is 40 s.
TEST(Rates, ComeDownFromAFloodOfAThinPolicedLink) {
  Scenario scenario = flat_fleet(3, 4, 500, 3.5, 0);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 5;
  for (HostSpec& host : std::span(scenario.hosts).last(4))
    host.link = {.up_mbit = 0.7, .down_mbit = 0.7, .delay_ms = 5, .jitter_ms = 5, .queue_ms = 20, .policer = true};
  scenario.deadline_s = 200;
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    Simulation fleet(scenario);
    EXPECT_TRUE(fleet.prime() && fleet.finish()) << "seed " << scenario.seed;
  }
}

// About one link in a hundred still falls short.
TEST(Rates, AreThreeQuartersOfAFreshPeersSoonAfterRandomChanges) {
  std::vector<std::string> slow;
  for (std::uint64_t seed = 1001; seed <= 1060; ++seed) {
    const ChangingLink link(seed);
    if (const double share = link.recovery(); !(share >= 0.75))
      slow.push_back(fmt::format("{:.2f} with seed {}: {}", share, seed, link.story()));
  }
  EXPECT_LE(slow.size(), 3) << testing::PrintToString(slow);
}

}  // namespace
}  // namespace kestrel::sim
#endif
