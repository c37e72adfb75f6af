// Runs of a version's stream that repeat earlier ones, as hard links and copies do. The publisher lists them, so that a
// peer fetches only the first. They are hints: whatever is copied by them must still pass its segment's hash.
#pragma once

#include "bundle/chunk_list.hpp"

namespace kestrel::bundle {

// Every update may have to fetch the list again, so it has only those that spare most.
constexpr std::size_t kDuplicatesMax = 2000;
// A peer holds a segment back only if duplicates give one part in this many of it.
constexpr std::uint64_t kDuplicatedPartMin = 8;

class DuplicateFinder {
 public:
  // Each segment, in order.
  void add(const Segment& segment, ByteView chunk_list);

  struct Found {
    std::vector<Duplicate> duplicates;
    std::uint64_t spared_bytes = 0;  // of the blobs. It counts equal segments too, which need no listing
  };
  [[nodiscard]] Found finish(const Index& index) const;

 private:
  struct Seen {
    ChunkHash hash;
    std::uint64_t offset : 44, blob_bytes : 20;
  };
  struct Run : Duplicate {
    std::uint64_t spared_bytes = 0;
  };

  // For each chunk, an earlier one that is the same, or itself.
  [[nodiscard]] std::vector<std::uint32_t> find_sources() const;

  std::vector<Seen> chunks_;
  std::uint64_t end_ = 0;  // of the last chunk
};

Bytes write_duplicates(std::span<const Duplicate> duplicates);
Result<std::vector<Duplicate>> parse_duplicates(ByteView bytes, std::uint64_t total_bytes);

// The parts of duplicates that lie in a segment, and repeat bytes of earlier segments.
std::vector<Duplicate> duplicates_in(const Index& index, std::uint32_t segment);

}  // namespace kestrel::bundle
