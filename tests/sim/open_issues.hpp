// For the tests of known issues, which must show their bugs whatever the peer's exact timing.
#pragma once

#include <gtest/gtest-spi.h>

#include "tests/sim/channel.hpp"

namespace kestrel::sim {

// Expects that some seed gives less than the promise. Many do, so the search is short while the bug lasts.
inline void expect_not_yet_at_least(double promised, const std::function<double(std::uint64_t seed)>& figure) {
  constexpr std::uint64_t kSeeds = 32;
  double given = promised;
  for (std::uint64_t seed = 1; seed <= kSeeds && given >= promised; ++seed) given = figure(seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(given, promised), "promised");
}

struct LinkedCamp {
  std::uint32_t sources = 1, laptops = 6;
  double link_mbit = 10, air_mbit = 30, mb = 15;
};

// The sources come first. The laptops share a radio channel, and nothing is lost.
inline Scenario camp_behind_a_link(std::uint64_t seed, const LinkedCamp& camp) {
  Scenario scenario = flat_fleet(camp.sources, 0, 1000, camp.mb, 0);
  scenario.seed = seed;
  scenario.multicast = Multicast::site;
  const LinkSpec link{
      .up_mbit = camp.link_mbit, .down_mbit = camp.link_mbit, .delay_ms = 15, .medium_mbit = camp.air_mbit};
  scenario.sites.push_back({.name = "camp", .family = "camp", .link = link});
  scenario.add_hosts(camp.laptops,
                     {.group = "laptop", .site = 1, .link = {.up_mbit = 1000, .down_mbit = 1000, .delay_ms = 1}});
  return scenario;
}

// Of the hosts from `first` on.
inline double least_share(Simulation& fleet, std::uint32_t first) {
  double least = 1;
  for (const Host& host : fleet.hosts() | std::views::drop(first)) least = std::min(least, host.share());
  return least;
}

}  // namespace kestrel::sim
