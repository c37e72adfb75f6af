// Tells SQLite's files beside a bundle of one file from other bundles and users' notes that have such names.
#pragma once

#include <optional>

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::inspect {

// Whether this is a log, or a log's index.
bool is_companion(disk::FileSystem& disk, const std::string& path);
// The log with content of the file at `path`, if it has one.
Result<std::optional<std::string>> own_log(disk::FileSystem& disk, const std::string& path);
// If a name that the tree lacks is a log that may change what programs read from a signed file: that file.
Result<std::optional<std::uint32_t>> file_changed_by(disk::FileSystem& disk, const std::string& top,
                                                     const bundle::Tree& tree, const std::string& stranger);

}  // namespace kestrel::inspect
