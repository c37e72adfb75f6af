// Known issues of large sites whose LAN passes no multicast.
#include <gtest/gtest-spi.h>

#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

Scenario camp(Scenario sources, std::uint32_t laptops, const LinkSpec& site, const LinkSpec& laptop) {
  sources.sites.push_back({.name = "camp", .family = "camp", .link = site});
  sources.add_hosts(laptops, {.group = "laptop", .site = 1, .link = laptop});
  return sources;
}

// Seeds give about ten copies, and under two with a cast.
TEST(CrowdWithNoCast, DoesNotYetTakeFewCopiesThroughAWideLink) {
  const LinkSpec laptop{.up_mbit = 2, .down_mbit = 2, .delay_ms = 1};
  const double copies = run_to_end(camp(flat_fleet(3, 0, 10, 1.5, 0), 30, {}, laptop))["site_copies_max"];
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(copies, 3), "copies");
}

// This is the camp of seed 2039 of bench/uneven, made smaller. Seeds drop over 70%, and under 3% on a switch.
TEST(CrowdWithNoCast, DoesNotYetKeepWithinAChannelWithShortQueues) {
  const LinkSpec radio{.up_mbit = 3, .down_mbit = 3, .delay_ms = 150, .queue_ms = 15, .medium_mbit = 6};
  const LinkSpec laptop{
      .up_mbit = 23, .down_mbit = 23, .delay_ms = 1.5, .jitter_ms = 3, .loss_percent = 20, .queue_ms = 25};
  Simulation fleet(camp(flat_fleet(1, 0, 190, 2, 0), 40, radio, laptop));
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(8s);
  const double dropped_percent = summarise(fleet)["dropped_percent"];
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(dropped_percent, 30), "dropped_percent");
}

}  // namespace
}  // namespace kestrel::sim
