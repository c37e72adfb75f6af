// Which records a peer needs, to get the segments that it lacks through a chain of patches, and what they spare it.
#pragma once

#include "bundle/index.hpp"
#include "bundle/patch/table.hpp"
#include "core/base/bitmap.hpp"

namespace kestrel::patch {

struct Link {
  const Table* table;
  // How much of what this patch brings is new to the peer. An older base than the patch's own may have some of it.
  double novelty = 1;
};

struct Plan {
  Bitmap segments;                              // of the last target: those that it gives
  std::vector<std::vector<const Part*>> parts;  // of each patch: records, and for the last also copies
  std::uint64_t spared_bytes = 0;               // at least
};

// `chain` starts from the base, whose `sound` ranges can be read. Each patch must fit the one before, and the last one
// `target`: see fits().
// The `local` segments are had without either, so none of a record's saving is theirs.
Plan plan(std::span<const Link> chain, RangeSet sound, const bundle::Index& target, const Bitmap& lacking,
          const Bitmap& local = {});
// Whether the sizes agree, and the tables are within a laptop's memory.
bool fits(std::span<const Link> chain, std::uint64_t base_bytes, std::uint64_t target_bytes);

}  // namespace kestrel::patch
