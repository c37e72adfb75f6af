// Files that other programs are using, which must be neither deleted nor parted from the files that go with them.
#pragma once

#include "disk/file_system.hpp"

namespace kestrel::store {

// What SQLite adds to a database's name for its logs and their index. Such companions are of use only beside it.
constexpr std::array<std::string_view, 3> kCompanionSuffixes{"-wal", "-journal", "-shm"};

// The path that `path` would be a companion of, or else `path` itself.
std::string_view principal_of(std::string_view path);

// Whether a program is known to have this file open for writing, or any file beneath this folder.
bool has_writer(disk::FileSystem& disk, const std::string& path);
// The same, for the files that go with it too.
bool in_use(disk::FileSystem& disk, const std::string& path);

}  // namespace kestrel::store
