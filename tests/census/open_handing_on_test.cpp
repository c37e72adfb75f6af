// A known issue: each peer that has had a card for safe keeping sends it to every watcher.
#include <gtest/gtest-spi.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

std::uint64_t bytes_of_a_count(bool after_restarts) {
  constexpr std::uint32_t kPeers = 150;
  Fleet fleet({.peers = kPeers, .sites = 1, .dials = 6, .loss = 0.1, .rtt_max = 300ms});
  fleet.publisher = 0;
  Holding maps{.bundle = "maps", .number = 1, .total_bytes = 1000};
  fleet.holdings = [&](std::uint32_t, Time) { return std::vector{maps}; };
  for (std::uint32_t i = 1; after_restarts && i < kPeers; ++i) fleet.restart(i);
  fleet.run_for(1min);
  maps.verified = true;
  fleet.run_for(2min);
  const std::uint64_t before = fleet[0].bytes_received;
  const Time until = fleet.now() + 10min;
  do {
    fleet[0].census.watch(fleet.now());
    fleet.run_for(1s);
  } while (!fleet[0].census.view(fleet.now()).settled && fleet.now() < until);
  EXPECT_EQ(fleet[0].census.view(fleet.now()).rows.size(), kPeers);
  return fleet[0].bytes_received - before;
}

TEST(HandedOnCards, DoNotYetCostACountOnlyACopyOrTwoEach) {
  const std::uint64_t plain = bytes_of_a_count(false), after_restarts = bytes_of_a_count(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(after_restarts, 3 * plain), "after_restarts");
}

}  // namespace
}  // namespace kestrel::census::testing
