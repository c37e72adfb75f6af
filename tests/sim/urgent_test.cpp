// An urgent bundle beside a large one that is under way. All times are virtual.
#include "sim/engine/urgency.hpp"
#include "tests/sim/channel.hpp"

namespace kestrel::sim {
namespace {

// Its time beside the scenario's bundle over its time alone: the median of five seeds. A gateway that shares its own
// cast's channel sometimes loses its rate for seconds. See journal/design/swarm/urgent-bundles.md.
double slowdown(Scenario scenario, UrgentJob job) {
  std::vector<double> ratios;
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    job.alone = false;
    const double beside = seconds_for(job, scenario);
    job.alone = true;
    const double alone = seconds_for(job, scenario);
    EXPECT_LT(std::max(beside, alone), scenario.deadline_s) << "seed " << scenario.seed;
    ratios.push_back(beside / alone);
  }
  std::ranges::sort(ratios);
  return ratios[ratios.size() / 2];
}

TEST(Urgent, TakesTheChannelFromAnotherBundlesCast) {
  EXPECT_LT(slowdown(one_channel(5, 12), {.bytes = 3'000'000, .after = 1500ms}), 1.25);
}

TEST(Urgent, WithoutAPriorityItWouldShareTheChannel) {
  EXPECT_GT(slowdown(one_channel(3, 12), {.bytes = 3'000'000, .after = 1500ms, .priority = 0}), 1.25);
}

TEST(Urgent, ABundleThatWaitsForItIsNotSaidToHaveNoSource) {
  for (const Multicast multicast : {Multicast::site, Multicast::none}) {
    Scenario scenario = one_channel(5, 8);
    scenario.multicast = multicast;
    for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
      int alarms = 0;
      const auto count_alarms = [&](Simulation& fleet) {
        for (const Host& host : fleet.hosts())
          alarms += std::ranges::count(host.status().bundles, census::Phase::no_holder, &node::BundleStatus::phase);
      };
      EXPECT_GT(seconds_for({.bytes = 12'000'000, .after = 1s}, scenario, count_alarms), 6) << "too short a wait";
      EXPECT_EQ(alarms, 0) << "seed " << scenario.seed;
    }
  }
}

// The laptops are alike, so that it does not matter which of them is elected.
TEST(Urgent, GoesFirstThroughAGatewayAndItsCast) {
  const Result<Scenario> team = parse_scenario(R"(
    multicast = "site"
    bundle = {mb = 20}
    site = [{name = "team", up_mbit = 4, down_mbit = 20, delay_ms = 297, loss_percent = 25, medium_mbit = 30}]
    group = [
      {name = "origin", role = "source", site = "hq", up_mbit = 200, down_mbit = 200, delay_ms = 1},
      {name = "laptop", count = 5, site = "team", up_mbit = 100, down_mbit = 100, delay_ms = 2, loss_percent = 30},
    ])");
  EXPECT_LT(slowdown(team.value(), {.bytes = 4'000'000, .after = 7s}), 1.25);
}

}  // namespace
}  // namespace kestrel::sim
