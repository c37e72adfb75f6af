// Counts the bytes of a version that the one before it lacks, and what it takes to fetch them.
//
// Files are often edited in place, so the earlier bytes are gone by then. The publisher keeps a short hash of each of
// their chunks in a memo instead. Only these counts depend on the memo, so it may be lost or damaged.
#pragma once

#include <set>

#include "bundle/index.hpp"
#include "disk/file_system.hpp"

namespace kestrel::release {

class Novelty {
 public:
  // A first version: everything is new.
  explicit Novelty(std::uint32_t symbol_bytes) : symbol_bytes_(symbol_bytes) {}
  // Ignores a memo that is not that of `previous`. `index` must outlive it.
  Novelty(std::uint32_t symbol_bytes, const bundle::Index& index, const bundle::VersionId& previous, ByteView memo);

  // In the order of the stream.
  void add(const bundle::Segment& segment, ByteView chunk_list);

  // Both are bytes of the files.
  [[nodiscard]] std::uint64_t new_bytes() const { return new_bytes_within(0, UINT64_MAX); }
  [[nodiscard]] std::uint64_t new_bytes_within(std::uint64_t offset, std::uint64_t size) const;
  // What a holder of the version before must fetch, with no patch: data, lists of chunks and pages, in whole symbols.
  [[nodiscard]] std::uint64_t update_bytes(const bundle::Pages& pages) const;
  // For the next version, into an empty file.
  Status write_memo(disk::File& file, const bundle::VersionId& id) const;

  static constexpr std::size_t kChunksMax = 1 << 24;  // about 60 GB. Past that, whole segments are counted
  static constexpr std::size_t kMemoBytesMax = 1 + sizeof(bundle::VersionId) + kChunksMax * sizeof(std::uint64_t);

 private:
  struct Run {
    std::uint64_t start, end;
  };

  std::uint64_t symbol_bytes_;
  const bundle::Pages* old_pages_ = nullptr;
  std::vector<bundle::BlobRef> old_segments_;  // sorted
  std::vector<std::uint64_t> old_chunks_;      // sorted
  std::vector<std::uint64_t> chunks_;
  std::vector<Run> new_runs_;               // of the stream, in order
  std::set<bundle::BlobRef> new_segments_;  // of which equal ones are fetched once
  std::uint64_t update_bytes_ = 0;
};

}  // namespace kestrel::release
