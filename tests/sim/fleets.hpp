// Fleets for tests of the protocol.
#pragma once

#include <gmock/gmock.h>

#include "sim/engine/fleets.hpp"
#include "sim/engine/summary.hpp"
#include "sim/faults/trial.hpp"

namespace kestrel::sim {

// Runs a scenario to its end, and gives its figures.
inline Json run_to_end(const Scenario& scenario, unsigned threads = 1) {
  Simulation fleet(scenario, threads);
  EXPECT_TRUE(fleet.prime() && fleet.finish());
  Json result = summarise(fleet);
  result["hosts"] = describe_hosts(fleet);
  return result;
}

inline void expect_settles(Trial& trial, Duration limit = 5min) {
  trial.settle(limit);
  EXPECT_THAT(trial.history.violations(), testing::IsEmpty());
}

}  // namespace kestrel::sim
