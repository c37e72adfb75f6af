// A run's figures. sim/README.md explains each key.
#pragma once

#include <nlohmann/json.hpp>

#include "sim/engine/simulation.hpp"

namespace kestrel::sim {

using Json = nlohmann::ordered_json;

// Hosts of one group in one family of sites.
struct HostClass {
  std::string name;
  std::vector<std::uint32_t> hosts;
};
std::vector<HostClass> classes_of(const Scenario& scenario);

// All of these depend on the scenario alone, never on the machine or the number of threads.
Json summarise(Simulation& fleet);
Json describe_hosts(Simulation& fleet);
Json describe_sites(Simulation& fleet);

}  // namespace kestrel::sim
