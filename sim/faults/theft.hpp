// A laptop or a publisher's key is stolen, and the operator acts while the fleet is split, restarted and restored.
#pragma once

#include "sim/faults/seed.hpp"

namespace kestrel::sim {

// Runs the situation "revocation" or "stolen_key", and returns false if the options name neither.
bool run_theft(std::uint64_t seed, const SeedOptions& options, SeedOutcome& outcome);

}  // namespace kestrel::sim
