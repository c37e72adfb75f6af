#include "store/publish/memo.hpp"

#include "bundle/chunk_list.hpp"
#include "bundle/pages.hpp"
#include "core/disk/files.hpp"

namespace kestrel::publish {
namespace {

constexpr std::uint8_t kFormat = 2;
constexpr std::size_t kListsBytesMax = 192 << 20;  // for about 60 GB

}  // namespace

void Memo::load(disk::FileSystem& disk, const std::string& path, const bundle::SignedHead& head,
                const bundle::Index& last) {
  const Bytes file = disk::read_file(disk, path, 2 * kListsBytesMax).value_or(Bytes{});
  Reader in(file);
  const std::uint8_t format = in.u8();
  const auto subject = in.array<sizeof(crypto::Hash)>();
  while (format == 1 && subject == head.id() && in.left() >= sizeof(std::uint64_t))
    chunks_.push_back(in.fixed<std::uint64_t>());
  if (format != kFormat || subject != head->root.hash) return;
  if (in.array<sizeof(crypto::Hash)>() == method_) last_ = &last;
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

Status Memo::save(disk::FileSystem& disk, const std::string& path, const bundle::Head& head) const {
  Bytes start{kFormat};
  Writer(start).raw(head.root.hash);
  Writer(start).raw(method_);
  return disk::replace_file(disk, path, [&](disk::File& file) -> Status {
    KESTREL_TRY(file.write(0, start));
    return file.write(start.size(), lists_);
  });
}

}  // namespace kestrel::publish
