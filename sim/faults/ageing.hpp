// What an aged seed adds to the mixed seed of the same number: a past, slow disks, round trips that change, and a bound
// on memory. It has dice of its own.
#pragma once

#include "sim/faults/operators.hpp"

namespace kestrel::sim {

// Before the trial is made.
void add_slow_disks(Scenario& scenario, Dice& dice);
// Before it begins.
void slow_down_syncs(Trial& trial, Dice& dice);
// Once it has begun. The past has many small bundles, with patches, withdrawals, settings and revoked ids.
void live_through_a_past(Trial& trial, Operators& operators, Dice& dice);
void plan_changing_round_trips(Simulation& fleet, Duration storm, Dice& dice);
// From now on, no peer's buffers may outgrow the fleet's bundles.
void keep_bounding_memory(Trial& trial, const Operators& operators);
// Once the fleet has long been finished, they must be empty.
void check_memory_at_rest(Trial& trial, std::uint32_t host);

}  // namespace kestrel::sim
