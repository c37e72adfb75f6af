#include "bundle/reuse.hpp"

#include <numeric>

#include "bundle/cuts.hpp"
#include "bundle/scan.hpp"
#include "bundle/stream.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kStepBytes = 4 << 20, kReadAheadBytes = 64 << 10;
constexpr std::size_t kCopiesMax = UINT16_MAX;
constexpr std::size_t kKnownChunksMax = 1 << 22;  // 64 MiB of memory, for about 15 GB of segments that changed
// Lookalikes must promise one part in this many of a segment for it to wait, and give this much to be worth its list.
constexpr std::uint64_t kPromiseMin = 8, kGainBytesMin = 4096;
constexpr std::uint8_t kWaitsInARowMax = 3;  // each costs round trips

}  // namespace

Reuse::Reuse(disk::FileSystem& disk, std::shared_ptr<const Index> index, Bitmap missing, std::vector<LocalCopy> copies)
    : disk_(disk),
      index_(std::move(index)),
      copies_(std::move(copies)),
      missing_(std::move(missing)),
      local_(static_cast<std::uint32_t>(index_->segments.size())),
      undecided_(local_.size()),
      reusable_(local_.size()) {
  copies_.resize(missing_.count() == 0 ? 0 : std::min(copies_.size(), kCopiesMax));
  if (copies_.empty()) return;
  places_.resize(local_.size());
  by_hash_.resize(local_.size());
  std::iota(by_hash_.begin(), by_hash_.end(), 0);
  std::ranges::stable_sort(by_hash_, {}, [&](std::uint32_t i) -> const BlobRef& { return index_->segments[i].plain; });

  for (std::size_t i = 0; i < copies_.size(); ++i) {
    const LocalCopy& copy = copies_[i];
    if (!copy.index) {
      unknown_.insert(unknown_.begin(), static_cast<std::uint16_t>(i));
      continue;
    }
    for (std::uint32_t s = 0; s < copy.index->segments.size(); ++s) {
      const Segment& segment = copy.index->segments[s];
      if (!copy.held || copy.held->test(s)) offer(segment.plain, {i, segment.offset});
    }
  }
  if (planned()) finish_plan();
}

// A segment that the new version has too needs no survey: its chunks seldom turn up elsewhere as well.
void Reuse::offer(const BlobRef& plain, Place place) {
  const auto same = std::ranges::equal_range(
      by_hash_, plain, {}, [&](std::uint32_t i) -> const BlobRef& { return index_->segments[i].plain; });
  if (same.empty() && copies_[place.copy].kind == LocalCopy::Kind::same_bundle)
    unsurveyed_.push_back({place, plain.bytes});
  for (const std::uint32_t segment : same) {
    if (!missing_.test(segment)) continue;
    if (!local_.set(segment)) break;  // these were all offered before
    places_[segment] = place;
  }
}

// Cuts a copy as its publisher would have, so that what has not changed gives the same segments.
void Reuse::cut_unknown_copy() {
  LocalCopy& copy = copies_[unknown_.back()];
  if (!copy.index) {
    copy.top = disk_.resolve(copy.top).value_or(copy.top);
    Result<Scan> found = scan(disk_, copy.top, {.unfit = Unfit::skip});
    copy.index = std::make_shared<const Index>(Index{.tree = found ? std::move(found->tree) : Tree{}});
    cut_bytes_ = 0;
  }
  const std::uint64_t left = copy.index->tree.total_bytes() - cut_bytes_;
  const std::size_t longest = segment_bytes_max(index_->segment_target);
  const Bytes batch = read({unknown_.back(), cut_bytes_}, std::min<std::uint64_t>(left, kStepBytes + longest));
  for (const ByteView segment : cut_segments(batch, index_->segment_target, batch.size() == left)) {
    offer(BlobRef::of(segment), {unknown_.back(), cut_bytes_});
    cut_bytes_ += segment.size();
  }
  if (batch.size() == left) unknown_.pop_back();
}

void Reuse::finish_plan() {
  Bitmap wanted = missing_;
  for (auto at = local_.find(true); at < local_.size(); at = local_.find(true, at + 1)) wanted.set(at, false);
  const auto own = std::ranges::find(copies_, LocalCopy::Kind::own, &LocalCopy::kind);
  // Of equal segments only the first is fetched.
  for (std::size_t i = 0, first = 0; i < by_hash_.size() && own != copies_.end(); ++i) {
    const Segment &segment = index_->segments[by_hash_[i]], &twin = index_->segments[by_hash_[first]];
    if (segment.plain != twin.plain) first = i;
    if (first == i || !wanted.set(by_hash_[i], false)) continue;
    places_[by_hash_[i]] = {static_cast<std::uint16_t>(own - copies_.begin()), twin.offset};
    leave_undecided(by_hash_[i], {by_hash_[first]});
  }
  by_hash_ = {};
  has_dropped_ = !unsurveyed_.empty();
  std::ranges::reverse(unsurveyed_);

  lookalikes_ = find_lookalikes(*index_, wanted, copies_);
  std::vector<std::uint8_t> depths(wanted.size());
  for (auto at = wanted.find(true); at < wanted.size(); at = wanted.find(true, at + 1)) {
    if (!try_lookalikes(at, depths)) reusable_.set(at, has_dropped_);
  }
}

bool Reuse::try_lookalikes(std::uint32_t segment, std::vector<std::uint8_t>& depths) {
  const std::vector<Slice> slices = index_->slices(segment);
  std::uint64_t all_bytes = 0, unsurveyed_bytes = 0;
  std::set<std::uint32_t> awaited;
  std::uint8_t depth = 0;
  for (const Slice& slice : slices) {
    const std::optional<Lookalike>& lookalike = lookalikes_[slice.entry];
    if (!lookalike) continue;
    const LocalCopy::Kind kind = copies_[lookalike->start.copy].kind;
    // Within a file that has stayed where it was, a new segment means an edit.
    if (kind == LocalCopy::Kind::same_bundle && lookalike->same_path && slices.size() == 1) continue;
    if (kind == LocalCopy::Kind::own) {
      const std::uint64_t start = lookalike->start.offset + slice.file_offset;
      const std::uint32_t first = index_->segment_at(start), last = index_->segment_at(start + slice.size - 1);
      const std::uint8_t deepest = std::ranges::max(std::span(depths).subspan(first, last + 1 - first));
      if (last >= segment || deepest == kWaitsInARowMax) continue;
      depth = std::max<std::uint8_t>(depth, deepest + 1);
      for (std::uint32_t at = first; at <= last; ++at) awaited.insert(at);
    }
    all_bytes += slice.size;
    if (kind != LocalCopy::Kind::same_bundle) unsurveyed_bytes += slice.size;
  }
  const std::uint64_t bytes = index_->segments[segment].plain.bytes;
  if (all_bytes < bytes && unsurveyed_bytes < bytes / kPromiseMin) return false;
  depths[segment] = depth;
  leave_undecided(segment, awaited);
  return true;
}

// A segment awaits only earlier ones, so no wait is circular.
void Reuse::leave_undecided(std::uint32_t segment, const std::set<std::uint32_t>& awaited) {
  undecided_.set(segment);
  for (const std::uint32_t earlier : awaited) {
    assert(earlier < segment);
    if (!missing_.test(earlier)) continue;
    waiters_.emplace(earlier, segment);
    ++awaited_[segment];
  }
  if (!awaited_.contains(segment)) decidable_.push_back(segment);
}

void Reuse::settle(std::uint32_t segment, bool held) {
  local_.set(segment, false);
  undecided_.set(segment, false);
  while (const auto waiter = held ? waiters_.extract(segment) : decltype(waiters_)::node_type{}) {
    if (--awaited_.at(waiter.mapped()) > 0) continue;
    awaited_.erase(waiter.mapped());
    decidable_.push_back(waiter.mapped());
  }
}

std::optional<std::uint32_t> Reuse::decide() {
  while (!decidable_.empty() && !undecided_.set(decidable_.front(), false)) decidable_.pop_front();
  if (decidable_.empty()) return std::nullopt;
  const std::uint32_t number = decidable_.front();
  decidable_.pop_front();
  const Segment& segment = index_->segments[number];
  const Bytes bytes = places_[number] ? Bytes{} : read_lookalikes(number);
  if (places_[number] || segment.plain.matches(bytes)) {
    local_.set(number);
    return number;
  }
  const std::vector<Slice> slices = index_->slices(number);
  std::uint64_t gain_bytes = 0;
  for (std::size_t i = 0; i < segment.slice_checks.size(); ++i) {
    const ByteView part = ByteView(bytes).subspan(slices[i].range_offset, slices[i].size);
    if (short_check(part) == segment.slice_checks[i]) gain_bytes += part.size();
  }
  reusable_.set(number, has_dropped_ || gain_bytes >= kGainBytesMin);
  return number;
}

Bytes Reuse::read_lookalikes(std::uint32_t segment) const {
  Bytes bytes(index_->segments[segment].plain.bytes);
  for (const Slice& slice : index_->slices(segment)) {
    const std::optional<Lookalike>& lookalike = lookalikes_[slice.entry];
    if (!lookalike) continue;
    const Bytes part = read({lookalike->start.copy, lookalike->start.offset + slice.file_offset}, slice.size);
    std::ranges::copy(part, bytes.begin() + static_cast<std::ptrdiff_t>(slice.range_offset));
  }
  return bytes;
}

void Reuse::survey(const Stretch& stretch) {
  const Bytes bytes = read(stretch.start, stretch.bytes);
  const Seams seams =
      seams_between(copies_[stretch.start.copy].index->tree.slices(stretch.start.offset, stretch.bytes));
  Place place = stretch.start;
  for (const ByteView chunk : cut_chunks(bytes, seams)) {
    if (chunks_.size() == kKnownChunksMax) return;
    chunks_.push_back({chunk_hash(chunk), place});
    chunks_sorted_ = false;
    place.offset += chunk.size();
  }
}

void Reuse::step() {
  if (!planned()) {
    cut_unknown_copy();
    if (planned()) finish_plan();
    return;
  }
  for (std::size_t done = 0; done < kStepBytes && !unsurveyed_.empty(); unsurveyed_.pop_back()) {
    survey(unsurveyed_.back());
    done += unsurveyed_.back().bytes;
  }
  if (chunks_.size() == kKnownChunksMax) unsurveyed_.clear();
}

// What cannot be read is left as zeros, and fails whatever hash it is held against.
Bytes Reuse::read(Place place, std::size_t bytes) const {
  const LocalCopy& copy = copies_[place.copy];
  const Tree& tree = copy.index->tree;
  Bytes out(bytes);
  const ByteSpan part = ByteSpan(out).first(std::min<std::uint64_t>(bytes, tree.total_bytes() - place.offset));
  if (copy.read) {
    copy.read(place.offset, part);
  } else {
    read_what_is_there(disk_, copy.top, tree, place.offset, part);
  }
  return out;
}

SharedBytes Reuse::read_whole(std::uint32_t segment) const {
  if (!local_.test(segment)) return nullptr;
  const BlobRef& wanted = index_->segments[segment].plain;
  Bytes plain = places_[segment] ? read(*places_[segment], wanted.bytes) : read_lookalikes(segment);
  if (wanted.matches(plain)) return std::make_shared<const Bytes>(std::move(plain));
  // Any other copy of this very version may still have it.
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    if (copies_[copy].index != index_ || copies_[copy].kind == LocalCopy::Kind::own) continue;
    plain = read(*(places_[segment] = {copy, index_->segments[segment].offset}), wanted.bytes);
    if (wanted.matches(plain)) return std::make_shared<const Bytes>(std::move(plain));
  }
  return nullptr;
}

std::optional<Reuse::Source> Reuse::source_of(std::uint32_t segment) const {
  if (!local_.test(segment) || !places_[segment]) return std::nullopt;
  const LocalCopy& copy = copies_[places_[segment]->copy];
  if (copy.kind != LocalCopy::Kind::same_bundle || copy.read) return std::nullopt;
  return Source{copy, places_[segment]->offset};
}

std::vector<Reuse::Range> Reuse::read_parts(std::uint32_t segment, ByteView chunk_list) {
  if (!chunks_sorted_) std::ranges::sort(chunks_, {}, &KnownChunk::hash);
  chunks_sorted_ = true;
  const Segment& wanted = index_->segments[segment];
  Bytes alike, ahead;  // chunks mostly lie in a row, so they are read many at a time
  Place ahead_from{};
  std::vector<Range> ranges;
  for (const Chunk& chunk : parse_chunk_list(wanted, chunk_list).value_or(std::vector<Chunk>{})) {
    std::optional<Bytes> part;
    const auto known = std::ranges::lower_bound(chunks_, chunk.hash, {}, &KnownChunk::hash);
    if (known != chunks_.end() && known->hash == chunk.hash) {
      const Place at = known->place;
      const bool follows = at.copy == ahead_from.copy && at.offset >= ahead_from.offset;
      if (!follows || at.offset + chunk.plain_bytes > ahead_from.offset + ahead.size())
        ahead = read(ahead_from = at, std::max<std::size_t>(chunk.plain_bytes, kReadAheadBytes));
      part = blob_part(wanted, chunk, ByteView(ahead).subspan(at.offset - ahead_from.offset, chunk.plain_bytes));
    }
    if (!part && alike.empty()) alike = read_lookalikes(segment);
    if (!part) part = blob_part(wanted, chunk, ByteView(alike).subspan(chunk.plain_offset, chunk.plain_bytes));
    if (!part) continue;
    if (ranges.empty() || ranges.back().offset + ranges.back().bytes.size() != chunk.blob_offset) {
      ranges.push_back({chunk.blob_offset, {}});
    }
    Writer(ranges.back().bytes).raw(*part);
  }
  return ranges;
}

}  // namespace kestrel::bundle
