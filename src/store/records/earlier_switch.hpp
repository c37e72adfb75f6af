// Tells which of two trees is a version's, after a release that moved trees was stopped in a switch. Inode numbers
// cannot, since some file systems make them up at each mount.
#pragma once

#include "store/records/ledger.hpp"

namespace kestrel::records {

// Added to the staged name: what had the name OUT/NAME, where names could not be exchanged.
constexpr const char* kLeaving = ".leaving";

// For a ledger of such a release that foretells a switch: whether OUT/NAME has that version. Changes nothing.
Result<bool> earlier_switch_was_made(disk::FileSystem& disk, const std::string& state, const Ledger& ledger);
// How many files of a tree were written for this version.
std::size_t count_stamped(disk::FileSystem& disk, const std::string& top, const Ledger& ledger);

}  // namespace kestrel::records
