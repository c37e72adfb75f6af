#include "bundle/reuse.hpp"

#include <numeric>

#include "bundle/cuts.hpp"
#include "bundle/duplicates.hpp"
#include "bundle/scan.hpp"
#include "bundle/stream.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kStepBytes = 4 << 20, kReadAheadBytes = 64 << 10;
constexpr std::size_t kCopiesMax = UINT16_MAX;
constexpr std::size_t kKnownChunksMax = 1 << 22;  // 64 MiB of memory, for about 15 GB of segments that changed
constexpr std::uint64_t kGainBytesMin = 4096;     // that a segment's list of chunks is worth fetching for
constexpr std::uint8_t kWaitsInARowMax = 3;       // each costs round trips
constexpr int kMissesMax = 2;                     // after which a large lookalike is read no further

// Of the files in a segment of several, how many bytes belong to those that pass their checks.
std::uint64_t bytes_that_agree(const Index& index, std::uint32_t segment, ByteView guess) {
  const std::vector<Slice> slices = index.slices(segment);
  const std::vector<std::uint16_t>& checks = index.segments[segment].slice_checks;
  std::uint64_t bytes = 0;
  for (std::size_t i = 0; i < checks.size(); ++i) {
    if (short_check(guess.subspan(slices[i].range_offset, slices[i].size)) == checks[i]) bytes += slices[i].size;
  }
  return bytes;
}

}  // namespace

Reuse::Reuse(disk::FileSystem& disk, std::shared_ptr<const Index> index, Bitmap missing, std::vector<LocalCopy> copies)
    : disk_(disk),
      index_(std::move(index)),
      copies_(std::move(copies)),
      missing_(std::move(missing)),
      local_(static_cast<std::uint32_t>(index_->segments.size())),
      undecided_(local_.size()),
      reusable_(local_.size()),
      guessed_(local_.size()) {
  copies_.resize(missing_.count() == 0 ? 0 : std::min(copies_.size(), kCopiesMax));
  if (copies_.empty()) return;
  places_.resize(local_.size());
  by_hash_.resize(local_.size());
  std::iota(by_hash_.begin(), by_hash_.end(), 0);
  std::ranges::stable_sort(by_hash_, {}, [&](std::uint32_t i) -> const BlobRef& { return index_->segments[i].plain; });

  for (std::size_t i = 0; i < copies_.size(); ++i) {
    const LocalCopy& copy = copies_[i];
    if (copy.kind == LocalCopy::Kind::own) own_ = static_cast<std::uint16_t>(i);
    if (!copy.index) {
      unknown_.insert(unknown_.begin(), static_cast<std::uint16_t>(i));
      continue;
    }
    for (std::uint32_t s = 0; s < copy.index->segments.size(); ++s) {
      const Segment& segment = copy.index->segments[s];
      if (!copy.held || copy.held->test(s)) offer(segment.plain, {i, segment.offset});
      if (copy.remnants && copy.remnants->test(s)) dropped_.push_back({{i, segment.offset}, segment.plain.bytes, true});
    }
  }
  if (planned()) finish_plan();
}

// A segment that the new version has too needs no survey: its chunks seldom turn up elsewhere as well.
void Reuse::offer(const BlobRef& plain, Place place) {
  const auto same = std::ranges::equal_range(
      by_hash_, plain, {}, [&](std::uint32_t i) -> const BlobRef& { return index_->segments[i].plain; });
  if (same.empty() && copies_[place.copy].kind == LocalCopy::Kind::same_bundle)
    dropped_.push_back({place, plain.bytes});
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
    const auto seen = std::make_shared<std::pair<std::string, Tree>>(copy.top, Tree{});
    const bool answered = attempt(unknown_.back(), [seen](disk::FileSystem& disk) {
      auto& [top, tree] = *seen;
      top = disk.resolve(top).value_or(top);
      if (Result<Scan> found = scan(disk, top, {.unfit = Unfit::skip})) tree = std::move(found->tree);
    });
    if (answered) copy.top = seen->first;
    copy.index = std::make_shared<const Index>(Index{.tree = answered ? std::move(seen->second) : Tree{}});
    cut_bytes_ = 0;
  }
  const std::uint64_t left = copy.index->tree.total_bytes() - cut_bytes_;
  const std::size_t longest = segment_bytes_max(index_->segment_target);
  const Bytes batch = read({unknown_.back(), cut_bytes_}, std::min<std::uint64_t>(left, kStepBytes + longest));
  for (const ByteView segment : cut_segments(batch, index_->segment_target, batch.size() == left)) {
    offer(BlobRef::of(segment, index_->hashing()), {unknown_.back(), cut_bytes_});
    cut_bytes_ += segment.size();
  }
  if (batch.size() == left || hung_.contains(unknown_.back())) unknown_.pop_back();
}

void Reuse::finish_plan() {
  Bitmap wanted = missing_;
  for (auto at = local_.find(true); at < local_.size(); at = local_.find(true, at + 1)) wanted.set(at, false);
  // Of equal segments only the first is fetched.
  for (std::size_t i = 0, first = 0; i < by_hash_.size() && own_; ++i) {
    const Segment &segment = index_->segments[by_hash_[i]], &twin = index_->segments[by_hash_[first]];
    if (segment.plain != twin.plain) first = i;
    if (first == i || !wanted.set(by_hash_[i], false)) continue;
    places_[by_hash_[i]] = {*own_, twin.offset};
    leave_undecided(by_hash_[i], {by_hash_[first]});
  }
  by_hash_ = {};

  lookalikes_ = find_lookalikes(*index_, wanted, copies_);
  std::vector<std::uint8_t> depths(wanted.size());
  for (auto at = wanted.find(true); at < wanted.size(); at = wanted.find(true, at + 1)) {
    const std::set<std::uint32_t> sources = sources_to_await(at, depths);
    if (!sources.empty() || has_promising_lookalikes(at)) {
      leave_undecided(at, sources);
    } else {
      reusable_.set(at, !dropped_.empty());
    }
  }
}

bool Reuse::has_promising_lookalikes(std::uint32_t segment) const {
  if (lookalikes_.empty()) return false;
  const std::vector<Slice> slices = index_->slices(segment);
  std::uint64_t all_bytes = 0, unsurveyed_bytes = 0;
  for (const Slice& slice : slices) {
    const auto found = lookalikes_.find(slice.entry);
    if (found == lookalikes_.end()) continue;
    const bool is_surveyed = copies_[found->second.start.copy].kind == LocalCopy::Kind::same_bundle;
    // Within a file that has stayed where it was, a new segment means an edit.
    if (is_surveyed && found->second.same_path && slices.size() == 1) continue;
    all_bytes += slice.size;
    if (!is_surveyed) unsurveyed_bytes += slice.size;
  }
  return all_bytes == index_->segments[segment].plain.bytes || unsurveyed_bytes >= kGainBytesMin;
}

std::set<std::uint32_t> Reuse::sources_to_await(std::uint32_t segment, std::vector<std::uint8_t>& depths) const {
  if (!own_) return {};
  std::set<std::uint32_t> sources;
  std::uint64_t covered_bytes = 0;
  std::uint8_t depth = 0;
  for (const Duplicate& part : duplicates_in(*index_, segment)) {
    const std::uint32_t first = index_->segment_at(part.source), last = index_->segment_at(part.source + part.size - 1);
    const std::uint8_t deepest = std::ranges::max(std::span(depths).subspan(first, last + 1 - first));
    if (deepest == kWaitsInARowMax) continue;
    depth = std::max<std::uint8_t>(depth, deepest + 1);
    for (std::uint32_t at = first; at <= last; ++at) sources.insert(at);
    covered_bytes += part.size;
  }
  // In an update, the rest of it may be far cheaper by a patch, which leaves out whatever is undecided.
  if (covered_bytes < index_->segments[segment].plain.bytes / (dropped_.empty() ? kDuplicatedPartMin : 1)) return {};
  depths[segment] = depth;
  return sources;
}

// A segment awaits only earlier ones, so no wait is circular.
void Reuse::leave_undecided(std::uint32_t segment, const std::set<std::uint32_t>& awaited) {
  undecided_.set(segment);
  std::size_t count = 0;
  for (const std::uint32_t earlier : awaited) {
    assert(earlier < segment);
    if (!missing_.test(earlier)) continue;
    waiters_.emplace(earlier, segment);
    ++count;
  }
  if (!awaited.empty()) awaited_[segment] = count;
  if (count == 0) decidable_.push_back(segment);
}

void Reuse::settle(std::uint32_t segment, bool held) {
  local_.set(segment, false);
  undecided_.set(segment, false);
  while (const auto waiter = held ? waiters_.extract(segment) : decltype(waiters_)::node_type{}) {
    if (--awaited_.at(waiter.mapped()) == 0) decidable_.push_back(waiter.mapped());
  }
}

std::optional<std::uint32_t> Reuse::decide() {
  while (!decidable_.empty() && !undecided_.set(decidable_.front(), false)) decidable_.pop_front();
  if (decidable_.empty()) return std::nullopt;
  const std::uint32_t segment = decidable_.front();
  decidable_.pop_front();
  const std::vector<Slice> slices = index_->slices(segment);
  const bool repeats = awaited_.contains(segment);
  int uncounted = 0;
  int& misses = slices.size() == 1 && !repeats ? misses_[slices.front().entry] : uncounted;
  bool whole = places_[segment].has_value(), partly = !dropped_.empty() || repeats;
  for (const Bytes& guess : whole || misses > kMissesMax ? std::vector<Bytes>{} : read_guesses(segment)) {
    whole = whole || index_->segments[segment].plain.matches(guess);
    partly = partly || bytes_that_agree(*index_, segment, guess) >= kGainBytesMin;
  }
  misses += whole ? -1 : 1;
  local_.set(segment, whole);
  guessed_.set(segment, whole);
  reusable_.set(segment, !whole && partly);
  return segment;
}

std::vector<Bytes> Reuse::read_guesses(std::uint32_t segment) const {
  const Segment& wanted = index_->segments[segment];
  std::vector<Bytes> guesses;
  const auto fill = [&](std::uint64_t at, Place from, std::uint64_t size) {
    std::ranges::copy(read(from, size), ByteSpan(guesses.back()).subspan(at).begin());
  };
  for (const Slice& slice : index_->slices(segment)) {
    const auto found = lookalikes_.find(slice.entry);
    if (found == lookalikes_.end()) continue;
    if (guesses.empty()) guesses.emplace_back(wanted.plain.bytes);
    fill(slice.range_offset, {found->second.start.copy, found->second.start.offset + slice.file_offset}, slice.size);
  }
  const std::vector<Duplicate> parts = duplicates_in(*index_, segment);
  if (!own_ || parts.empty()) return guesses;
  guesses.push_back(guesses.empty() ? Bytes(wanted.plain.bytes) : guesses.back());
  for (const Duplicate& part : parts) fill(part.offset - wanted.offset, {*own_, part.source}, part.size);
  return guesses;
}

void Reuse::survey(const Stretch& stretch) {
  if (hung_.contains(stretch.start.copy)) return;
  const Bytes bytes = read(stretch.start, stretch.bytes);
  const Seams seams =
      seams_between(copies_[stretch.start.copy].index->tree.slices(stretch.start.offset, stretch.bytes));
  for (const ByteView chunk : cut_chunks(bytes, seams, stretch.has_gaps)) {
    if (chunks_.size() == kKnownChunksMax) return;
    const auto offset = static_cast<std::uint64_t>(chunk.data() - bytes.data());
    chunks_.push_back({chunk_hash(chunk), {stretch.start.copy, stretch.start.offset + offset}});
    chunks_sorted_ = false;
  }
}

std::optional<Reuse::Place> Reuse::find_surveyed(const Chunk& chunk) {
  if (!std::exchange(chunks_sorted_, true)) std::ranges::sort(chunks_, {}, &KnownChunk::hash);
  const auto known = std::ranges::lower_bound(chunks_, chunk.hash, {}, &KnownChunk::hash);
  return known == chunks_.end() || known->hash != chunk.hash ? std::nullopt : std::optional(known->place);
}

void Reuse::step() {
  if (!planned()) {
    cut_unknown_copy();
    if (planned()) finish_plan();
    return;
  }
  for (std::size_t done = 0; done < kStepBytes && surveyed_ < dropped_.size(); ++surveyed_) {
    survey(dropped_[surveyed_]);
    done += dropped_[surveyed_].bytes;
  }
  if (chunks_.size() == kKnownChunksMax) surveyed_ = dropped_.size();
}

bool Reuse::attempt(std::size_t copy, const std::function<void(disk::FileSystem&)>& task) const {
  if (!copies_[copy].guard) {
    task(disk_);
  } else if (!hung_.contains(copy) && !copies_[copy].guard(copies_[copy].top, task)) {
    hung_.insert(copy);
  }
  return !hung_.contains(copy);
}

// What cannot be read is left as zeros, and fails whatever hash it is held against.
Bytes Reuse::read(Place place, std::size_t bytes) const {
  const LocalCopy& copy = copies_[place.copy];
  const auto out = std::make_shared<Bytes>(bytes);
  const ByteSpan part =
      ByteSpan(*out).first(std::min<std::uint64_t>(bytes, copy.index->tree.total_bytes() - place.offset));
  if (copy.read) {
    copy.read(place.offset, part);
    return std::move(*out);
  }
  const auto fill = [out, part, place, top = copy.top, index = copy.index](disk::FileSystem& disk) {
    read_what_is_there(disk, top, index->tree, place.offset, part);
  };
  return attempt(place.copy, fill) ? std::move(*out) : Bytes(bytes);
}

SharedBytes Reuse::read_whole(std::uint32_t segment, Recogniser* recogniser) const {
  if (!local_.test(segment)) return nullptr;
  if (SharedBytes zeros = zeros_of(*index_, segment)) return zeros;
  const BlobRef& wanted = index_->segments[segment].plain;
  std::vector<Bytes> guesses = places_[segment] ? std::vector<Bytes>{} : read_guesses(segment);
  if (places_[segment]) guesses.push_back(read(*places_[segment], wanted.bytes));
  const auto right = std::ranges::find_if(guesses, [&](const Bytes& guess) {
    return recogniser != nullptr ? recogniser->matches(segment, wanted, guess) : wanted.matches(guess);
  });
  return right == guesses.end() ? nullptr : std::make_shared<const Bytes>(std::move(*right));
}

std::optional<Reuse::Source> Reuse::source_of(std::uint32_t segment) const {
  if (!local_.test(segment) || !places_[segment]) return std::nullopt;
  const LocalCopy& copy = copies_[places_[segment]->copy];
  if (copy.kind == LocalCopy::Kind::own) return std::nullopt;
  return Source{&copy, places_[segment]->offset};
}

bool Reuse::has_guesses(std::uint32_t segment) const {
  return awaited_.contains(segment) || has_promising_lookalikes(segment);
}

std::optional<std::vector<Reuse::Stretch>> Reuse::sources_of(std::uint32_t segment, const SharedBytes& chunk_list) {
  const Segment& wanted = index_->segments[segment];
  if (!places_.empty() && places_[segment]) return std::vector{Stretch{*places_[segment], wanted.plain.bytes}};
  if (undecided_.test(segment) || (reusable_.test(segment) && !(chunk_list && surveyed()))) return std::nullopt;
  std::vector<Stretch> sources;
  const auto add = [&](Place place, std::uint64_t bytes) {
    const bool follows = !sources.empty() && sources.back().start.copy == place.copy &&
                         sources.back().start.offset + sources.back().bytes == place.offset;
    (follows ? sources.back() : sources.emplace_back(place, 0)).bytes += static_cast<std::uint32_t>(bytes);
  };
  const auto add_lookalikes = [&](std::uint32_t offset, std::uint32_t bytes) {
    for (const Slice& slice : index_->tree.slices(wanted.offset + offset, bytes)) {
      if (const auto found = lookalikes_.find(slice.entry); found != lookalikes_.end())
        add({found->second.start.copy, found->second.start.offset + slice.file_offset}, slice.size);
    }
  };
  if (guessed_.test(segment)) add_lookalikes(0, wanted.plain.bytes);
  if (!reusable_.test(segment)) return sources;
  const bool guesses = has_guesses(segment);
  for (const Chunk& chunk : parse_chunk_list(wanted, *chunk_list).value_or(std::vector<Chunk>{})) {
    if (const std::optional<Place> place = find_surveyed(chunk)) {
      add(*place, chunk.plain_bytes);
    } else if (guesses) {
      add_lookalikes(chunk.plain_offset, chunk.plain_bytes);
    }
  }
  return sources;
}

std::vector<Reuse::Range> Reuse::read_parts(std::uint32_t segment, ByteView chunk_list) {
  const Segment& wanted = index_->segments[segment];
  Bytes ahead;  // chunks mostly lie in a row, so they are read many at a time
  Place ahead_from{};
  const auto read_surveyed = [&](const Chunk& chunk) -> std::optional<Bytes> {
    const std::optional<Place> known = find_surveyed(chunk);
    if (!known) return std::nullopt;
    const Place at = *known;
    const bool follows = at.copy == ahead_from.copy && at.offset >= ahead_from.offset;
    if (!follows || at.offset + chunk.plain_bytes > ahead_from.offset + ahead.size())
      ahead = read(ahead_from = at, std::max<std::size_t>(chunk.plain_bytes, kReadAheadBytes));
    return blob_part(wanted, chunk, ByteView(ahead).subspan(at.offset - ahead_from.offset, chunk.plain_bytes));
  };
  std::vector<Bytes> guesses = has_guesses(segment) ? read_guesses(segment) : std::vector<Bytes>{};
  if (looks_in_place_ && own_) guesses.push_back(read({*own_, wanted.offset}, wanted.plain.bytes));
  std::vector<Range> ranges;
  for (const Chunk& chunk : parse_chunk_list(wanted, chunk_list).value_or(std::vector<Chunk>{})) {
    std::optional<Bytes> part = read_surveyed(chunk);
    for (const ByteView guess : guesses) {
      if (!part) part = blob_part(wanted, chunk, guess.subspan(chunk.plain_offset, chunk.plain_bytes));
    }
    if (!part) continue;
    if (ranges.empty() || ranges.back().offset + ranges.back().bytes.size() != chunk.blob_offset) {
      ranges.push_back({chunk.blob_offset, {}});
    }
    Writer(ranges.back().bytes).raw(*part);
  }
  return ranges;
}

}  // namespace kestrel::bundle
