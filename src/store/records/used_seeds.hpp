// The seeds that have been a copy of a bundle, or of most of it. They outlast its ledgers, so a withdrawal must know
// where to look.
#pragma once

#include <map>

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

// By path, the number of the last version that each has been.
std::map<std::string, std::uint64_t> read_used_seeds(disk::FileSystem& disk, const std::string& state,
                                                     const std::string& name);
Status note_used_seed(disk::FileSystem& disk, const std::string& state, const std::string& name,
                      const std::string& path, std::uint64_t number);
// By the names and sizes of a sample of its files.
bool has_most_of(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree);

}  // namespace kestrel::records
