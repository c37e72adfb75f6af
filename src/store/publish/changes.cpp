#include "store/publish/changes.hpp"

#include <atomic>

#include "bundle/stream.hpp"

namespace kestrel::publish {
namespace {

using bundle::Entry;

// So much may go from files that are not emptied, all together, and count as an edit. A note can then be shortened.
constexpr std::uint64_t kEditBytesMax = 4 << 10;

bool is_folder(const Entry& entry) { return entry.kind == Entry::Kind::folder; }

// A folder with contents is told by them.
bool is_listed(const bundle::Tree& tree, std::uint32_t i) {
  const std::vector<Entry>& entries = tree.entries();
  return !is_folder(entries[i]) || (i != 0 && (i + 1 == entries.size() || entries[i + 1].parent != i));
}

std::string listed_path(const bundle::Tree& tree, std::uint32_t i) { return i == 0 ? "." : tree.path(i); }

class Comparison {
 public:
  Comparison(const ReadAt& read, const bundle::Index& index, const bundle::Index& old)
      : read_(read), index_(index), old_(old), changed_(old.tree.entries().size()), doubtful_(changed_.size()) {
    const std::vector<Entry>& entries = index.tree.entries();
    for (std::uint32_t at = 0; at < old.tree.entries().size(); ++at) {
      const Entry& was = old.tree.entries()[at];
      const std::optional<std::uint32_t> found = index.tree.find(old.tree.path(at));
      const bool stays = found && is_folder(entries[*found]) == is_folder(was);
      const Entry* now = successors_.emplace_back(stays ? &entries[*found] : nullptr);
      changed_[at] =
          stays && (std::tie(was.kind, was.executable, was.size) != std::tie(now->kind, now->executable, now->size) ||
                    old.tree.target(at) != index.tree.target(place_of(now)));
    }
  }

  // Thread-safe.
  Status check_content(std::uint32_t segment) {
    const std::vector<bundle::Slice> slices = old_.slices(segment);
    const auto undecided = [&](const auto& slice) { return new_offset(slice) && !changed_[slice.entry]; };
    if (std::ranges::none_of(slices, undecided) || is_carried_over(segment, slices)) return {};
    const bundle::BlobRef& was = old_.segments[segment].plain;
    Bytes plain(was.bytes);
    for (const bundle::Slice& slice : slices) {
      if (const auto offset = new_offset(slice)) {
        const ByteSpan part = ByteSpan(plain).subspan(slice.range_offset, slice.size);
        KESTREL_TRY(read_(*offset, part));
      }
    }
    if (was.matches(plain)) return {};
    for (const std::uint32_t entry : bundle::damaged_entries(old_, segment, plain)) changed_[entry] = true;
    for (const std::uint32_t entry : bundle::doubtful_entries(old_, segment)) doubtful_[entry] = true;
    return {};
  }

  [[nodiscard]] Changes list() const {
    Changes changes;
    std::uint64_t cut_bytes = 0;
    std::vector<bool> inherited(index_.tree.entries().size());
    for (std::uint32_t i = 0; i < successors_.size(); ++i) {
      const Entry &was = old_.tree.entries()[i], *now = successors_[i];
      if (now != nullptr) {
        inherited[place_of(now)] = true;
        changes.kept_bytes += std::min(now->size, was.size);
        if (now->size > 0 && now->size < was.size) cut_bytes += was.size - now->size;
      }
      if (!is_listed(old_.tree, i)) continue;
      ++changes.old_items;
      if (now == nullptr) changes.removed.push_back(listed_path(old_.tree, i));
      if (now != nullptr && changed_[i]) changes.changed.push_back(listed_path(old_.tree, i));
      if (now != nullptr && !changed_[i] && doubtful_[i]) changes.maybe_changed.push_back(listed_path(old_.tree, i));
    }
    if (cut_bytes <= kEditBytesMax) changes.kept_bytes += cut_bytes;
    for (std::uint32_t i = 0; i < inherited.size(); ++i) {
      if (!inherited[i] && is_listed(index_.tree, i)) changes.added.push_back(listed_path(index_.tree, i));
    }
    return changes;
  }

 private:
  [[nodiscard]] std::uint32_t place_of(const Entry* now) const {
    return static_cast<std::uint32_t>(now - index_.tree.entries().data());
  }

  // Where an old slice lies in the new stream, if its file is still there with the same size.
  [[nodiscard]] std::optional<std::uint64_t> new_offset(const bundle::Slice& slice) const {
    const Entry* now = successors_[slice.entry];
    if (now == nullptr || now->size != old_.tree.entries()[slice.entry].size) return std::nullopt;
    return now->offset + slice.file_offset;
  }

  // Whether the new index has this very segment, over the same parts of the same files.
  [[nodiscard]] bool is_carried_over(std::uint32_t segment, const std::vector<bundle::Slice>& slices) const {
    const std::optional<std::uint64_t> start = new_offset(slices.front());
    if (!start) return false;
    const bundle::Segment& now = index_.segments[index_.segment_at(*start)];
    const auto in_place = [&](const auto& slice) { return new_offset(slice) == now.offset + slice.range_offset; };
    return now.plain == old_.segments[segment].plain && std::ranges::all_of(slices, in_place);
  }

  const ReadAt& read_;
  const bundle::Index &index_, &old_;
  // For each old entry.
  std::vector<const Entry*> successors_;  // what has its path now, if that is a folder where it was one
  std::vector<std::atomic<bool>> changed_, doubtful_;
};

}  // namespace

Result<Changes> find_changes(const ReadAt& read, const bundle::Index& index, const bundle::Index& old,
                             const bundle::ParallelFor& parallel) {
  Comparison comparison(read, index, old);
  KESTREL_TRY(bundle::for_each(parallel, old.segments.size(), [&](std::size_t segment) {
    return comparison.check_content(static_cast<std::uint32_t>(segment));
  }));
  return comparison.list();
}

}  // namespace kestrel::publish
