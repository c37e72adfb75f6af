#include "bundle/duplicates.hpp"

#include <bit>
#include <set>

namespace kestrel::bundle {
namespace {

constexpr std::size_t kChunksMax = 1 << 23;  // 224 MiB of memory, for the first 30 GB or so
constexpr std::uint64_t kSparedBytesMin = 2048;
// A copy with small edits is one run. The peer finds them by the segment's list of chunks.
constexpr std::uint64_t kGapBytesMax = 32 << 10;

bool continues(const Duplicate& run, const Duplicate& next) {
  return next.offset - next.source == run.offset - run.source && next.offset - run.end() <= kGapBytesMax;
}

}  // namespace

void DuplicateFinder::add(const Segment& segment, ByteView chunk_list) {
  if (chunks_.size() >= kChunksMax) return;
  const std::vector<Chunk> chunks = parse_chunk_list(segment, chunk_list).value();
  for (const Chunk& chunk : chunks)
    chunks_.push_back({chunk.hash, segment.offset + chunk.plain_offset, chunk.blob_bytes});
  end_ = segment.end();
}

std::vector<std::uint32_t> DuplicateFinder::find_sources() const {
  std::vector<std::uint32_t> sources(chunks_.size());
  std::vector<std::uint32_t> table(std::bit_ceil(2 * chunks_.size()), UINT32_MAX);  // of the first with each hash
  for (std::uint32_t at = 0, run_start = 0; at < chunks_.size(); ++at) {
    const ChunkHash hash = chunks_[at].hash;
    if (at > 0 && sources[at - 1] + 1 < run_start && chunks_[sources[at - 1] + 1].hash == hash) {
      sources[at] = sources[at - 1] + 1;
      continue;
    }
    std::size_t slot = hash & (table.size() - 1);
    while (table[slot] != UINT32_MAX && chunks_[table[slot]].hash != hash) slot = (slot + 1) & (table.size() - 1);
    sources[at] = table[slot] = std::min(table[slot], at);
    run_start = at;
  }
  return sources;
}

DuplicateFinder::Found DuplicateFinder::finish(const Index& index) const {
  const std::vector<std::uint32_t> sources = find_sources();
  Found found;
  std::vector<Run> runs;
  std::set<BlobRef> met;
  std::size_t at = 0;
  for (const Segment& segment : index.segments) {
    const bool is_twin = !met.insert(segment.plain).second;
    if (is_twin) found.spared_bytes += segment.blob.bytes;
    std::vector<Run> parts;
    std::uint64_t covered_bytes = 0;
    for (; at < chunks_.size() && chunks_[at].offset < segment.end(); ++at) {
      const Seen &chunk = chunks_[at], &source = chunks_[sources[at]];
      if (source.offset >= segment.offset) continue;  // a segment is decoded as a whole
      const std::uint64_t size = (at + 1 < chunks_.size() ? chunks_[at + 1].offset : end_) - chunk.offset;
      parts.push_back({{chunk.offset, size, source.offset}, is_twin ? 0 : std::uint64_t{chunk.blob_bytes}});
      covered_bytes += size;
    }
    if (covered_bytes < segment.plain.bytes / kDuplicatedPartMin) continue;
    for (const Run& part : parts) {
      if (runs.empty() || !continues(runs.back(), part)) runs.push_back({{part.offset, 0, part.source}});
      runs.back().size = part.end() - runs.back().offset;
      runs.back().spared_bytes += part.spared_bytes;
    }
  }
  std::erase_if(runs, [](const Run& run) { return run.spared_bytes < kSparedBytesMin; });
  std::ranges::stable_sort(runs, std::greater{}, &Run::spared_bytes);
  for (const Run& run : std::span(runs).first(std::min(runs.size(), kDuplicatesMax))) {
    found.duplicates.push_back({run.offset, run.size, run.source});
    found.spared_bytes += run.spared_bytes;
  }
  std::ranges::sort(found.duplicates, {}, &Duplicate::offset);
  return found;
}

Bytes write_duplicates(std::span<const Duplicate> duplicates) {
  Bytes bytes;
  std::uint64_t end = 0;
  for (const Duplicate& run : duplicates) {
    for (const std::uint64_t field : {run.offset - end, run.size, run.offset - run.source}) Writer(bytes).varint(field);
    end = run.end();
  }
  return bytes;
}

Result<std::vector<Duplicate>> parse_duplicates(ByteView bytes, std::uint64_t total_bytes) {
  std::vector<Duplicate> duplicates;
  std::uint64_t end = 0;
  for (Reader in(bytes); in.left() > 0; end = duplicates.back().end()) {
    Duplicate& run = duplicates.emplace_back();
    run.offset = end + in.varint(total_bytes - end);
    run.size = in.varint(total_bytes - run.offset);
    run.source = run.offset - in.varint(run.offset);
    if (!in.ok() || run.size == 0 || run.source == run.offset)
      return failure(Error::Kind::bad_input, "the signed index has a malformed list of duplicates");
  }
  return duplicates;
}

std::vector<Duplicate> duplicates_in(const Index& index, std::uint32_t segment) {
  const std::uint64_t start = index.segments[segment].offset, end = index.segments[segment].end();
  std::vector<Duplicate> parts;
  for (auto run = std::ranges::upper_bound(index.duplicates, start, {}, &Duplicate::end);
       run != index.duplicates.end() && run->offset < end; ++run) {
    const std::uint64_t distance = run->offset - run->source;
    const std::uint64_t from = std::max(start, run->offset), to = std::min({end, run->end(), start + distance});
    if (from < to) parts.push_back({from, to - from, from - distance});
  }
  return parts;
}

}  // namespace kestrel::bundle
