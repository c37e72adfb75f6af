// Counts the bytes of a version that the one before it lacks.
//
// Files are often edited in place, so the earlier bytes are gone by then. The Memo has a short hash of each chunk.
#pragma once

#include "bundle/index.hpp"

namespace kestrel::publish {

class Novelty {
 public:
  // A first version: everything is new.
  Novelty() = default;
  // Without the hashes of its chunks, whole segments are counted.
  Novelty(const bundle::Index& previous, std::vector<std::uint64_t> chunks);

  void add(const bundle::Segment& segment, ByteView chunk_list);

  [[nodiscard]] std::uint64_t new_bytes() const { return new_bytes_; }
  // What each segment costs a holder of the previous version: its list, and the chunks that it is the first to bring.
  [[nodiscard]] std::vector<std::uint64_t> prices() const;
  // Of the previous version, wherever they lie now. What is repeated counts only as often as it was there.
  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_bytes_; }

 private:
  struct NewChunk {
    std::uint64_t hash;
    std::uint32_t segment, blob_bytes;
    auto operator<=>(const NewChunk&) const = default;
  };

  std::vector<bundle::BlobRef> old_segments_;  // sorted
  std::vector<std::uint64_t> old_chunks_;      // sorted
  std::vector<NewChunk> new_chunks_;
  std::vector<std::uint64_t> prices_;            // with every copy of a new chunk
  std::vector<bool> segments_met_, chunks_met_;  // for each of the old ones
  std::uint64_t new_bytes_ = 0, kept_bytes_ = 0;
};

}  // namespace kestrel::publish
