// Finds the archives that make an update dear. One edit changes a compressed stream from there to its end, so little of
// the earlier file can be reused.
#pragma once

#include "release/changes.hpp"
#include "release/novelty.hpp"

namespace kestrel::release {

struct Archive {
  std::string path;  // as in Changes
  std::uint64_t new_bytes = 0;
};

// The compressed files at `top` that replace an earlier one and are mostly new, the dearest first.
std::vector<Archive> find_rewritten_archives(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                                             const Changes& changes, const Novelty& novelty);

}  // namespace kestrel::release
