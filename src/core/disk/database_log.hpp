// SQLite keeps changes in a log beside a database until it folds them in. Programs read both, so while that log has
// content, the database's own bytes are not what they see.
#pragma once

#include <optional>

#include "core/disk/file_system.hpp"

namespace kestrel::disk {

constexpr std::array<std::string_view, 2> kLogSuffixes{"-wal", "-journal"};

enum class Journal : std::uint8_t { none, rollback, write_ahead };
// Which log a file's header asks for. `none` if it does not begin as an SQLite database does.
Result<Journal> journal_of(FileSystem& disk, const std::string& path);
Result<Journal> journal_of(File& file);

// The name or path of the file that `name` would be the log of: "a.db" for "a.db-wal" and for "a.db-journal".
std::optional<std::string> logged_file(std::string_view name);

// The path of a log with content beside the file at `path`, if there is one.
Result<std::optional<std::string>> unfolded_log(FileSystem& disk, const std::string& path);

// Whether a log has content, and is not a journal whose header SQLite has cleared, as `journal_mode=PERSIST` does.
Result<bool> may_hold_changes(FileSystem& disk, const std::string& log);

// Whether a log begins as one that SQLite would apply. It tells such a log from a text that is named "trip-journal",
// and from the cleared journal that SQLite may leave behind.
Result<bool> has_log_header(FileSystem& disk, const std::string& log);

// Whether a file begins as the index of a write-ahead log does, which SQLite can always build anew.
Result<bool> has_index_header(FileSystem& disk, const std::string& index);

}  // namespace kestrel::disk
