#include "bundle/index.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "bundle/names.hpp"
#include "core/disk/files.hpp"

namespace kestrel::bundle {

// `depth` is the parent's place in way_.
Status Tree::check_place(const NewEntry& entry, std::size_t depth) const {
  const auto refuse = [&](std::string_view why) {
    const std::string folder = path(entry.parent);
    return failure(Error::Kind::bad_input, "{} {}", shown(folder.empty() ? entry.name : disk::join(folder, entry.name)),
                   why);
  };
  if (entries_[entry.parent].kind != Entry::Kind::folder) return refuse("lies beneath a file or a link");
  if (!is_plain_name(entry.name)) return refuse("is not a valid name");
  if (depth + 1 < way_.size() && entries_[way_[depth + 1].entry].name >= entry.name) {
    return refuse("is listed twice or out of order");
  }
  if (way_[depth].path_bytes + entry.name.size() > kPathBytesMax) {
    return refuse(fmt::format("is a path of more than {} bytes: shorten it", kPathBytesMax));
  }
  if (entry.kind == Entry::Kind::link && !link_stays_inside(entry.target, depth)) {
    return refuse(fmt::format(
        "is a symbolic link to {}, which could lead out of the bundle: replace it with a copy, or with a relative link "
        "that stays inside and has \"..\" only at its start. Or leave such links out with --skip-outside-links",
        shown(entry.target)));
  }
  return {};
}

std::string_view Tree::keep(const std::string& name) {
  constexpr std::size_t kBlockBytesMax = 64 << 10;
  if (names_.empty() || names_.back().use_count() > 1 ||
      names_.back()->capacity() - names_.back()->size() < name.size())
    names_.emplace_back(std::make_shared<std::vector<char>>())
        ->reserve(std::min(kNameBytesMax + entries_.size(), kBlockBytesMax));
  std::vector<char>& block = *names_.back();
  block.insert(block.end(), name.begin(), name.end());
  return {block.end() - std::ssize(name), block.end()};
}

Status Tree::add(const NewEntry& entry) {
  if (entries_.size() >= kEntriesMax) {
    return failure(Error::Kind::bad_input, "a bundle may have at most {} files and folders: split it", kEntriesMax);
  }
  if (entry.size > kBundleBytesMax - total_bytes()) {
    return failure(Error::Kind::bad_input, "a bundle may have at most {} bytes: split it", kBundleBytesMax);
  }
  if (entry.kind != Entry::Kind::file && (entry.size != 0 || entry.executable)) {
    return failure(Error::Kind::bad_input, "{} is not a file, but has a size or a mode", shown(entry.name));
  }
  std::size_t path_bytes = 0;  // with a '/' at the end
  if (entries_.empty()) {
    if (!entry.name.empty() || entry.parent != 0 || entry.kind == Entry::Kind::link) {
      return failure(Error::Kind::bad_input, "the top of a bundle must be a file or a folder");
    }
  } else {
    const auto parent = std::ranges::lower_bound(way_, entry.parent, {}, &Step::entry);
    if (parent == way_.end() || parent->entry != entry.parent) {
      return failure(Error::Kind::bad_input, "{} is listed away from its folder", shown(entry.name));
    }
    KESTREL_TRY(check_place(entry, parent - way_.begin()));
    path_bytes = parent->path_bytes + entry.name.size() + 1;
    way_.erase(parent + 1, way_.end());
  }
  way_.push_back({static_cast<std::uint32_t>(entries_.size()), path_bytes});
  if (entry.kind == Entry::Kind::link) targets_[way_.back().entry] = entry.target;
  entries_.push_back({entry.kind, entry.executable, entry.parent, total_bytes(), entry.size, keep(entry.name)});
  return {};
}

std::uint64_t Tree::total_bytes() const { return entries_.empty() ? 0 : entries_.back().offset + entries_.back().size; }

// NOLINTNEXTLINE(misc-no-recursion): bounded by the length of a path
void Tree::write_path(std::uint32_t entry, std::string& out) const {
  if (const std::uint32_t parent = entries_[entry].parent; parent != 0) {
    write_path(parent, out);
    out += '/';
  }
  out += entries_[entry].name;
}

std::string Tree::path(std::uint32_t entry) const {
  std::string joined;
  write_path(entry, joined);
  return joined;
}

std::string Tree::target(std::uint32_t entry) const {
  const auto found = targets_.find(entry);
  return found == targets_.end() ? "" : found->second;
}

std::optional<std::uint32_t> Tree::find(std::string_view wanted) const {
  if (entries_.empty() || wanted.ends_with('/')) return std::nullopt;
  std::uint32_t folder = 0;
  while (!wanted.empty()) {
    const std::string_view name = wanted.substr(0, wanted.find('/'));
    wanted.remove_prefix(std::min(name.size() + 1, wanted.size()));
    const auto comes_before = [&](const Entry& entry) {
      const Entry* above = &entry;
      while (above->parent > folder) above = &entries_[above->parent];
      return above->parent == folder && above->name < name;
    };
    const auto found = std::partition_point(entries_.begin() + folder + 1, entries_.end(), comes_before);
    if (found == entries_.end() || found->parent != folder || found->name != name) return std::nullopt;
    folder = static_cast<std::uint32_t>(found - entries_.begin());
  }
  return folder;
}

std::vector<Slice> Tree::slices(std::uint64_t offset, std::uint64_t size) const {
  std::vector<Slice> found;
  auto entry = std::ranges::partition_point(entries_, [&](const Entry& e) { return e.offset + e.size <= offset; });
  for (std::uint64_t done = 0; done < size; ++entry) {
    if (entry->size == 0) continue;
    const std::uint64_t file_offset = offset + done - entry->offset;
    const std::uint64_t count = std::min(size - done, entry->size - file_offset);
    found.push_back({static_cast<std::uint32_t>(entry - entries_.begin()), file_offset, done, count});
    done += count;
  }
  return found;
}

Seams seams_between(const std::vector<Slice>& slices) {
  Seams seams;
  for (std::size_t i = 1; i < slices.size(); ++i) {
    if (std::max(slices[i - 1].size, slices[i].size) > kChunkRule.min) {
      seams.push_back(static_cast<std::uint32_t>(slices[i].range_offset));
    }
  }
  return seams;
}

std::uint16_t short_check(ByteView bytes) {
  return static_cast<std::uint16_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

std::uint32_t Index::segment_at(std::uint64_t offset) const {
  return static_cast<std::uint32_t>(std::ranges::upper_bound(segments, offset, {}, &Segment::end) - segments.begin());
}

std::pair<std::uint32_t, std::uint32_t> Index::segments_of(std::uint32_t entry) const {
  const Entry& file = tree.entries()[entry];
  const std::uint32_t first = segment_at(file.offset);
  return {first, file.size == 0 ? first : segment_at(file.offset + file.size - 1) + 1};
}

std::vector<Slice> Index::slices(std::uint32_t segment) const {
  return tree.slices(segments[segment].offset, segments[segment].plain.bytes);
}

std::shared_ptr<const std::vector<BlobRef>> Index::plain_blobs() const {
  if (std::ranges::none_of(segments, &Segment::packed)) return nullptr;
  auto plain = std::make_shared<std::vector<BlobRef>>();
  std::ranges::transform(segments, std::back_inserter(*plain), &Segment::plain);
  return plain;
}

std::vector<BlobRef> Index::blobs() const {
  std::vector<BlobRef> refs(segments.size());
  std::ranges::transform(segments, refs.begin(), &Segment::blob);
  return refs;
}

}  // namespace kestrel::bundle
