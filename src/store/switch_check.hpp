// Tells, after a crash, whether a switch that the ledger foretold has happened. It goes by what the two trees hold,
// since some file systems make up their inode numbers afresh at each mount.
#pragma once

#include "store/ledger.hpp"

namespace kestrel::store {

// Each answer is safe to act on, whatever really happened.
enum class Switch : std::uint8_t {
  to_come,  // the tree under the staged name, if there is one, has nobody's work in it, and so may be written
  made,     // OUT/NAME has been seen to hold this version
  blurred,  // both trees have been changed. OUT/NAME is to be checked and repaired, and the other is pruned
};

Result<Switch> check_switch(disk::FileSystem& disk, const std::string& state, const Ledger& ledger);

// Whether the staged tree may have been OUT/NAME for a moment, and a program may have written there or still can.
Result<bool> may_hold_work(disk::FileSystem& disk, const std::string& state, const Ledger& ledger);

}  // namespace kestrel::store
