// Links that carry more packets in a beat than one poll sends. All times are virtual.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

TEST(FastLink, OneParentFillsAGigabitAtThirtyPercentLoss) {
  Scenario scenario = flat_fleet(1, 1, 1000, 600);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 10;
  EXPECT_LT(run_to_end(scenario)["last_over_bound"], 1.5);
}

}  // namespace
}  // namespace kestrel::sim
