// The fifth promise, where losses come in runs and a lone laptop has only its three sources.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

double median_seconds(double mbit, double delay_ms, double loss_percent, double run, std::size_t seeds = 7) {
  std::vector<double> seconds(seeds);
  for (std::size_t i = 0; i < seconds.size(); ++i) {
    Scenario scenario = flat_fleet(3, 1, mbit, 5 * mbit, loss_percent);
    scenario.seed = 1000 + i;
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = delay_ms, host.link.burst = run;
    seconds.at(i) = run_to_end(scenario)["p50_s"];
  }
  std::ranges::sort(seconds);
  return seconds[seconds.size() / 2];
}

class RunsOfLoss : public testing::TestWithParam<int> {};
TEST_P(RunsOfLoss, CostAtMostHalfAsMuchAgain) {
  for (const auto& [mbit, delay_ms] : {std::pair(4.0, 12.5), std::pair(12.0, 25.0)}) {
    EXPECT_LE(median_seconds(mbit, delay_ms, 30, GetParam()), 1.5 * median_seconds(mbit, delay_ms, 0, 1)) << mbit;
  }
}
INSTANTIATE_TEST_SUITE_P(MeanLength, RunsOfLoss, testing::Values(4, 8, 16));

// These are too short to be told from chance, and a thin flow has few reports to spare.
TEST(ShortRunsOfLoss, CostAtMostHalfAsMuchAgainOnAThinLink) {
  EXPECT_LE(median_seconds(2, 25, 30, 2, 31), 1.5 * median_seconds(2, 25, 0, 1));
}

}  // namespace
}  // namespace kestrel::sim
