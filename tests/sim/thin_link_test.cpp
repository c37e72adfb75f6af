// What a peer spends on meeting others must shrink with its link.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/engine/fleets.hpp"
#include "sim/engine/simulation.hpp"
#include "sim/engine/summary.hpp"

namespace kestrel::sim {
namespace {

// The mean of the peers, five seconds after they start.
std::pair<double, double> contacts_and_control_bytes(double mbit) {
  constexpr std::uint32_t kSources = 2, kPeers = 30;
  Scenario scenario = flat_fleet(kSources, kPeers, 10, 100);
  for (HostSpec& host : std::span(scenario.hosts).last(kPeers))
    host.link = {.up_mbit = mbit, .down_mbit = mbit, .delay_ms = 250, .loss_percent = 30};
  Simulation fleet(scenario, 1);
  EXPECT_TRUE(fleet.prime());
  fleet.run_for(5s);
  double contacts = 0, bytes = 0;
  for (std::uint32_t host = kSources; host < kSources + kPeers; ++host) {
    contacts += fleet.host(host).status().neighbours;
    bytes += static_cast<double>(fleet.host(host).tally().control_bytes_sent);
  }
  return {contacts / kPeers, bytes / kPeers};
}

TEST(ThinLinks, HaveFewNeighboursAndAreNotFilledByDials) {
  const auto [contacts, bytes] = contacts_and_control_bytes(0.064);
  EXPECT_GT(contacts, 2);
  EXPECT_LT(contacts, 8);
  EXPECT_LT(bytes, 5 * 8000 * 0.8);
  EXPECT_GT(contacts_and_control_bytes(4).first, 20);
}

TEST(ThinLinks, OfAMegabitDoNotMeetTheWholeFleet) { EXPECT_LT(contacts_and_control_bytes(1).first, 22); }

// A known issue. Seeds drop about 40%, and about 3% with uplinks of 4 Mbit/s.
TEST(ThinLinks, ThatServeOthersAreStillFloodedAtFirst) {
  Scenario scenario = flat_fleet(1, 0, 50, 4, 0);
  scenario.sites.push_back({.name = "valley", .labelled = false});
  const LinkSpec thin{.up_mbit = 0.1, .down_mbit = 4, .delay_ms = 25, .loss_percent = 10};
  scenario.add_hosts(30, {.group = "peer", .site = 1, .link = thin});
  Simulation fleet(scenario, 1);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(4s);
  const double dropped_percent = summarise(fleet)["dropped_percent"];
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(dropped_percent, 15), "dropped_percent");
}

}  // namespace
}  // namespace kestrel::sim
