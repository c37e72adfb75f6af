// Brings a version's records up to the trees that the drive has of it. The state folder may have been lost or set back,
// or the drive may have been filled on another machine. The ledger is still to be saved afterwards.
#pragma once

#include "store/shared/other_versions.hpp"
#include "store/shared/staging_mark.hpp"

namespace kestrel::store {

// Gives the state folder the index that lies beside a tree, unless it has that. Does what the disks allow.
void take_index(const Context& context, SavedVersion& version, const Description& description);
// OUT/NAME leads to this home, which therefore has the version installed. Its files have yet to be checked.
void take_installed_tree(const Context& context, SavedVersion& version, const Home& home);
// Counts the segments that its staged tree has beyond its ledger. Returns whether there are any.
bool take_staged_tree(const Context& context, const OtherVersions& others, SavedVersion& version);

}  // namespace kestrel::store
