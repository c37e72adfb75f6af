#include "release/novelty.hpp"

#include "bundle/chunk_list.hpp"

namespace kestrel::release {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::size_t kWriteBytes = 64 << 10;

}  // namespace

Novelty::Novelty(std::uint32_t symbol_bytes, const bundle::Index& index, const bundle::VersionId& previous,
                 ByteView memo)
    : symbol_bytes_(symbol_bytes), old_pages_(&index.pages) {
  for (const bundle::Segment& segment : index.segments) old_segments_.push_back(segment.plain);
  std::ranges::sort(old_segments_);
  Reader in(memo);
  if (in.u8() != kFormat || in.array<sizeof previous>() != previous) return;
  while (in.left() >= sizeof(std::uint64_t)) old_chunks_.push_back(in.fixed<std::uint64_t>());
  std::ranges::sort(old_chunks_);
}

void Novelty::add(const bundle::Segment& segment, ByteView chunk_list) {
  const bool old_segment = std::ranges::binary_search(old_segments_, segment.plain);
  const std::vector<bundle::Chunk> chunks = bundle::parse_chunk_list(segment, chunk_list).value();
  std::uint64_t symbols = 0, counted_to = 0;  // that have a byte of a new chunk
  for (const bundle::Chunk& chunk : chunks) {
    if (chunks_.size() < kChunksMax) chunks_.push_back(chunk.hash);
    if (old_segment || std::ranges::binary_search(old_chunks_, chunk.hash)) continue;
    const std::uint64_t start = segment.offset + chunk.plain_offset;
    if (new_runs_.empty() || new_runs_.back().end != start) new_runs_.push_back({start, start});
    new_runs_.back().end += chunk.plain_bytes;
    const std::uint64_t first = std::max(counted_to, chunk.blob_offset / symbol_bytes_);
    counted_to = divide_up<std::uint64_t>(chunk.blob_offset + chunk.blob_bytes, symbol_bytes_);
    symbols += counted_to - first;
  }
  if (symbols == 0 || !new_segments_.insert(segment.plain).second) return;
  if (!old_segments_.empty()) symbols += divide_up<std::uint64_t>(segment.chunk_list.bytes, symbol_bytes_);
  update_bytes_ += symbols * symbol_bytes_;
}

std::uint64_t Novelty::new_bytes_within(std::uint64_t offset, std::uint64_t size) const {
  std::uint64_t bytes = 0;
  auto run = std::ranges::upper_bound(new_runs_, offset, {}, &Run::end);
  for (; run != new_runs_.end() && run->start < offset + size; ++run)
    bytes += std::min(run->end, offset + size) - std::max(run->start, offset);
  return bytes;
}

std::uint64_t Novelty::update_bytes(const bundle::Pages& pages) const {
  std::uint64_t bytes = update_bytes_;
  for (const auto& [page, content] : pages) {
    if (old_pages_ == nullptr || !old_pages_->contains(page))
      bytes += round_up<std::uint64_t>(page.bytes, symbol_bytes_);
  }
  return bytes;
}

Status Novelty::write_memo(disk::File& file, const bundle::VersionId& id) const {
  Bytes bytes{kFormat};
  Writer out(bytes);
  out.raw(id);
  std::uint64_t offset = 0;
  for (const std::uint64_t key : chunks_) {
    out.fixed(key);
    if (bytes.size() < kWriteBytes) continue;
    KESTREL_TRY(file.write(offset, bytes));
    offset += bytes.size();
    bytes.clear();
  }
  return file.write(offset, bytes);
}

}  // namespace kestrel::release
