// What a version adds to the one before it, changes and removes, file by file.
#pragma once

#include "bundle/segment_index.hpp"
#include "bundle/work.hpp"

namespace kestrel::publish {

struct Changes {
  // Files, links and empty folders, in order. Paths are relative to the top, which is itself ".".
  std::vector<std::string> added, changed, removed;
  // Small files beside a changed one, if the old version has no slice_hashes to clear them.
  std::vector<std::string> maybe_changed;
  std::uint64_t old_items = 0;   // of those three kinds
  std::uint64_t kept_bytes = 0;  // the part of the old version's size that is still there under the same paths

  [[nodiscard]] bool none() const { return added.empty() && changed.empty() && removed.empty(); }
};

using bundle::ReadAt;

// `read` gives the bytes of `index`, on any thread. The old files are not needed: where the two indexes cut the same
// file differently, it is read again and held against the old hashes. So the result does not depend on how either
// version was packed. An `old` with no entries stands for none.
Result<Changes> find_changes(const ReadAt& read, const bundle::Index& index, const bundle::Index& old,
                             const bundle::ParallelFor& parallel);

}  // namespace kestrel::publish
