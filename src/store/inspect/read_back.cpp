#include "store/inspect/read_back.hpp"

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "core/base/recycling.hpp"
#include "core/disk/files.hpp"
#include "core/disk/pass.hpp"

namespace kestrel::inspect {
namespace {

constexpr std::size_t kFilesNamedMax = 8;
constexpr std::uint64_t kRunBytesMax = 1900 << 10;  // which, in whole blocks, fits a buffer of 2 MiB

// Returns where the bytes of `plain` now are. If one slice is all of it, that may be a buffer which the disk has lent.
Result<ByteView> read_slices(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                             std::span<const bundle::Slice> slices, const OnOpen& on_open, const Moved& moved,
                             ByteSpan plain, bool is_alone, SegmentCheck& check) {
  std::vector<std::unique_ptr<disk::File>> files;
  std::vector<disk::Range> ranges;
  std::vector<std::uint32_t> entries;
  for (const bundle::Slice& slice : slices) {
    auto file = moved.contains(slice.entry) ? disk.open(moved.at(slice.entry), disk::Access::read)
                                            : bundle::open_entry(disk, top, tree, slice.entry, disk::Access::read);
    if (!file) {
      const Error& error = file.error();
      if (error.kind == Error::Kind::io || error.kind == Error::Kind::busy) return tl::unexpected(error);
      check.flaws.push_back({slice.entry, Flaw::Kind::absent, error.message});
      std::ranges::fill(plain.subspan(slice.range_offset, slice.size), 0);
      continue;
    }
    if (on_open) {
      (*file)->expose_mapped_writes(slice.file_offset, slice.size);
      on_open(slice.entry, KESTREL_TRY((*file)->stat()));
    }
    ranges.push_back({file->get(), slice.file_offset, plain.subspan(slice.range_offset, slice.size), is_alone});
    entries.push_back(slice.entry);
    files.push_back(std::move(*file));
  }
  const std::vector<Result<disk::ReadBack>> reads = disk::read_back(disk, ranges);
  for (std::size_t i = 0; i < reads.size(); ++i) {
    const Result<disk::ReadBack>& read = reads[i];
    if (!read && read.error().kind != Error::Kind::damaged) return tl::unexpected(read.error());
    if (!read) check.flaws.push_back({entries[i], Flaw::Kind::unreadable, read.error().message});
    if (read && read->count < ranges[i].out.size()) check.flaws.push_back({entries[i], Flaw::Kind::wrong});
    std::ranges::fill(ranges[i].out.subspan(read ? read->count : 0), 0);  // the buffer may have had the right bytes
    if (read && read->cached) check.cached.push_back(entries[i]);
    if (read && !read->lent.empty()) return read->lent;
  }
  return plain;
}

// A hole has no bytes on the medium, so to find it in its place is the whole check.
bool are_holes(disk::FileSystem& disk, const std::string& top, const bundle::Index& index, std::uint32_t first,
               std::uint32_t end, const OnOpen& on_open) {
  for (std::uint32_t segment = first; segment < end; ++segment) {
    if (!bundle::zeros_of(index, segment)) return false;
    const bundle::Slice slice = index.slices(segment).front();
    const auto file = bundle::open_entry(disk, top, index.tree, slice.entry, disk::Access::read);
    const auto stat = file ? (*file)->stat() : tl::unexpected(file.error());
    if (!stat) return false;
    if (on_open) on_open(slice.entry, *stat);
    if ((*file)->skip_hole(slice.file_offset) < slice.file_offset + slice.size) return false;
  }
  return true;
}

}  // namespace

std::uint32_t end_of_run(const bundle::Index& index, std::uint32_t first, std::uint32_t limit) {
  std::uint32_t end = first + 1;
  while (end < limit && index.segments[end].end() - index.segments[first].offset <= kRunBytesMax) ++end;
  return end;
}

// NOLINTNEXTLINE(misc-no-recursion): one level deep
Result<std::vector<SegmentCheck>> read_back(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                                            std::uint32_t first, std::uint32_t end, const OnOpen& on_open,
                                            const OnPass& on_pass, bundle::Recogniser* recogniser, const Moved& moved) {
  if (moved.empty() && are_holes(disk, top, index, first, end, on_open)) return std::vector<SegmentCheck>(end - first);
  const std::uint64_t start = index.segments[first].offset;
  Bytes run = recycled(index.segments[end - 1].end() - start);
  const std::vector<bundle::Slice> slices = index.tree.slices(start, run.size());
  SegmentCheck of_run;
  ByteView found = run;
  const disk::Pass pass;
  for (std::size_t at = 0; at < slices.size(); at += disk::kRangesMax) {
    const auto batch = std::span(slices).subspan(at, std::min(disk::kRangesMax, slices.size() - at));
    found = KESTREL_TRY(read_slices(disk, top, index.tree, batch, on_open, moved, run, slices.size() == 1, of_run));
  }
  const auto troubled = [&](const bundle::Slice& slice) {
    return std::ranges::count(of_run.flaws, slice.entry, &Flaw::entry) +
               std::ranges::count(of_run.cached, slice.entry) >
           0;
  };
  std::vector<SegmentCheck> checks;
  for (std::uint32_t segment = first; segment < end; ++segment) {
    // A part of a file that could not be read must cost only its own segment.
    if (end - first > 1 && std::ranges::any_of(index.slices(segment), troubled)) {
      checks.push_back(
          KESTREL_TRY(read_back(disk, top, index, segment, segment + 1, on_open, on_pass, recogniser, moved)).front());
      continue;
    }
    std::vector<Flaw>& flaws = checks.emplace_back(end - first > 1 ? SegmentCheck{} : of_run).flaws;
    const bundle::BlobRef& wanted = index.segments[segment].plain;
    const ByteView plain = found.subspan(index.segments[segment].offset - start, wanted.bytes);
    if (!(recogniser != nullptr ? recogniser->matches(segment, wanted, plain) : wanted.matches(plain))) {
      for (const std::uint32_t entry : bundle::damaged_entries(index, segment, plain)) {
        if (std::ranges::count(flaws, entry, &Flaw::entry) == 0) flaws.push_back({entry, Flaw::Kind::wrong});
      }
    } else if (on_pass) {
      on_pass(segment, plain);
    }
  }
  recycle(std::move(run));
  return checks;
}

Result<SegmentCheck> read_back(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                               std::uint32_t segment, const Moved& moved) {
  return KESTREL_TRY(read_back(disk, top, index, segment, segment + 1, {}, {}, nullptr, moved)).front();
}

bool proves_right(const bundle::Index& index, std::uint32_t segment, const SegmentCheck& check, std::uint32_t entry) {
  return check.flaws.empty() ||
         (index.slice_hashes.contains(segment) && std::ranges::count(check.flaws, entry, &Flaw::entry) == 0);
}

std::string describe(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                     const std::vector<Flaw>& flaws) {
  std::string text;
  for (const Flaw& flaw : std::span(flaws).first(std::min(flaws.size(), kFilesNamedMax))) {
    const std::string path = disk::join(top, tree.path(flaw.entry));
    const char* what = disk.stat(path) ? "differs from what was signed" : "is missing";
    if (flaw.kind == Flaw::Kind::unreadable) what = "has a part that the disk cannot read";
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", bundle::shown(path), what);
  }
  if (flaws.size() > kFilesNamedMax) text += fmt::format(", like {} more files", flaws.size() - kFilesNamedMax);
  return text;
}

std::string describe_cached(const std::string& top, const bundle::Tree& tree, std::uint32_t entry) {
  return fmt::format("a program has {} mapped, and this file system then reads only its cache. Close that program",
                     bundle::shown(disk::join(top, tree.path(entry))));
}

}  // namespace kestrel::inspect
