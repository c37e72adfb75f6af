// Times a small urgent bundle that is published while a scenario's own is under way.
#pragma once

#include <functional>

#include "sim/engine/simulation.hpp"

namespace kestrel::sim {

struct UrgentJob {
  std::uint64_t bytes = 0;
  Duration after{};  // the scenario's start
  std::uint32_t priority = 1;
  bool alone = false;  // the scenario's own bundle is made tiny
};

// Until every host has it. Infinite if the scenario's deadline comes first. `watch` sees the fleet every 20 ms.
double seconds_for(const UrgentJob& job, Scenario scenario, const std::function<void(Simulation&)>& watch = {});

}  // namespace kestrel::sim
