#include "bundle/build.hpp"

#include "bundle/chunk_list.hpp"
#include "bundle/cuts.hpp"
#include "bundle/duplicates.hpp"
#include "bundle/names.hpp"
#include "bundle/packing.hpp"
#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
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

// Fills in all but the segment's offset, and returns its list of chunks.
Bytes describe(std::uint32_t number, Segment& segment, const Tree& tree, ByteView plain, const BuildOptions& options) {
  segment.plain = segment.blob = BlobRef::of(plain);
  const std::vector<Slice> slices = tree.slices(segment.offset, plain.size());
  segment.seams = seams_between(slices);
  if (slices.size() > 1) {
    for (const Slice& slice : slices) {
      segment.slice_checks.push_back(short_check(plain.subspan(slice.range_offset, slice.size)));
    }
  }
  Bytes chunk_list = options.recall ? options.recall(segment) : Bytes{};
  if (chunk_list.empty()) {
    const Bytes frames = options.compress ? frame_chunks(plain, segment.seams) : Bytes{};
    const bool packed = options.compress && frames.size() < plain.size() - plain.size() / kSavingMin;
    if (packed) segment.blob = BlobRef::of(frames);
    if (packed && options.copy_packed) options.copy_packed(number, frames);
    chunk_list = make_chunk_list(segment, plain, packed ? frames : plain);
  }
  segment.chunk_list = BlobRef::short_of(chunk_list);
  return chunk_list;
}

Status read_batch(disk::FileSystem& disk, const std::string& top, const Tree& tree, std::uint64_t start, ByteSpan batch,
                  const BuildOptions& options) {
  const auto for_each_range = [&](std::size_t overlap, const auto& task) {
    return for_each(options.parallel, divide_up(batch.size(), kReadBytes), [&](std::size_t i) {
      const std::size_t at = i * kReadBytes;
      return task(tree, start + at, batch.subspan(at, std::min(kReadBytes + overlap, batch.size() - at)));
    });
  };
  KESTREL_TRY(for_each_range(0, std::bind_front(read_stream, std::ref(disk), top)));
  return options.inspect ? for_each_range(kInspectionOverlapBytes, options.inspect) : Status{};
}

// Reads, cuts and hashes the stream, a batch at a time.
Status make_segments(disk::FileSystem& disk, const std::string& top, Index& index, DuplicateFinder& finder,
                     const BuildOptions& options) {
  const std::uint64_t total = index.tree.total_bytes();
  const std::size_t longest = segment_bytes_max(index.segment_target);
  Bytes buffer(std::min<std::uint64_t>(total, kBatchBytes + longest + kInspectionOverlapBytes));
  for (std::uint64_t start = 0; start < total; start = index.segments.back().end()) {
    const ByteSpan batch = ByteSpan(buffer).first(std::min<std::uint64_t>(buffer.size(), total - start));
    KESTREL_TRY(read_batch(disk, top, index.tree, start, batch, options));
    const bool to_end = start + batch.size() == total;
    const std::vector<ByteView> cut = cut_segments(batch.first(batch.size() - (to_end ? 0 : kInspectionOverlapBytes)),
                                                   index.segment_target, to_end, options.parallel);
    const auto first = static_cast<std::uint32_t>(index.segments.size());
    index.segments.resize(index.segments.size() + cut.size());
    const std::span<Segment> segments = std::span(index.segments).last(cut.size());
    std::vector<Bytes> chunk_lists(cut.size());
    std::vector<std::vector<crypto::Hash>> hashes(cut.size());
    KESTREL_TRY(for_each(options.parallel, cut.size(), [&](std::size_t i) {
      segments[i].offset = start + (cut[i].data() - batch.data());
      chunk_lists[i] = describe(first + i, segments[i], index.tree, cut[i], options);
      if (options.copy) options.copy(segments[i], cut[i]);
      const std::vector<Slice> slices = index.tree.slices(segments[i].offset, cut[i].size());
      if (slices.size() > 1) hashes[i] = hash_slices(slices, cut[i]);
      return Status{};
    }));
    for (std::uint32_t i = 0; i < cut.size(); ++i) {
      if (!hashes[i].empty()) index.slice_hashes[first + i] = std::move(hashes[i]);
      finder.add(segments[i], chunk_lists[i]);
      if (options.on_segment) options.on_segment(segments[i], chunk_lists[i]);
    }
    if (options.progress) options.progress(index.segments.back().end(), total);
  }
  return {};
}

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

// A write within the same clock tick as the one before it leaves a file's times alone. Such a write can only have
// come just after the scan, so what was read first is read again.
Status check_same_first_bytes(disk::FileSystem& disk, const std::string& top, const Index& index,
                              const ParallelFor& parallel) {
  return for_each(parallel, index.segment_at(kBatchBytes), [&](std::size_t i) -> Status {
    const auto again = read_segment(disk, top, index, static_cast<std::uint32_t>(i));
    if (again) return {};
    return failure(Error::Kind::busy, "{}: publish again when nothing is writing there", again.error().message);
  });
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

  DuplicateFinder finder;
  Status read = make_segments(disk, path, index, finder, options);
  if (read && options.after_reading) read = options.after_reading(index.tree);
  KESTREL_TRY(check_same_names_and_times(disk, path, built, options));  // it may explain a failed read
  KESTREL_TRY(read);
  KESTREL_TRY(check_same_first_bytes(disk, path, index, options.parallel));

  if (std::ranges::any_of(index.segments, [](const Segment& s) { return s.chunk_list.bytes > kPageBytesMax; })) {
    return failure(Error::Kind::bad_input, "a segment has too many chunks to list: use smaller groups or segments");
  }
  if (std::ranges::any_of(index.segments, &Segment::packed)) index.packer = packer();
  const BlobRef root = KESTREL_TRY(make_pages(index));
  DuplicateFinder::Found repeated = finder.finish(index);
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
