// Known issues of speed on changing and lossy links.
#include "tests/sim/changing_links.hpp"
#include "tests/sim/open_issues.hpp"

#ifdef NDEBUG  // too dear with sanitizers
namespace kestrel::sim {
namespace {

// Nearly all of the links that fall short have a policer, lose half, or have neighbours that are ten times thinner.
TEST(Rates, DoNotYetRecoverFromEveryRandomChange) {
  double least = 1;
  for (const std::uint64_t seed : {170, 127, 241, 27, 341, 86, 460, 465, 592, 1006})
    if (least >= 0.75) least = ChangingLink(seed).recovery();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(least, 0.75), "least");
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

TEST(Rates, DoNotYetKeepWithinAThinPolicerWithJitter) {
  expect_not_yet_at_least(0.75, [](std::uint64_t seed) {
    Scenario scenario = flat_fleet(3, 4, 500, 3.5, 0);
    scenario.seed = seed;
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = 5;
    for (HostSpec& host : std::span(scenario.hosts).last(4))
      host.link = {.up_mbit = 0.7, .down_mbit = 0.7, .delay_ms = 5, .jitter_ms = 5, .queue_ms = 20, .policer = true};
    Simulation fleet(scenario);
    EXPECT_TRUE(fleet.prime() && fleet.finish());
    const Traffic& traffic = fleet.network().access(3).down.traffic;
    return static_cast<double>(traffic.bytes) / static_cast<double>(traffic.bytes + traffic.dropped_bytes);
  });
}

}  // namespace
}  // namespace kestrel::sim
#endif
