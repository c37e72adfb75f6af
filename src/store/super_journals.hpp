// A commit to several SQLite databases writes the full path of one more file, its super-journal, at the end of each
// database's journal. SQLite undoes a commit that was cut short only if it finds that file there. So a move would make
// the finished half of such a commit permanent.
#pragma once

#include "disk/file_system.hpp"

namespace kestrel::store {

// If the database at or beneath `top` has a journal that is waiting to be undone in that way, this makes it an ordinary
// one, which SQLite undoes wherever it lies. No program may be writing the database. Fails with `busy` if a person must
// have the commit undone first.
Status free_from_super_journal(disk::FileSystem& disk, const std::string& top, const std::string& database);

}  // namespace kestrel::store
