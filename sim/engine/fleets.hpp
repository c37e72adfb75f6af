// The plain fleet that tests and the matrix vary.
#pragma once

#include "sim/engine/scenario.hpp"

namespace kestrel::sim {

// Sources first, then peers, all with a 100 ms round trip.
inline Scenario flat_fleet(std::uint32_t sources, std::uint32_t peers, double mbit, double mb,
                           double loss_percent = 30) {
  Scenario scenario{.bundle = {.bytes = static_cast<std::uint64_t>(mb * 1e6)}};
  const LinkSpec link{.up_mbit = mbit, .down_mbit = mbit, .delay_ms = 25, .loss_percent = loss_percent};
  scenario.add_hosts(sources, {.group = "source", .role = Role::source, .link = link});
  scenario.add_hosts(peers, {.group = "peer", .link = link});
  return scenario;
}

}  // namespace kestrel::sim
