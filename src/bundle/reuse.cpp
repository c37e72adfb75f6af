#include "bundle/reuse.hpp"

#include <numeric>

#include "bundle/cuts.hpp"
#include "bundle/scan.hpp"
#include "bundle/stream.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kStepBytes = 4 << 20;
constexpr std::size_t kCopiesMax = UINT16_MAX;
constexpr std::size_t kKnownChunksMax = 1 << 22;  // 64 MiB of memory, for about 15 GB of segments that changed

}  // namespace

Reuse::Reuse(disk::FileSystem& disk, std::shared_ptr<const Index> index, Bitmap missing, std::vector<LocalCopy> copies)
    : disk_(disk),
      index_(std::move(index)),
      copies_(std::move(copies)),
      missing_(std::move(missing)),
      local_(static_cast<std::uint32_t>(index_->segments.size())),
      reusable_(local_.size()) {
  copies_.resize(missing_.count() == 0 ? 0 : std::min(copies_.size(), kCopiesMax));
  if (copies_.empty()) return;
  places_.resize(local_.size());
  by_hash_.resize(local_.size());
  std::iota(by_hash_.begin(), by_hash_.end(), 0);
  std::ranges::sort(by_hash_, {}, [&](std::uint32_t i) -> const BlobRef& { return index_->segments[i].plain; });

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
  if (same.empty()) unsurveyed_.push_back({place, plain.bytes});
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
    offer(BlobRef::of(segment), {unknown_.back(), cut_bytes_});
    cut_bytes_ += segment.size();
  }
  if (batch.size() == left || hung_.contains(unknown_.back())) unknown_.pop_back();
}

void Reuse::finish_plan() {
  by_hash_ = {};
  for (std::uint32_t segment = 0; segment < local_.size() && !unsurveyed_.empty(); ++segment) {
    reusable_.set(segment, missing_.test(segment) && !local_.test(segment));
  }
  if (reusable_.count() == 0) unsurveyed_.clear();
  std::ranges::reverse(unsurveyed_);
}

void Reuse::survey(const Stretch& stretch) {
  if (hung_.contains(stretch.start.copy)) return;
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

std::optional<Reuse::Whole> Reuse::read_whole(std::uint32_t segment) const {
  if (!local_.test(segment)) return std::nullopt;
  const BlobRef& wanted = index_->segments[segment].plain;
  const Place place = places_[segment];
  auto plain = std::make_shared<const Bytes>(read(place, wanted.bytes));
  if (!wanted.matches(*plain)) return std::nullopt;
  return Whole{std::move(plain), &copies_[place.copy], place.offset};
}

std::vector<Reuse::Range> Reuse::read_parts(std::uint32_t segment, ByteView chunk_list) {
  if (!chunks_sorted_) std::ranges::sort(chunks_, {}, &KnownChunk::hash);
  chunks_sorted_ = true;
  const Segment& wanted = index_->segments[segment];
  std::vector<Range> ranges;
  for (const Chunk& chunk : parse_chunk_list(wanted, chunk_list).value_or(std::vector<Chunk>{})) {
    const auto known = std::ranges::lower_bound(chunks_, chunk.hash, {}, &KnownChunk::hash);
    if (known == chunks_.end() || known->hash != chunk.hash) continue;
    const std::optional<Bytes> part = blob_part(wanted, chunk, read(known->place, chunk.plain_bytes));
    if (!part) continue;
    if (ranges.empty() || ranges.back().offset + ranges.back().bytes.size() != chunk.blob_offset) {
      ranges.push_back({chunk.blob_offset, {}});
    }
    Writer(ranges.back().bytes).raw(*part);
  }
  return ranges;
}

}  // namespace kestrel::bundle
