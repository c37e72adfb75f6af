// Seeds in which the features meet each other and the faults: relays, casts and broadcasts, several bundles, patches,
// priorities, trials, rollbacks, --only, a second publisher, thefts, restores and tight disks.
#pragma once

#include "sim/faults/seed.hpp"

namespace kestrel::sim {

SeedOutcome run_mixed(std::uint64_t seed, bool aged, std::ostream* history);

}  // namespace kestrel::sim
