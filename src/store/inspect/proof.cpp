#include "store/inspect/proof.hpp"

#include <utility>

#include "bundle/stream.hpp"
#include "core/base/random.hpp"

namespace kestrel::inspect {
namespace {

constexpr Duration kCoarseTick = 2s + kTick;

std::uint32_t content_digest(disk::Stat stat) {
  stat.changed_ns = 0;
  return static_cast<std::uint32_t>(Proof::digest(stat) >> 32);
}

}  // namespace

std::optional<bool> hides_mapped_writes(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree) {
  if (tree.total_bytes() == 0) return std::nullopt;
  const auto file = bundle::open_entry(disk, top, tree, tree.slices(0, 1).front().entry, disk::Access::read);
  return file ? std::optional((*file)->hides_mapped_writes()) : std::nullopt;
}

bool times_show_writes(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree) {
  if (disk.may_lack_modes(top) || hides_mapped_writes(disk, top, tree).value_or(true)) return false;
  const disk::Stat own = disk.stat(disk::join(top, tree.path(tree.slices(0, 1).front().entry))).value_or(disk::Stat{});
  // One whole second may be chance, so the folders above it are asked too.
  disk::Stat found = own;
  for (std::string path = top; coarsely_dated(found) && path != disk::parent_of(path);)
    found = disk.stat(path = disk::parent_of(path)).value_or(own);
  return found.device == own.device && !coarsely_dated(found);
}

std::uint64_t mark_of(std::uint32_t entry, const disk::Stat& stat) {
  disk::Stat lasting = stat;
  lasting.device = entry;
  return Proof::digest(lasting);
}

Proof::Proof(const bundle::Index& index)
    : index_(index),
      seen_(index.tree.entries().size()),
      proven_(static_cast<std::uint32_t>(index.segments.size())),
      suspects_(proven_),
      passed_(proven_),
      from_medium_(proven_) {
  for (std::uint32_t segment = 0; segment < suspects_.size(); ++segment) suspects_.set(segment);
}

void Proof::carry_on_from(std::int64_t proven_ns, Stamps stamps) {
  earlier_proven_ns_ = proven_ns;
  earlier_stamps_ = std::move(stamps);
}

void Proof::resume(const SegmentMarks& marks) {
  for (const auto& [segment, sum] : marks) {
    if (segment < proven_.size()) resumed_[segment] = {sum};
  }
}

SegmentMarks Proof::segment_marks() const {
  SegmentMarks marks;
  for (const auto& [segment, resumed] : resumed_) marks[segment] = resumed.marks;
  for (std::uint32_t segment = 0; segment < proven_.size(); ++segment) {
    if (!passed_.test(segment) && !(proven_.test(segment) && from_medium_.test(segment))) continue;
    std::uint64_t& sum = marks[segment] = 0;
    for (const bundle::Slice& slice : index_.slices(segment)) sum += seen_[slice.entry].mark;
  }
  return marks;
}

void Proof::note_first_look(std::uint32_t entry) {
  if (resumed_.empty()) return;
  const auto [first, end] = index_.segments_of(entry);
  for (auto at = resumed_.lower_bound(first); at != resumed_.end() && at->first < end; ++at) {
    at->second.seen += seen_[entry].mark;
    if (at->second.seen == at->second.marks) passed_.set(at->first);
  }
}

std::uint64_t Proof::digest(const disk::Stat& stat) {
  std::uint64_t sum = 0;
  for (const std::uint64_t field : {stat.device, stat.inode, stat.size, static_cast<std::uint64_t>(stat.modified_ns),
                                    static_cast<std::uint64_t>(stat.changed_ns)}) {
    sum = Random::mix(sum + field + 1);
  }
  return sum | 1;
}

bool Proof::as_last_seen(std::uint32_t entry, const disk::Stat& stat) const {
  return seen_[entry].mark == mark_of(entry, stat) && seen_[entry].content_digest == content_digest(stat);
}

void Proof::remember(std::uint32_t entry, const disk::Stat& stat) {
  marks_ -= seen_[entry].mark;
  seen_[entry] = {mark_of(entry, stat), content_digest(stat), stat.names};
  marks_ += seen_[entry].mark;
  if (stat.size == 0) return;  // any write would show in that
  if (coarsely_dated(stat)) unsteady_for_ = kCoarseTick;
  if (stat.modified_ns != stamp_ns_) unsteady_for_ = std::max(unsteady_for_, kTick);
}

Time Proof::steady_at(Time now) {
  if (!steady()) steady_at_ = std::max(steady_at_, now + std::exchange(unsteady_for_, {}));
  return steady_at_;
}

bool Proof::may_be_written(std::uint32_t entry, const disk::Stat& stat) const {
  const Seen& seen = seen_[entry];
  if (seen.mark != 0) return stat.names == seen.names || content_digest(stat) != seen.content_digest;
  return earlier_proven_ns_ != 0 && stat.changed_ns > earlier_proven_ns_ &&
         (stat.names == 1 || !earlier_stamps_.contains(stat.modified_ns));
}

void Proof::observe(std::uint32_t entry, const disk::Stat& stat) {
  if (as_last_seen(entry, stat)) return;
  const bool first_look = seen_[entry].mark == 0, written = may_be_written(entry, stat);
  const bool redated = written && content_digest(stat) != seen_[entry].content_digest;
  if (stat.size > 0 && (!is_stamped(stat) || (redated && coarsely_dated(stat)))) {
    unsettled_[entry] |= redated && !first_look;  // a copy of the whole tree has new dates too
  } else if (redated) {
    unsettled_.erase(entry);
  }
  remember(entry, stat);
  if (written) note_written(entry);
  first_look ? note_first_look(entry) : suspect_segments(entry);  // no segment can have been proven before that look
}

void Proof::note_no_writer(std::uint32_t entry, bool before_reading) {
  const auto was = unsettled_.extract(entry);
  if (was && !before_reading) was.mapped() ? suspect_file(entry) : suspect_segments(entry);
}

void Proof::note_written(std::uint32_t entry) {
  if (!written_ && index_.tree.entries()[entry].size > 0) written_ = entry;
}

void Proof::suspect_file(std::uint32_t entry) {
  note_written(entry);
  suspect_segments(entry);
}

void Proof::suspect_segments(std::uint32_t entry) {
  const auto [first, end] = index_.segments_of(entry);
  for (std::uint32_t segment = first; segment < end; ++segment) suspect(segment);
}

void Proof::changed_by_store(std::uint32_t entry, const disk::Stat& stat, bool alone) {
  remember(entry, stat);
  unsettled_.erase(entry);
  if (alone) return;
  const auto [first, end] = index_.segments_of(entry);
  for (Bitmap* known : {&proven_, &passed_, &from_medium_}) {
    for (auto at = known->find(true, first); at < end; at = known->find(true, at)) known->set(at, false);
  }
  cached_.erase(cached_.lower_bound(first), cached_.lower_bound(end));
  resumed_.erase(resumed_.lower_bound(first), resumed_.lower_bound(end));
}

void Proof::touched_by_store(std::uint32_t entry, const disk::Stat& before, const disk::Stat& after) {
  observe(entry, before);
  // Any write would have moved its time of modification.
  if (is_stamped(after) && content_digest(after) == content_digest(before) && !coarsely_dated(after))
    return remember(entry, after);
  observe(entry, after);
}

void Proof::settle(std::uint32_t segment, bool proven) {
  proven_.set(segment, proven);
  suspects_.set(segment, false);
  passed_.set(segment, false);
  from_medium_.set(segment, proven);
  cached_.erase(segment);
  resumed_.erase(segment);
  if (proven_.all()) written_.reset();
}

void Proof::settle(std::uint32_t segment, const SegmentCheck& check) {
  if (check.flaws.empty() && !steady()) return suspect(segment);
  const bool only_cached = check.flaws.empty() && !check.cached.empty() && !from_medium_.test(segment);
  settle(segment, check.flaws.empty());
  if (!only_cached) return;
  from_medium_.set(segment, false);
  cached_[segment] = check.cached;
}

void Proof::review(std::uint32_t segment) {
  const bool from_medium = from_medium_.test(segment);
  suspect(segment);
  from_medium_.set(segment, from_medium);
}

void Proof::suspect(std::uint32_t segment) {
  settle(segment, false);
  suspects_.set(segment);
}

std::vector<std::uint32_t> Proof::runs_of_suspects(std::uint32_t first, std::size_t runs) const {
  if (!last_run_passed_) return {first, first + 1};
  const auto is_due = [&](std::uint32_t at) {
    return at < suspects_.size() && suspects_.test(at) && !passed_.test(at);
  };
  std::vector<std::uint32_t> bounds{first};
  do {
    const std::uint32_t longest = end_of_run(index_, bounds.back(), suspects_.size());
    std::uint32_t end = bounds.back() + 1;
    while (end < longest && is_due(end)) ++end;
    bounds.push_back(end);
  } while (bounds.size() <= runs && is_due(bounds.back()));
  return bounds;
}

void Proof::note_run(std::uint32_t first, const std::vector<SegmentCheck>& checks) {
  last_run_passed_ = true;
  for (std::uint32_t i = 0; i < checks.size(); ++i) {
    const bool passed = checks[i].flaws.empty() && checks[i].cached.empty() && steady();
    passed_.set(first + i, passed);
    last_run_passed_ = last_run_passed_ && passed;
  }
}

std::optional<std::uint32_t> Proof::next_suspect() {
  if (!has_suspects()) return std::nullopt;
  std::uint32_t next = suspects_.find(true, turn_);
  if (next == suspects_.size()) next = suspects_.find(true);
  turn_ = next + 1;
  return next;
}

Proofs::Member::Member(Proofs& all, const bundle::Tree& tree, Proof& proof) : all_(all), tree_(tree), proof_(proof) {
  all_.members_.push_back(this);
}

void Proofs::note_touch(std::string_view relative, const disk::Stat& before, const disk::Stat& after) {
  for (Member* member : members_) {
    const std::optional<std::uint32_t> entry = member->tree_.find(relative);
    if (entry && member->proof_.as_last_seen(*entry, before)) member->proof_.touched_by_store(*entry, before, after);
  }
}

}  // namespace kestrel::inspect
