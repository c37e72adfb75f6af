#include "store/publish/memo.hpp"

#include "bundle/chunk_list.hpp"
#include "bundle/pages.hpp"
#include "core/disk/files.hpp"
#include "store/inspect/proof.hpp"

namespace kestrel::publish {
namespace {

constexpr std::uint8_t kFormat = 3;
constexpr std::size_t kListsBytesMax = 192 << 20;  // for about 60 GB

// A mark is stored like this, so that damage cannot give it to another segment.
crypto::Hash blend(crypto::Hash mark, const bundle::Segment& segment) {
  std::ranges::transform(mark, segment.plain.hash, mark.begin(), std::bit_xor{});
  return mark;
}

std::vector<bundle::Slice> deciding_slices(const bundle::Index& index, std::uint64_t offset) {
  return index.tree.slices(
      offset, std::min<std::uint64_t>(bundle::deciding_bytes(index.segment_target), index.tree.total_bytes() - offset));
}

}  // namespace

void Memo::load(disk::FileSystem& disk, const std::string& path, const bundle::SignedHead& head,
                const bundle::Index& last) {
  const Bytes file = disk::read_file(disk, path, 2 * kListsBytesMax).value_or(Bytes{});
  Reader in(file);
  const std::uint8_t format = in.u8();
  const auto subject = in.array<sizeof(crypto::Hash)>();
  while (format == 1 && subject == head.id() && in.left() >= sizeof(std::uint64_t))
    chunks_.push_back(in.fixed<std::uint64_t>());
  if (format < 2 || format > kFormat || subject != head->root.hash) return;
  if (in.array<sizeof(crypto::Hash)>() == method_) last_ = &last;
  for (std::uint32_t at = 0; format == kFormat && at < last.segments.size(); ++at)
    marked_.emplace(blend(in.array<sizeof(crypto::Hash)>(), last.segments[at]), at);
  const bundle::Pages lists = bundle::split_pages(in.rest());
  for (const bundle::Segment& segment : last.segments) {
    const auto list = lists.lower_bound(segment.chunk_list);  // which has only the start of the hash
    if (list == lists.end() || !segment.chunk_list.matches(*list->second)) continue;
    for (const bundle::Chunk& chunk :
         bundle::parse_chunk_list(segment, *list->second).value_or(std::vector<bundle::Chunk>{}))
      chunks_.push_back(chunk.hash);
    if (last_ != nullptr) known_.emplace(segment.plain, Known{&segment, list->second});
  }
}

Bytes Memo::recall(bundle::Segment& segment) const {
  const auto known = known_.find(segment.plain);
  if (known == known_.end() || known->second.segment->seams != segment.seams) return {};
  segment.blob = known->second.segment->blob;
  return *known->second.chunk_list;
}

crypto::Hash Memo::mark_at(const bundle::Built& built, std::uint64_t offset) const {
  Bytes facts;
  Writer out(facts);
  out.fixed(mounting_);
  out.fixed(built.index.segment_target);
  for (const bundle::Slice& slice : deciding_slices(built.index, offset)) {
    const disk::Stat& file = built.stats[slice.entry];
    const std::array fields{slice.file_offset,
                            slice.size,
                            file.device,
                            file.inode,
                            file.size,
                            static_cast<std::uint64_t>(file.modified_ns),
                            static_cast<std::uint64_t>(file.changed_ns)};
    out.raw({reinterpret_cast<const std::uint8_t*>(fields.data()), sizeof fields});
  }
  return crypto::sha256(facts);
}

// A second write within a tick of the last would leave the same times.
bool Memo::can_mark(const bundle::Built& built, std::uint64_t offset) const {
  return std::ranges::all_of(deciding_slices(built.index, offset), [&](const bundle::Slice& slice) {
    const disk::Stat& file = built.stats[slice.entry];
    return always_dated_.test(slice.entry) && file.device == built.stats[0].device && !inspect::coarsely_dated(file) &&
           std::cmp_less(file.changed_ns / 1'000'000 + inspect::kTick / 1ms, began_ms_);
  });
}

std::optional<bundle::Described> Memo::untouched(const bundle::Built& so_far, std::uint64_t offset) const {
  const auto marked = known_.empty() ? marked_.end() : marked_.find(mark_at(so_far, offset));
  if (marked == marked_.end()) return std::nullopt;
  bundle::Described described{last_->segments[marked->second]};
  described.segment.offset = offset;
  described.chunk_list = recall(described.segment);
  const auto hashes = last_->slice_hashes.find(marked->second);
  if (hashes != last_->slice_hashes.end()) described.slice_hashes = hashes->second;
  const bool is_whole =
      !described.chunk_list.empty() && described.slice_hashes.size() == described.segment.slice_checks.size();
  return is_whole ? std::optional(std::move(described)) : std::nullopt;
}

void Memo::add(const bundle::Segment& segment, ByteView chunk_list) {
  next_.segments.push_back({.offset = segment.offset, .plain = segment.plain});
  if (lists_.size() < kListsBytesMax) Writer(lists_).sized(chunk_list);
}

bool Memo::has_searched(const bundle::Tree& tree, std::uint32_t entry) const {
  const std::optional<std::uint32_t> found = last_ != nullptr ? last_->tree.find(tree.path(entry)) : std::nullopt;
  if (!found) return false;
  const bundle::Entry &file = tree.entries()[entry], &old = last_->tree.entries()[*found];
  if (file.size != old.size) return false;
  for (std::uint64_t at = 0; at < file.size;) {
    const bundle::Segment& now = next_.segments[next_.segment_at(file.offset + at)];
    const bundle::Segment& then = last_->segments[last_->segment_at(old.offset + at)];
    if (now.plain != then.plain || now.end() - file.offset != then.end() - old.offset) return false;
    at = now.end() - file.offset;
  }
  return true;
}

Status Memo::save(disk::FileSystem& disk, const std::string& path, const bundle::Built& built) const {
  Bytes start{kFormat};
  Writer(start).raw(built.head.root.hash);
  Writer(start).raw(method_);
  for (const bundle::Segment& segment : built.index.segments)
    Writer(start).raw(can_mark(built, segment.offset) ? blend(mark_at(built, segment.offset), segment)
                                                      : crypto::Hash{});
  return disk::replace_file(disk, path, [&](disk::File& file) -> Status {
    KESTREL_TRY(file.write(0, start));
    return file.write(start.size(), lists_);
  });
}

}  // namespace kestrel::publish
