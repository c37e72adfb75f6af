// Files that other programs are using, which must be neither deleted nor parted from the files that go with them.
#pragma once

#include <functional>

#include "core/disk/file_system.hpp"

namespace kestrel::disk {

// What SQLite adds to a database's name for its logs and their index. Such companions are of use only beside it.
constexpr std::array<std::string_view, 3> kCompanionSuffixes{"-wal", "-journal", "-shm"};

// The path that `path` would be a companion of, or else `path` itself.
std::string_view principal_of(std::string_view path);

using FileTest = std::function<bool(const std::string& path, const Stat&)>;
// Whether the file at `path`, or any beneath it, passes.
bool any_file(FileSystem& disk, const std::string& path, const FileTest& test);

bool is_empty_file(FileSystem& disk, const std::string& path);

// Whether a program is known to have this file open for writing, or any file beneath this folder.
bool has_writer(FileSystem& disk, const std::string& path);
// The same, for what an open for reading has given.
bool has_writer(const Result<std::unique_ptr<File>>& file);
// The same, for the files that go with it too.
bool in_use(FileSystem& disk, const std::string& path);
// Whether a lease shows that a program has this file open, if only for reading.
bool has_handle(FileSystem& disk, const std::string& path);

// Whether nothing proves that this file has no writer, as on a share, or for another user's file.
bool hides_writers(FileSystem& disk, const std::string& path);
// Whether the machine has been started since the first call with this `memo`, which records that. No program then has
// a file open that it had open before.
bool has_outlasted_programs(FileSystem& disk, const std::string& memo);

}  // namespace kestrel::disk
