#include "bundle/build.hpp"

#include "bundle/chunk_list.hpp"
#include "bundle/cuts.hpp"
#include "bundle/duplicates.hpp"
#include "bundle/names.hpp"
#include "bundle/packing.hpp"
#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
#include "core/base/random.hpp"
#include "core/disk/files.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kBatchBytes = 32 << 20;
constexpr std::size_t kReadBytes = 1 << 20;
constexpr std::size_t kSavingMin = 16;  // packing must save one part in this many to be worth each holder's time

std::uint32_t fit(std::uint64_t groups, const code::Geometry& geometry) {
  const std::uint64_t bytes = groups * geometry.own * geometry.symbol_bytes;
  return static_cast<std::uint32_t>(std::min(bytes, geometry.segment_bytes_max() * 5 / 7));
}

tl::unexpected<Error> changed(const std::string& path) {
  return failure(Error::Kind::busy, "{} changed while it was being read: publish again when nothing is writing to it",
                 shown(path));
}

// Packing what cannot shrink costs more than hashing it, and maps and videos are mostly so. A sample that shrinks by
// far less than kSavingMin asks is taken to speak for a long segment. Its places are uneven, so no pattern hides.
bool may_be_worth_packing(ByteView plain) {
  constexpr std::size_t kSamples = 64, kSampleBytes = 8 << 10, kSampledBytes = kSamples * kSampleBytes;
  if (plain.size() < 2 * kSampledBytes) return true;
  const std::size_t stride = plain.size() / kSamples;
  Bytes frames;
  for (std::size_t i = 0; i < kSamples; ++i) {
    const std::size_t at = i * stride + Random::mix(i) % stride;
    append_frame(frames, plain.subspan(std::min(at, plain.size() - kSampleBytes), kSampleBytes));
    if (frames.size() + kSampledBytes / (8 * kSavingMin) < (i + 1) * kSampleBytes) return true;
  }
  return false;
}

Described describe(const Tree& tree, std::uint32_t number, std::uint64_t offset, ByteView plain,
                   const BuildOptions& options) {
  Described described{{.offset = offset, .plain = BlobRef::of(plain, options.hashing)}};
  auto& [segment, chunk_list, slice_hashes] = described;
  segment.blob = segment.plain;
  const std::vector<Slice> slices = tree.slices(offset, plain.size());
  segment.seams = seams_between(slices);
  if (slices.size() > 1) {
    slice_hashes = hash_slices(slices, plain);
    for (const Slice& slice : slices)
      segment.slice_checks.push_back(short_check(plain.subspan(slice.range_offset, slice.size)));
  }
  if (options.recall) chunk_list = options.recall(segment);
  if (chunk_list.empty()) {
    const bool is_tried = options.compress && may_be_worth_packing(plain);
    const Bytes frames = is_tried ? frame_chunks(plain, segment.seams) : Bytes{};
    const bool packed = is_tried && frames.size() < plain.size() - plain.size() / kSavingMin;
    if (packed) segment.blob = BlobRef::of(frames, options.hashing);
    chunk_list = make_chunk_list(segment, plain, packed ? frames : plain);
    if (packed && options.copy_packed) {
      Bytes both = frames;
      Writer(both).raw(chunk_list);
      options.copy_packed(number, both);
    }
  }
  segment.chunk_list = BlobRef::short_of(chunk_list);
  return described;
}

// Cuts the stream into segments. It reads only what is neither a hole nor untouched, in batches that grow.
class Cutter {
 public:
  Cutter(disk::FileSystem& disk, const std::string& top, Built& built, const BuildOptions& options)
      : disk_(disk), top_(top), built_(built), index_(built.index), options_(options) {}

  Status run() {
    const std::uint64_t total = index_.tree.total_bytes();
    for (std::size_t batch_bytes = 0; end_ < total;) {
      const bool is_spared = add_untouched() || add_hole();
      batch_bytes = is_spared ? 0 : std::clamp(2 * batch_bytes, kReadBytes, kBatchBytes);
      if (!is_spared) KESTREL_TRY(add_batch(std::min<std::uint64_t>(batch_bytes + deciding_, total - end_)));
      if (options_.progress) options_.progress(end_, total);
    }
    return {};
  }

  // A write within the same clock tick as the one before it leaves a file's times alone. Such a write can only have
  // come just after the scan, so what was looked at first is read again.
  [[nodiscard]] Status check_same_first_bytes() const {
    return for_each(options_.parallel, first_.size(), [&](std::size_t i) -> Status {
      const auto again = read_segment(disk_, top_, index_, first_[i]);
      if (again) return {};
      return failure(Error::Kind::busy, "{}: publish again when nothing is writing there", again.error().message);
    });
  }

  DuplicateFinder finder;

 private:
  void add(Described described) {
    described.segment.offset = std::exchange(end_, end_ + described.segment.plain.bytes);
    if (!described.slice_hashes.empty()) index_.slice_hashes[next()] = std::move(described.slice_hashes);
    const Segment& segment = index_.segments.emplace_back(std::move(described.segment));
    finder.add(segment, described.chunk_list);
    if (options_.on_segment) options_.on_segment(segment, described.chunk_list);
  }

  bool add_untouched() {
    std::optional<Described> known = options_.untouched ? options_.untouched(built_, end_) : std::nullopt;
    if (known) add(std::move(*known));
    return known.has_value();
  }

  bool add_hole() {
    if (!lies_in_hole(disk_, top_, index_.tree, end_, deciding_)) return false;
    if (zeros_.empty()) {
      zeros_.resize(deciding_);
      zeros_.resize(cut_segments(zeros_, index_.segment_target, false).front().size());
      hole_ = describe(index_.tree, next(), end_, zeros_, options_);
    }
    if (read_bytes_ < kBatchBytes) first_.push_back(next());
    add(hole_);
    if (options_.copy) options_.copy(index_.segments.back(), zeros_);
    return true;
  }

  Status add_batch(std::size_t size) {
    buffer_.resize(std::max(buffer_.size(), size));
    const ByteSpan batch = ByteSpan(buffer_).first(size);
    const auto for_each_range = [&](std::size_t overlap, const auto& task) {
      return for_each(options_.parallel, divide_up(size, kReadBytes), [&](std::size_t i) {
        const std::size_t at = i * kReadBytes;
        return task(index_.tree, end_ + at, batch.subspan(at, std::min(kReadBytes + overlap, size - at)));
      });
    };
    KESTREL_TRY(for_each_range(0, std::bind_front(read_stream, std::ref(disk_), top_)));
    if (options_.inspect) KESTREL_TRY(for_each_range(kInspectionOverlapBytes, options_.inspect));
    const bool to_end = end_ + size == index_.tree.total_bytes();
    const std::vector<ByteView> cut = cut_segments(batch.first(size - (to_end ? 0 : kInspectionOverlapBytes)),
                                                   index_.segment_target, to_end, options_.parallel);
    std::vector<Described> all(cut.size());
    KESTREL_TRY(for_each(options_.parallel, cut.size(), [&](std::size_t i) {
      all[i] = describe(index_.tree, next() + i, end_ + (cut[i].data() - batch.data()), cut[i], options_);
      if (options_.copy) options_.copy(all[i].segment, cut[i]);
      return Status{};
    }));
    for (Described& described : all) {
      if (std::exchange(read_bytes_, read_bytes_ + described.segment.plain.bytes) < kBatchBytes)
        first_.push_back(next());
      add(std::move(described));
    }
    return {};
  }

  [[nodiscard]] std::uint32_t next() const { return static_cast<std::uint32_t>(index_.segments.size()); }

  disk::FileSystem& disk_;
  const std::string& top_;
  const Built& built_;
  Index& index_;
  const BuildOptions& options_;
  const std::size_t deciding_ = deciding_bytes(index_.segment_target);
  std::uint64_t end_ = 0, read_bytes_ = 0;
  std::vector<std::uint32_t> first_;  // segments
  Bytes buffer_, zeros_;
  Described hole_;  // the segment of those zeros
};

Status check_same_names_and_times(disk::FileSystem& disk, const std::string& top, const Built& built,
                                  const BuildOptions& options) {
  const Scan now = KESTREL_TRY(scan(disk, top, options.scan_options()));
  const Tree& tree = built.index.tree;
  for (std::uint32_t i = 0; i < std::max(now.stats.size(), built.stats.size()); ++i) {
    if (i == now.stats.size()) return changed(disk::join(top, tree.path(i)));
    if (i == built.stats.size() || now.tree.entries()[i] != tree.entries()[i]) {
      const bool added = !tree.find(now.tree.path(i));
      return changed(disk::join(top, added ? now.tree.path(i) : tree.path(i)));
    }
    // A folder's times also move when a passing file comes and goes, which changes nothing that is signed.
    if (now.stats[i].kind != disk::Kind::folder && now.stats[i] != built.stats[i]) {
      return changed(disk::join(top, tree.path(i)));
    }
  }
  return {};
}

}  // namespace

std::uint32_t segment_target(std::uint64_t total_bytes, const code::Geometry& geometry, std::uint32_t previous) {
  // Enough segments to spread well, and each as long as that allows: a cast wastes what its unluckiest member lacks of
  // each, which is a smaller share of a longer one (journal/design/bundle/segment-length.md).
  // Past kGroupsEnough a cast gains little, so from there the number of segments grows first.
  constexpr std::uint64_t kSegments = 64, kSegmentsPlenty = 128, kGroupsMin = 4, kGroupsEnough = 27;
  const std::uint64_t groups = total_bytes / fit(1, geometry);
  const std::uint32_t target =
      fit(std::max({std::min(groups / kSegments, kGroupsEnough), groups / kSegmentsPlenty, kGroupsMin}), geometry);
  // A new target moves every cut, so that an update must fetch every list of chunks.
  const bool keep = previous >= target / 8 && previous <= target * 2 && previous <= fit(code::kGroupsMax, geometry);
  return keep && previous != 0 ? previous : target;
}

Result<Built> build_version(disk::FileSystem& disk, const std::string& path, const BuildOptions& options) {
  return build_version(disk, path, KESTREL_TRY(scan(disk, path, options.scan_options())), options);
}

Result<Built> build_version(disk::FileSystem& disk, const std::string& path, Scan found, const BuildOptions& options) {
  KESTREL_TRY(code::check(options.geometry));
  Built built{.index = {.tree = std::move(found.tree)}, .stats = std::move(found.stats)};
  Index& index = built.index;
  const std::uint64_t total = index.tree.total_bytes();
  index.segment_target = options.segment_groups != 0 ? fit(options.segment_groups, options.geometry)
                                                     : segment_target(total, options.geometry, options.previous_target);
  if (total / index.segment_target > kSegmentsMax) {
    return failure(Error::Kind::bad_input, "that would be more than {} segments: use larger ones", kSegmentsMax);
  }

  Cutter cutter(disk, path, built, options);
  Status read = cutter.run();
  if (read && options.after_reading) read = options.after_reading(index.tree);
  KESTREL_TRY(check_same_names_and_times(disk, path, built, options));  // it may explain a failed read
  KESTREL_TRY(read);
  KESTREL_TRY(cutter.check_same_first_bytes());

  if (std::ranges::any_of(index.segments, [](const Segment& s) { return s.chunk_list.bytes > kPageBytesMax; })) {
    return failure(Error::Kind::bad_input, "a segment has too many chunks to list: use smaller groups or segments");
  }
  if (std::ranges::any_of(index.segments, &Segment::packed)) index.packer = packer();
  const BlobRef root = KESTREL_TRY(make_pages(index));
  DuplicateFinder::Found repeated = cutter.finder.finish(index);
  index.duplicates = std::move(repeated.duplicates);
  built.duplicate_bytes = repeated.spared_bytes;
  built.head = {.total_bytes = total,
                .segment_count = static_cast<std::uint32_t>(index.segments.size()),
                .geometry = options.geometry,
                .root = root,
                .duplicates = make_duplicates_page(index)};
  return built;
}

Result<Built> build_empty() {
  Built built;
  KESTREL_TRY(built.index.tree.add({}));
  built.index.segment_target = segment_target(0, built.head.geometry, 0);
  built.head.root = KESTREL_TRY(make_pages(built.index));
  return built;
}

}  // namespace kestrel::bundle
