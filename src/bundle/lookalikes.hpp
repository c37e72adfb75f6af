// Guesses which local files have the same bytes as the files of a new version, from their indexes alone.
//
// An index has no hash of a file. But it has each file's size and name, and a 16-bit check of one that lies within a
// segment. A guess proves nothing, so whoever reads those bytes must check them.
#pragma once

#include "bundle/local_copy.hpp"

namespace kestrel::bundle {

struct Lookalike {
  CopyPlace start;
  bool same_path;
};

// By entry of `index`, for the files that have bytes in a `wanted` segment. Earlier copies are preferred, and the
// version's own is left out. Every copy must have an index.
std::map<std::uint32_t, Lookalike> find_lookalikes(const Index& index, const Bitmap& wanted,
                                                   std::span<const LocalCopy> copies);

}  // namespace kestrel::bundle
