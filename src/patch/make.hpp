// Makes the patch that turns one version's stream into another's. Its time grows with the segments that differ.
#pragma once

#include "bundle/index.hpp"
#include "bundle/work.hpp"
#include "patch/block.hpp"
#include "patch/table.hpp"

namespace kestrel::patch {

struct Version {
  const bundle::Index& index;
  ReadAt read;  // thread-safe. What it gives is checked, and parts that fail are left out of the patch
};

struct MakeOptions {
  std::optional<Effort> effort;  // if not the one that suits the size of the change
  bool compress = true;          // also make records of bytes that resemble nothing
  bundle::ParallelFor parallel;
  std::size_t cores = 1;  // that it runs on
  bundle::OnProgress progress;
  // Given the records' bytes in order, on the calling thread.
  std::function<Status(ByteView)> write;
};

// Its absent parts have `spared_bytes` too, though no encoded table does.
Result<Table> make_patch(const Version& base, const Version& target, const MakeOptions& options);

// The short hashes of a segment's chunks, as in Table::probes, with their lengths.
std::vector<std::pair<std::uint32_t, std::uint32_t>> probe_chunks(const bundle::Segment& segment, ByteView plain);

inline Range range_of(const bundle::Segment& segment) { return {segment.offset, segment.plain.bytes}; }

}  // namespace kestrel::patch
