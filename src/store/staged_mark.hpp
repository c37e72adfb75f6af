// Tells a tree that was begun as a staged one from any other that has a staged name. Release 0.1.0 marked no switch, so
// a crash could leave an installed tree there, with nothing but its ledger to say so.
#pragma once

#include "store/context.hpp"
#include "store/ledger.hpp"

namespace kestrel::store {

// Whether the tree at `top` has surely never been installed, whatever has become of its records.
bool is_marked_staged(disk::FileSystem& disk, const std::string& top);

// Before a version's tree is staged. If a tree is there that has no mark, and no file with the ledger's stamp, it
// becomes one of the replaced trees, so it is examined and never written.
Status mark_staged(const Context& context, const Ledger& ledger);

}  // namespace kestrel::store
