// Which bundles the seeds have files of. They outlast the ledgers, so a withdrawal must know where to look.
#pragma once

#include <map>

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

// By path, the number of the last version that each has been, or 0 if that is not known.
using Seeds = std::map<std::string, std::uint64_t>;
constexpr std::uint64_t kSeedHung = ~std::uint64_t{0};  // in place of that: it did not answer, and is akin to nothing

Seeds read_used_seeds(disk::FileSystem& disk, const std::string& state, const std::string& name);
Status note_used_seed(disk::FileSystem& disk, const std::string& state, const std::string& name,
                      const std::string& path, std::uint64_t number);
// All that the peer starts with, and those of them that do not answer.
Status note_given_seeds(disk::FileSystem& disk, const std::string& state, std::span<const std::string> paths,
                        std::span<const std::string> hung);
// Those that have been a version of this bundle, those that are akin to it and have been no other, and those that are
// akin to none.
Seeds read_possible_seeds(disk::FileSystem& disk, const std::string& state, const std::string& name);
// Whether, of a sample of the tree's files, it has one by name and size, or most by name.
bool is_akin(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree);

}  // namespace kestrel::records
