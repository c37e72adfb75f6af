// Lets a peer reuse the content of an export that was given to it as a seed, though it is sealed.
#pragma once

#include "store/sticks/label.hpp"
#include "store/store.hpp"

namespace kestrel::sticks {

// Adds each seed that is a sealed export of this fleet's to `config.sealed_seeds`. `disk` must outlive the store.
void unseal_seeds(disk::FileSystem& disk, const FleetKeys& fleet, store::Config& config);

}  // namespace kestrel::sticks
