// Tells SQLite's files beside a bundle of one file from other bundles and users' notes that have such names.
#pragma once

#include <optional>

#include "core/disk/file_system.hpp"

namespace kestrel::inspect {

// Whether this is a log, or a log's index.
bool is_companion(disk::FileSystem& disk, const std::string& path);
// The log with content of the file at `path`, if it has one.
Result<std::optional<std::string>> own_log(disk::FileSystem& disk, const std::string& path);

}  // namespace kestrel::inspect
