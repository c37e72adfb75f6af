// Large sites whose LAN passes no multicast.
#include <gtest/gtest-spi.h>

#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

Scenario camp(Scenario sources, std::uint32_t laptops, const LinkSpec& site, const LinkSpec& laptop) {
  sources.sites.push_back({.name = "camp", .family = "camp", .link = site});
  sources.add_hosts(laptops, {.group = "laptop", .site = 1, .link = laptop});
  return sources;
}

// Each laptop would take the loss for its radio's, and go on sending faster.
TEST(CrowdWithNoCast, FinishesOnAChannelWithShortQueues) {
  const LinkSpec radio{.up_mbit = 6, .down_mbit = 6, .delay_ms = 25, .queue_ms = 12, .medium_mbit = 14};
  const LinkSpec laptop{.up_mbit = 25, .down_mbit = 25, .delay_ms = 1.5, .loss_percent = 20, .queue_ms = 25};
  Scenario scenario = camp(flat_fleet(1, 0, 190, 1, 0), 30, radio, laptop);
  scenario.deadline_s = 45;
  EXPECT_LT(run_to_end(scenario)["last_over_bound"], 1.7);
}

TEST(CrowdWithNoCast, LetsOneLaptopWithABadRadioKeepUp) {
  const LinkSpec laptop{.up_mbit = 12, .down_mbit = 12, .delay_ms = 1.5};
  Scenario scenario = camp(flat_fleet(1, 0, 20, 6, 0), 14, {.up_mbit = 3, .down_mbit = 3, .delay_ms = 25}, laptop);
  scenario.hosts.back().link.loss_percent = 58;
  EXPECT_LT(run_to_end(scenario)["last_over_bound"], 1.8);
}

// Known issues follow. Seeds give about ten copies, and under two with a cast.
TEST(CrowdWithNoCast, DoesNotYetTakeFewCopiesThroughAWideLink) {
  const LinkSpec laptop{.up_mbit = 2, .down_mbit = 2, .delay_ms = 1};
  const double copies = run_to_end(camp(flat_fleet(3, 0, 10, 1.5, 0), 30, {}, laptop))["site_copies_max"];
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(copies, 3), "copies");
}

// This is the camp of seed 2039 of bench/uneven, made smaller. Seeds drop about half, and under 3% on a switch.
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
