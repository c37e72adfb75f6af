#include "store/publish/novelty.hpp"

#include "bundle/chunk_list.hpp"

namespace kestrel::publish {
namespace {

constexpr std::size_t kChunksMax = 1 << 24;  // about 60 GB

// Marks one more of the copies of `item`, if one is left.
template <class T>
bool meet(const std::vector<T>& sorted, std::vector<bool>& met, const T& item) {
  met.resize(sorted.size());
  const auto [first, last] = std::ranges::equal_range(sorted, item);
  const auto end = met.begin() + (last - sorted.begin());
  const auto next = std::partition_point(met.begin() + (first - sorted.begin()), end, [](bool is) { return is; });
  if (next == end) return false;
  *next = true;
  return true;
}

}  // namespace

Novelty::Novelty(const bundle::Index& previous, std::vector<std::uint64_t> chunks) : old_chunks_(std::move(chunks)) {
  for (const bundle::Segment& segment : previous.segments) old_segments_.push_back(segment.plain);
  std::ranges::sort(old_segments_);
  std::ranges::sort(old_chunks_);
}

void Novelty::add(const bundle::Segment& segment, ByteView chunk_list) {
  const bool old_segment = std::ranges::binary_search(old_segments_, segment.plain);
  const bool kept_segment = meet(old_segments_, segments_met_, segment.plain);
  const std::vector<bundle::Chunk> chunks = bundle::parse_chunk_list(segment, chunk_list).value();
  prices_.push_back(old_segment ? 0 : chunk_list.size());
  for (const bundle::Chunk& chunk : chunks) {
    if (meet(old_chunks_, chunks_met_, chunk.hash) || kept_segment) kept_bytes_ += chunk.plain_bytes;
    if (old_segment || std::ranges::binary_search(old_chunks_, chunk.hash)) continue;
    new_bytes_ += chunk.plain_bytes;
    prices_.back() += chunk.blob_bytes;
    if (!old_segments_.empty() && new_chunks_.size() < kChunksMax)
      new_chunks_.emplace_back(chunk.hash, prices_.size() - 1, chunk.blob_bytes);
  }
}

std::vector<std::uint64_t> Novelty::prices() const {
  std::vector<std::uint64_t> prices = prices_;
  std::vector<NewChunk> chunks = new_chunks_;
  std::ranges::sort(chunks);
  for (const NewChunk* first = chunks.data(); const NewChunk& chunk : chunks) {
    if (chunk.hash != first->hash) first = &chunk;
    if (chunk.segment != first->segment) prices[chunk.segment] -= chunk.blob_bytes;
  }
  return prices;
}

}  // namespace kestrel::publish
