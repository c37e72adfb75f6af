// Known issues: what a peer has learnt of a link outlives the link.
#include "tests/sim/open_issues.hpp"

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

TEST(Rates, DoNotYetRecoverOnceTheRouteIsLonger) {
  expect_not_yet_at_least(0.8, [](std::uint64_t seed) {
    Simulation fleet(lone_laptop(seed, 10, 6, 30));
    EXPECT_TRUE(fleet.prime());
    fleet.run_for(10s);
    set_delay(fleet, 31);
    fleet.run_for(40s);
    return link_use(fleet);
  });
}

TEST(Rates, DoNotYetFillASatelliteLinkThatTookOverFromAShortOne) {
  expect_not_yet_at_least(0.8, [](std::uint64_t seed) {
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
TEST(Rates, DoNotYetRecoverFromEverySleepOnASatelliteLink) {
  expect_not_yet_at_least(0.8, [](std::uint64_t seed) {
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

TEST(Rates, DoNotYetRecoverFromAFewShortOutages) {
  expect_not_yet_at_least(0.8, [](std::uint64_t seed) {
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

TEST(Rates, DoNotYetKeepTheFifthPromiseBesideACastWithLongRunsOfLoss) {
  const auto seconds = [](std::uint64_t seed, double loss_percent) {
    Scenario scenario =
        camp_behind_a_link(seed, {.sources = 3, .laptops = 12, .link_mbit = 30, .air_mbit = 60, .mb = 60});
    for (HostSpec& host : std::span(scenario.hosts).last(12))
      host.link.loss_percent = loss_percent, host.link.burst = 200;
    return last_s(scenario);
  };
  expect_not_yet_at_least(1 / 1.5, [&](std::uint64_t seed) { return seconds(seed, 0) / seconds(seed, 30); });
}

}  // namespace
}  // namespace kestrel::sim
#endif
