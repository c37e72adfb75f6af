// Known issues: speed under loss.
#include "tests/sim/open_issues.hpp"

#ifdef NDEBUG  // too dear with sanitizers
namespace kestrel::sim {
namespace {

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
