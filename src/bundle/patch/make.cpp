#include "bundle/patch/make.hpp"

#include <atomic>
#include <set>

#include "bundle/chunk_list.hpp"
#include "bundle/patch/members.hpp"
#include "bundle/patch/meter.hpp"
#include "bundle/patch/record.hpp"
#include "bundle/patch/resemblance.hpp"

namespace kestrel::patch {
namespace {

constexpr std::uint64_t kBlockBytes = 1 << 20, kDictionaryBytes = 3 << 20;
constexpr std::uint64_t kLikelyMarginBytes = 64 << 10;
constexpr std::uint64_t kNeedsGapMin = 64 << 10;  // nearer ranges are listed as one
constexpr std::size_t kBlocksPerBatch = 128;
constexpr std::uint64_t kRecordBytesMax = 256 << 20;  // each is held in memory until it is known to spare something
// A record this short is kept even if it spares less, or its segment would have to be fetched whole for its sake.
constexpr std::uint64_t kRecordBytesFree = 256;
// What a patch leaves out comes in a second round, so its records may be dearer by one part in this many of the whole.
constexpr std::uint64_t kSlackShare = 50;
// A list and a segment that is mostly known each travel as whole packets, with a surplus.
constexpr std::uint64_t kListExtraBytes = 2 << 10;
// Bytes that are new and do not shrink travel as well in their own segments. But those come in a second round, so a
// patch takes in up to this many, if they are the lesser part of the change.
constexpr std::uint64_t kNoiseBytesMax = 128 << 20;
constexpr double kPassShare = 0.04;  // of the time, for each pass before the blocks are coded
static_assert(kBlockBytes * 3 / 2 <= kBlockBytesMax && kDictionaryBytes <= kDictionaryBytesMax);

std::size_t number_of(const auto& element, const auto& all) { return &element - all.data(); }

// A version's stream, which fails where a segment does not have its signed bytes. Each is checked once.
class CheckedStream {
 public:
  explicit CheckedStream(const Version& version) : version_(version), verdicts_(version.index.segments.size()) {}

  Result<Bytes> segment(const bundle::Segment& wanted) {
    Bytes plain(wanted.plain.bytes);
    std::atomic<Verdict>& verdict = verdicts_[number_of(wanted, version_.index.segments)];
    const bool sound =
        version_.read(wanted.offset, plain) && (verdict == Verdict::sound || wanted.plain.matches(plain));
    verdict = sound ? Verdict::sound : Verdict::damaged;
    if (!sound) return damaged();
    return plain;
  }

  ReadAt reader() {
    return [this](std::uint64_t offset, ByteSpan out) -> Status {
      for (const bundle::Segment& one : meeting(version_.index.segments, {offset, out.size()}, range_of)) {
        const Verdict verdict = verdicts_[number_of(one, version_.index.segments)];
        if (verdict == Verdict::damaged || (verdict == Verdict::unread && !segment(one))) return damaged();
      }
      return version_.read(offset, out);
    };
  }

 private:
  enum class Verdict : std::uint8_t { unread, sound, damaged };
  static tl::unexpected<Error> damaged() { return failure(Error::Kind::damaged, "a segment has changed"); }

  const Version& version_;
  std::vector<std::atomic<Verdict>> verdicts_;
};

using Offsets = std::map<bundle::BlobRef, std::uint64_t>;

Offsets offsets_of(const bundle::Index& index) {
  Offsets offsets;
  for (const bundle::Segment& segment : index.segments) offsets.emplace(segment.plain, segment.offset);
  return offsets;
}

Side side_of(const Version& version, CheckedStream& stream, const Offsets& others) {
  Side side{version.index, stream.reader(), {}};
  for (const bundle::Segment& segment : version.index.segments) {
    if (!others.contains(segment.plain)) side.changed.add(range_of(segment));
  }
  return side;
}

// A file may have been edited while a copy of it stays, so a segment that has become rarer counts as dropped, once.
Side base_side_of(const Version& base, CheckedStream& stream, const bundle::Index& target) {
  Side side = side_of(base, stream, offsets_of(target));
  std::map<bundle::BlobRef, std::int64_t> left;
  for (const bundle::Segment& segment : target.segments) ++left[segment.plain];
  for (const bundle::Segment& segment : base.index.segments) {
    if (left[segment.plain]-- == 0) side.changed.add(range_of(segment));
  }
  return side;
}

std::vector<const bundle::Segment*> changed_segments(const Side& side) {
  std::vector<const bundle::Segment*> changed;
  for (const Range& range : side.changed.all()) {
    for (const bundle::Segment& segment : meeting(side.index.segments, range, range_of)) changed.push_back(&segment);
  }
  return changed;
}

// One block of a record, from its place in the target to its bytes.
struct Block {
  Range target;               // of the whole record
  bool first, last;           // of that
  std::vector<Range> ranges;  // of the target's expansion

  std::optional<Bytes> coded;  // unless it has failed, or is not worth making
  RangeSet needs;
};

class Maker {
 public:
  Maker(const Version& base, const Version& target, const MakeOptions& options)
      : options_(options),
        base_stream_(base),
        target_stream_(target),
        in_base_(offsets_of(base.index)),
        base_(base_side_of(base, base_stream_, target.index)),
        target_(side_of(target, target_stream_, in_base_)),
        meter_(options.parallel, options.progress, std::max(bytes_of(base_), bytes_of(target_))),
        each_(meter_.pass(kPassShare)),
        members_(options.effort.members ? find_changed_members(base_, target_, each_) : ChangedMembers{}),
        old_(base_.read, base.index.tree.total_bytes(), members_.base),
        new_(target_.read, target.index.tree.total_bytes(), members_.target),
        resemblance_(old_.size(), bytes_of(base_) + old_.size() - base.index.tree.total_bytes()) {}

  Result<Table> run() {
    table_ = {.base_bytes = base_.index.tree.total_bytes(), .deflater = Deflater::fingerprint()};
    for (const Member& member : members_.target) {
      if (member.setting == kTranscribed && options_.note_foreign) options_.note_foreign(member.packed);
    }
    price_segments(survey_base());
    slack_ = price_of({0, target_.index.tree.total_bytes()}) / kSlackShare;
    takes_noise_ = noise_bytes() <= std::min(kNoiseBytesMax, bytes_of(target_) / 2);
    std::vector<Block> blocks = cut_blocks();
    const double block_share = meter_.share_left() / static_cast<double>(std::max<std::size_t>(blocks.size(), 1));
    for (std::size_t done = 0; done < blocks.size(); done += kBlocksPerBatch) {
      const std::span batch = std::span(blocks).subspan(done, std::min(kBlocksPerBatch, blocks.size() - done));
      meter_.pass(block_share * static_cast<double>(batch.size()))(batch.size(),
                                                                   [&](std::size_t i) { code(batch[i]); });
      for (Block& block : batch) KESTREL_TRY(gather(std::move(block)));
    }
    add_copies(target_.index.tree.total_bytes());
    table_.members = std::move(members_.base);
    if (written_ == 0) table_.members.clear();
    return std::move(table_);
  }

 private:
  static std::uint64_t bytes_of(const Side& side) { return side.changed.bytes_within({0, UINT64_MAX}); }

  // Samples what the target has dropped, and returns the sorted hashes of its chunks.
  std::vector<std::uint32_t> survey_base() {
    const std::vector<const bundle::Segment*> dropped = changed_segments(base_);
    std::vector<std::uint32_t> chunks;
    std::mutex mutex;
    each_(dropped.size(), [&](std::size_t i) {
      const Result<Bytes> plain = base_stream_.segment(*dropped[i]);
      if (!plain) return;
      resemblance_.add(dropped[i]->offset, *plain);
      const auto its_chunks = probe_chunks(*dropped[i], *plain);
      const std::scoped_lock lock(mutex);
      for (const auto& [hash, bytes] : its_chunks) chunks.push_back(hash);
    });
    const Range inflated = Range::between(table_.base_bytes, old_.size());
    each_(divide_up(inflated.size, kBlockBytes), [&](std::size_t i) {
      const Range range = inflated.within({inflated.offset + i * kBlockBytes, kBlockBytes});
      if (const Result<Bytes> plain = old_.read({&range, 1})) resemblance_.add(range.offset, *plain);
    });
    each_(Resemblance::kBuckets, [&](std::size_t bucket) { resemblance_.sort(bucket); });
    std::ranges::sort(chunks);
    return chunks;
  }

  // What each changed segment costs without a patch: its list, and the chunks that the base lacks.
  void price_segments(const std::vector<std::uint32_t>& old_chunks) {
    const std::vector<const bundle::Segment*> changed = changed_segments(target_);
    prices_.resize(target_.index.segments.size());
    std::set<std::uint32_t> probes;  // the lowest hashes, which are as good as a random sample
    std::mutex mutex;
    each_(changed.size(), [&](std::size_t i) {
      const bundle::Segment& segment = *changed[i];
      const Result<Bytes> plain = target_stream_.segment(segment);
      if (!plain) return;
      auto chunks = probe_chunks(segment, *plain);
      std::erase_if(chunks, [&](const auto& chunk) { return std::ranges::binary_search(old_chunks, chunk.first); });
      std::uint64_t novel = 0;
      const std::scoped_lock lock(mutex);
      for (const auto& [hash, bytes] : chunks) {
        novel += bytes;
        probes.insert(hash);
        if (probes.size() > kProbesMax) probes.erase(std::prev(probes.end()));
      }
      const std::size_t number = number_of(segment, target_.index.segments);
      prices_[number] = novel * segment.blob.bytes / segment.plain.bytes +
                        (old_chunks.empty() ? 0 : segment.chunk_list.bytes + kListExtraBytes);
      if (!options_.prices_max.empty())
        prices_[number] = std::min(prices_[number], options_.prices_max[number] + kListExtraBytes);
    });
    table_.probes.assign(probes.begin(), probes.end());
  }

  // At most: the segments that do not shrink, and have no chunk of the base.
  [[nodiscard]] std::uint64_t noise_bytes() const {
    std::uint64_t bytes = 0;
    for (const bundle::Segment& segment : target_.index.segments) {
      if (!segment.packed() && prices_[number_of(segment, target_.index.segments)] >= segment.plain.bytes)
        bytes += segment.plain.bytes;
    }
    return bytes;
  }

  [[nodiscard]] std::uint64_t price_of(const Range& range) const {
    std::uint64_t price = 0;
    for (const bundle::Segment& segment : meeting(target_.index.segments, range, range_of)) {
      price += prices_[number_of(segment, target_.index.segments)] * range.within(range_of(segment)).size /
               segment.plain.bytes;
    }
    return price;
  }

  [[nodiscard]] std::span<const Member> members_of(const Range& range) const {
    return meeting(members_.target, range, &Member::packed);
  }

  // A record ends where a segment or a member does, and never inside a member.
  [[nodiscard]] std::uint64_t next_end(std::uint64_t at) const {
    const std::uint64_t segment_end = target_.index.segments[target_.index.segment_at(at)].end();
    const std::span<const Member> members = members_of(Range::between(at, segment_end));
    return members.empty() ? segment_end : members.front().packed.end();
  }

  // The target's bytes as the blocks have them: with each member inflated in its place.
  [[nodiscard]] std::vector<Range> inflated(const Range& range) const {
    std::vector<Range> ranges;
    std::uint64_t at = range.offset;
    for (const Member& member : members_of(range)) {
      ranges.push_back(Range::between(std::exchange(at, member.packed.end()), member.packed.offset));
      ranges.push_back(new_.plain_of(number_of(member, members_.target)));
    }
    ranges.push_back(Range::between(at, range.end()));
    return ranges;
  }

  [[nodiscard]] std::uint64_t inflated_bytes(const Range& range) const {
    std::uint64_t bytes = range.size;
    for (const Member& member : members_of(range)) bytes += member.plain_bytes - member.packed.size;
    return bytes;
  }

  [[nodiscard]] std::vector<Block> cut_blocks() const {
    RangeSet changed = target_.changed;
    for (const Member& member : members_.target) changed.add(member.packed);
    std::vector<Block> blocks;
    for (const Range& run : changed.all()) {
      std::uint64_t start = run.offset, bytes = 0;
      for (std::uint64_t at = start; at < run.end();) {
        const Range next = Range::between(at, std::min(next_end(at), run.end()));
        if (bytes > 0 && bytes + inflated_bytes(next) > kBlockBytes * 3 / 2) {
          cut_record(Range::between(std::exchange(start, at), at), std::exchange(bytes, 0), blocks);
        }
        bytes += inflated_bytes(next);
        at = next.end();
        if (bytes >= kBlockBytes || at == run.end()) {
          cut_record(Range::between(std::exchange(start, at), at), std::exchange(bytes, 0), blocks);
        }
      }
    }
    return blocks;
  }

  void cut_record(const Range& target, std::uint64_t bytes, std::vector<Block>& blocks) const {
    const std::uint64_t block_bytes = divide_up(bytes, divide_up(bytes, kBlockBytes * 3 / 2));
    blocks.push_back({target, true, false});
    std::uint64_t room = block_bytes;
    for (Range range : inflated(target)) {
      while (range.size > 0) {
        if (room == 0) blocks.push_back({target, false, false}), room = block_bytes;
        const Range taken = blocks.back().ranges.emplace_back(range.offset, std::min(range.size, room));
        room -= taken.size;
        range = Range::between(taken.end(), range.end());
      }
    }
    blocks.back().last = true;
  }

  // The same places in the base's files of the same names.
  [[nodiscard]] std::vector<Range> likely_origins(const Range& range) const {
    const bundle::Tree &before = base_.index.tree, &after = target_.index.tree;
    std::vector<Range> origins;
    for (const bundle::Slice& slice : after.slices(range.offset, range.size)) {
      const std::optional<std::uint32_t> same = before.find(after.path(slice.entry));
      if (!same) continue;
      const bundle::Entry& file = before.entries()[*same];
      const double scale = static_cast<double>(file.size) / static_cast<double>(after.entries()[slice.entry].size);
      const auto offset = static_cast<std::uint64_t>(static_cast<double>(slice.file_offset) * scale);
      const Range near{file.offset + offset - std::min(offset, kLikelyMarginBytes),
                       slice.size + 2 * kLikelyMarginBytes};
      origins.push_back(near.within({file.offset, file.size}));
    }
    return origins;
  }

  // For a block with members, those of the base that lie there. One that is too long to take gives no hint.
  [[nodiscard]] std::vector<Range> likely_origins(const Block& block) const {
    std::vector<Range> origins = likely_origins(block.target);
    if (members_of(block.target).empty()) return origins;
    std::vector<Range> plain;
    for (const Range& origin : origins) {
      for (const Member& member : meeting(members_.base, origin, &Member::packed)) {
        if (member.plain_bytes < kDictionaryBytes) plain.push_back(old_.plain_of(number_of(member, members_.base)));
      }
    }
    return plain;
  }

  [[nodiscard]] bool is_whole_segments(const Range& range) const {
    const auto segments = meeting(target_.index.segments, range, range_of);
    return range == Range::between(segments.front().offset, segments.back().end());
  }

  void code(Block& block) {
    const Result<Bytes> plain = new_.read(block.ranges);
    if (!plain) return;
    const bool opened = !members_of(block.target).empty();
    // Bytes that do not compress and share no window with the base will not nearly agree with it either.
    const bool shrinks =
        std::ranges::any_of(meeting(target_.index.segments, block.target, range_of), &bundle::Segment::packed);
    const std::vector<Range> ranges =
        resemblance_.find(*plain, shrinks || opened ? likely_origins(block) : std::vector<Range>{}, kDictionaryBytes);
    if (ranges.empty() && !opened && !(shrinks && options_.compress) && !takes_noise_ &&
        is_whole_segments(block.target))
      return;
    const Result<Bytes> dictionary = old_.read(ranges);
    if (!dictionary) return;
    append_block(block.coded.emplace(), *plain, ranges, *dictionary, options_.effort);
    block.needs = old_.origins(ranges);
  }

  // A record is kept only if it spares something.
  Status gather(Block block) {
    if (block.first) {
      add_copies(block.target.offset);
      part_ = {.kind = Part::Kind::record, .target = block.target, .record = {written_, 0}};
      part_.spared_bytes = price_of(block.target);
      for (const Member& member : members_of(block.target)) part_.deflated_bytes += member.plain_bytes;
      needs_ = {};
      write_layout(pending_ = {}, block.target, members_of(block.target));
    }
    if (block.coded) Writer(pending_).raw(*block.coded);
    if (!block.coded || pending_.size() >= std::min(part_.spared_bytes + kRecordBytesFree + slack_, kRecordBytesMax))
      part_.kind = Part::Kind::absent;
    if (part_.kind == Part::Kind::absent) pending_ = {};
    for (const Range& range : block.needs.all()) needs_.add(range);
    if (!block.last) return {};
    if (part_.kind == Part::Kind::absent)
      return add_part({.target = block.target, .spared_bytes = part_.spared_bytes}), Status{};
    for (const Range& range : needs_.all()) {
      const bool joins = !part_.needs.empty() && range.offset - part_.needs.back().end() < kNeedsGapMin;
      joins ? part_.needs.back() = Range::between(part_.needs.back().offset, range.end())
            : part_.needs.emplace_back(range);
    }
    slack_ -= std::min(slack_, pending_.size() - std::min(pending_.size(), part_.spared_bytes));
    written_ += part_.record.size = pending_.size();
    add_part(std::move(part_));
    return options_.write(pending_);
  }

  void add_copies(std::uint64_t end) {
    const Range rest = Range::between(table_.target_bytes(), end);
    if (rest.size == 0) return;
    for (const bundle::Segment& segment : meeting(target_.index.segments, rest, range_of)) {
      const Range range = rest.within(range_of(segment));
      add_part({.kind = Part::Kind::copy,
                .target = range,
                .from = in_base_.at(segment.plain) + range.offset - segment.offset});
    }
  }

  void add_part(Part part) {
    Part* last = table_.parts.empty() ? nullptr : &table_.parts.back();
    const bool continues = last != nullptr && last->kind == part.kind && part.kind != Part::Kind::record &&
                           (part.kind == Part::Kind::absent || last->from + last->target.size == part.from);
    if (!continues) return table_.parts.push_back(std::move(part));
    last->target.size += part.target.size;
    last->spared_bytes += part.spared_bytes;
  }

  const MakeOptions& options_;
  CheckedStream base_stream_, target_stream_;
  Offsets in_base_;
  Side base_, target_;
  Meter meter_;
  bundle::ParallelFor each_;
  ChangedMembers members_;
  Expansion old_, new_;
  Resemblance resemblance_;
  std::vector<std::uint64_t> prices_;  // by segment of the target

  bool takes_noise_ = false;

  Table table_;
  std::uint64_t written_ = 0, slack_ = 0;
  Part part_;  // the record in hand
  Bytes pending_;
  RangeSet needs_;
};

}  // namespace

std::vector<std::pair<std::uint32_t, std::uint32_t>> probe_chunks(const bundle::Segment& segment, ByteView plain) {
  std::vector<std::pair<std::uint32_t, std::uint32_t>> chunks;
  for (const ByteView chunk : bundle::cut_chunks(plain, segment.seams)) {
    chunks.emplace_back(static_cast<std::uint32_t>(bundle::chunk_hash(chunk)), chunk.size());
  }
  return chunks;
}

Result<Table> make_patch(const Version& base, const Version& target, const MakeOptions& options) {
  return Maker(base, target, options).run();
}

}  // namespace kestrel::patch
