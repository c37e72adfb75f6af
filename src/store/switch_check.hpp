// Tells, after a crash, whether a switch that the ledger foretold has happened. It goes by what the two trees hold,
// since some file systems make up their inode numbers afresh at each mount.
#pragma once

#include "store/ledger.hpp"

namespace kestrel::store {

// If both names exist, the switch is still to come only if the staged one has exactly this version. Either answer is
// then safe: a tree that is taken to be staged has nobody's work in it, and the other is examined before it goes.
Result<bool> has_switched(disk::FileSystem& disk, const std::string& state, const Ledger& ledger);

}  // namespace kestrel::store
