// Remembers the versions that OUT/NAME has had, so that a withdrawn one is known again when it comes back from a
// backup. See docs/formats/state.md.
#pragma once

#include "store/ledger.hpp"
#include "store/likeness.hpp"

namespace kestrel::store {

// Moves a version's ledger and index out of paths::versions, and forgets the oldest others.
Status move_to_past(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head);
// Newest first.
std::vector<Ledger> list_past(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name);

// The record of a withdrawn version of `target`'s bundle of which the tree at `top` is a copy. `known` are the ledgers
// under paths::versions. A `former` place is one that this machine installed at, outside its present output folder.
// Nothing there can prevent a go, so a part of a copy counts.
std::optional<Ledger> find_withdrawn_copy(disk::FileSystem& disk, const std::string& state, const std::string& top,
                                          const Ledger& target, std::vector<const Ledger*> known, bool former = false);

// For a tree under a withdrawn bundle's name in which that has found no copy. Fails if it may yet be one, of a version
// that this machine does not remember, or may hold some files of one that it does.
Status check_is_users_own(disk::FileSystem& disk, const std::string& state, const std::string& top,
                          const Ledger& withdrawal, std::span<const Ledger* const> known, Look look);

}  // namespace kestrel::store
