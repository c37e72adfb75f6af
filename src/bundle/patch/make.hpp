// Makes the patch that turns one version's stream into another's. Its time grows with the segments that differ.
#pragma once

#include "bundle/index.hpp"
#include "bundle/patch/block.hpp"
#include "bundle/patch/table.hpp"
#include "bundle/work.hpp"

namespace kestrel::patch {

struct Version {
  const bundle::Index& index;
  ReadAt read;  // thread-safe. What it gives is checked, and parts that fail are left out of the patch
};

struct MakeOptions {
  Effort effort;
  bool compress = true;  // also make records of bytes that resemble nothing
  // For each segment of the target, the most that it costs without a patch. The maker looks only at what has changed,
  // and so misses chunks that are copied from elsewhere. May be empty.
  std::span<const std::uint64_t> prices_max;
  bundle::ParallelFor parallel;
  bundle::OnProgress progress;
  // Given the records' bytes in order, on the calling thread.
  std::function<Status(ByteView)> write;
  // Told of each changed member of the target that zlib did not make. May be empty.
  std::function<void(const Range& packed)> note_foreign;
};

// Its absent parts have `spared_bytes` too, though no encoded table does.
Result<Table> make_patch(const Version& base, const Version& target, const MakeOptions& options);

// The short hashes of a segment's chunks, as in Table::probes, with their lengths.
std::vector<std::pair<std::uint32_t, std::uint32_t>> probe_chunks(const bundle::Segment& segment, ByteView plain);

inline Range range_of(const bundle::Segment& segment) { return {segment.offset, segment.plain.bytes}; }

}  // namespace kestrel::patch
