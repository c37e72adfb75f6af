#include "store/staging/successors.hpp"

#include "bundle/cuts.hpp"

namespace kestrel::store {
namespace {

using Lengths = std::array<std::size_t, 3>;

// Each run of rounded lengths, with the segment in its middle unless it occurs more than once.
std::map<Lengths, std::optional<std::uint32_t>> list_runs(const bundle::Index& index) {
  const auto length = [&](std::uint32_t at) { return index.segments[at].plain.bytes / bundle::kChunkRule.min; };
  std::map<Lengths, std::optional<std::uint32_t>> runs;
  for (std::uint32_t at = 1; at + 1 < index.segments.size(); ++at) {
    const auto [run, is_new] = runs.try_emplace({length(at - 1), length(at), length(at + 1)}, at);
    if (!is_new) run->second.reset();
  }
  return runs;
}

}  // namespace

std::optional<std::uint32_t> find_twin(const bundle::Index& index, std::uint32_t entry, const bundle::Index& other) {
  if (const auto same = other.tree.find(index.tree.path(entry))) return same;
  if (const auto [first, end] = index.segments_of(entry); end - first < 3) return std::nullopt;  // not worth a search
  const std::vector<bundle::Entry>& entries = other.tree.entries();
  const auto found = std::ranges::find(entries, index.tree.entries()[entry].size, &bundle::Entry::size);
  return found == entries.end() ? std::nullopt : std::optional(static_cast<std::uint32_t>(found - entries.begin()));
}

Successors::Successors(const bundle::Index& earlier, const bundle::Index& later) : earlier_(earlier), later_(later) {
  const auto later_runs = list_runs(later);
  for (const auto& [lengths, segment] : list_runs(earlier)) {
    const auto same = later_runs.find(lengths);
    if (segment && same != later_runs.end() && same->second) landmarks_.emplace(*segment, *same->second);
  }
}

std::optional<std::uint32_t> Successors::of(std::uint32_t segment) {
  const bundle::Segment& own = earlier_.segments[segment];
  const std::uint64_t offset = own.offset + own.plain.bytes / 2;
  const bundle::Slice middle = earlier_.tree.slices(offset, 1).front();
  const auto [first, end] = earlier_.segments_of(middle.entry);
  auto nearest = landmarks_.lower_bound(segment);
  if (nearest != landmarks_.end() && nearest->first >= end) nearest = landmarks_.end();
  if (const auto after = landmarks_.lower_bound(segment); after != landmarks_.begin()) {
    const auto before = std::prev(after);
    if (before->first >= first && (nearest == landmarks_.end() || segment - before->first < nearest->first - segment))
      nearest = before;
  }
  if (nearest != landmarks_.end()) {
    // An offset before the start wraps round, and so lies past the end too.
    const std::uint64_t moved =
        offset + later_.segments[nearest->second].offset - earlier_.segments[nearest->first].offset;
    return moved < later_.segments.back().end() ? std::optional(later_.segment_at(moved)) : std::nullopt;
  }
  if (!twins_.contains(middle.entry)) twins_[middle.entry] = find_twin(earlier_, middle.entry, later_);
  const std::optional<std::uint32_t> twin = twins_.at(middle.entry);
  if (!twin || middle.file_offset >= later_.tree.entries()[*twin].size) return std::nullopt;
  return later_.segment_at(later_.tree.entries()[*twin].offset + middle.file_offset);
}

}  // namespace kestrel::store
