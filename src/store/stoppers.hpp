// A stopper is a link that leads nowhere, and has the name of one of a database's companions. SQLite can then begin no
// log there, and gives its program an error. The gate places them where a program has one file open, by a path that has
// come to mean another.
#pragma once

#include "disk/file_system.hpp"

namespace kestrel::store {

bool is_stopper(disk::FileSystem& disk, const std::string& path);

// No program may have the database open for writing. Fails where a log is in the way, or there are no links.
Status place_stoppers(disk::FileSystem& disk, const std::string& database);
// Durably.
Status remove_stoppers(disk::FileSystem& disk, const std::string& database);

// For a database beneath OUT/NAME, which is `top`. Removes its stoppers, unless a program can still write a file that
// had its path. Returns whether it is now free of them.
Result<bool> lift_stoppers(disk::FileSystem& disk, const std::string& top, const std::string& database);

}  // namespace kestrel::store
