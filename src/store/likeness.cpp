#include "store/likeness.hpp"

#include "bundle/stream.hpp"
#include "disk/files.hpp"
#include "store/proof.hpp"

namespace kestrel::store {
namespace {

constexpr std::size_t kFilesTriedMax = 1000, kSegmentsTriedMax = 16, kBlankBytesMin = 4096;
constexpr std::uint64_t kBytesTriedMax = 64 << 20;

bool has_file_that(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree, const auto& test) {
  const std::vector<bundle::Entry>& entries = tree.entries();
  for (std::uint32_t at = 0; at < entries.size(); at += entries.size() / kFilesTriedMax + 1) {
    if (entries[at].kind != bundle::Entry::Kind::file) continue;
    const auto found = disk.stat(disk::join(top, tree.path(at)));
    if (found && found->kind == disk::Kind::file && test(*found)) return true;
  }
  return false;
}

// Tries the part of a file that lies in one segment. A short check errs once in 65,536 times.
Result<bool> looks_signed(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                          std::uint32_t entry, std::uint64_t& bytes_tried) {
  const bundle::Entry& wanted = index.tree.entries()[entry];
  const std::uint32_t at = index.segment_at(wanted.offset + wanted.size / 2);
  const std::vector<bundle::Slice> slices = index.slices(at);
  const auto slice = std::ranges::find(slices, entry, &bundle::Slice::entry);
  Bytes bytes(slice->size);
  bytes_tried += bytes.size();
  KESTREL_TRY(bundle::read_stream(disk, top, index.tree, wanted.offset + slice->file_offset, bytes));
  if (slices.size() == 1) return index.segments[at].plain.matches(bytes);
  return index.segments[at].slice_checks.at(slice - slices.begin()) == bundle::short_check(bytes);
}

struct Tally {
  std::size_t tried = 0, same = 0;
  bool cut_short = false, unreadable = false;
};

// Tries the files that have a signed file's path and size, and are not empty. It enters only the folders that the
// version has too, so an unrelated tree costs one listing.
Tally compare_files(disk::FileSystem& disk, const std::string& top, const bundle::Index& index, Look look) {
  Tally tally;
  std::uint64_t bytes_tried = 0;
  const auto is_there = [&](const auto& result) {
    tally.unreadable |= !result && !means_absent(result.error());
    return result.has_value();
  };
  for (std::vector<std::uint32_t> left{0}; !left.empty() && !tally.cut_short;) {
    const std::uint32_t entry = left.back();
    left.pop_back();
    const bundle::Entry& wanted = index.tree.entries()[entry];
    const std::string relative = index.tree.path(entry), path = disk::join(top, relative);
    const Result<disk::Stat> found = disk.stat(path);
    if (!is_there(found)) continue;
    if (found->kind == disk::Kind::folder && wanted.kind == bundle::Entry::Kind::folder) {
      const auto children = disk.list(path);
      if (!is_there(children)) continue;
      for (const disk::Entry& child : *children) {
        const auto twin = index.tree.find(entry == 0 ? child.name : disk::join(relative, child.name));
        if (twin) left.push_back(*twin);
      }
    } else if (found->kind == disk::Kind::file && wanted.size > 0 && found->size == wanted.size) {
      const bool is_long = tally.tried >= kFilesTriedMax || bytes_tried >= kBytesTriedMax;
      tally.cut_short = is_long && (look == Look::brief || tally.same > 0 || tally.unreadable);
      if (tally.cut_short) break;
      const Result<bool> same = looks_signed(disk, top, index, entry, bytes_tried);
      ++tally.tried;
      if (is_there(same) && *same) ++tally.same;
    }
  }
  return tally;
}

// A run of one byte, such as the free room in a disk image, shows nothing, and is left out.
Tally compare_segments(disk::FileSystem& disk, const std::string& top, const bundle::Index& index) {
  Tally tally;
  for (std::uint32_t at = 0; at < index.segments.size(); at += index.segments.size() / kSegmentsTriedMax + 1) {
    const Result<SharedBytes> plain = bundle::read_segment(disk, top, index, at);
    if (plain && (*plain)->size() > kBlankBytesMin &&
        std::ranges::adjacent_find(**plain, std::not_equal_to{}) == (*plain)->end())
      continue;
    ++tally.tried;
    if (plain) ++tally.same;
  }
  return tally;
}

bool is_most(std::size_t part, std::size_t all) { return 4 * part >= 3 * all; }

// One edit spoils a whole segment. A few files in common prove nothing, since the user's own tree may have them too.
bool has_most_files(disk::FileSystem& disk, const std::string& top, const bundle::Index& index) {
  const Tally tally = compare_files(disk, top, index, Look::brief);
  const std::size_t signed_files =
      std::ranges::count_if(index.tree.entries(), [](const bundle::Entry& entry) { return entry.size > 0; });
  return tally.same > 1 && is_most(tally.same, signed_files);
}

}  // namespace

bool bears_stamps(disk::FileSystem& disk, const std::string& top, const Ledger& ledger, const bundle::Index& index) {
  const auto stamped = [&](const disk::Stat& file) { return ledger.stamps.contains(file.modified_ns); };
  return has_file_that(disk, top, index.tree, stamped);
}

bool is_copy_of(disk::FileSystem& disk, const std::string& top, const Ledger& ledger, const bundle::Index& index,
                bool later_exists, bool any_part) {
  if (bears_stamps(disk, top, ledger, index)) return true;
  const auto dated_otherwise = [](const disk::Stat& file) { return is_stamped(file) && !coarsely_dated(file); };
  if (later_exists && has_file_that(disk, top, index.tree, dated_otherwise)) return false;
  const Tally segments = compare_segments(disk, top, index);
  // A later version takes the name anyway, and may share most of the files.
  if (later_exists) return segments.same > 0;
  return (segments.same > 0 && (any_part || is_most(segments.same, segments.tried))) ||
         has_most_files(disk, top, index);
}

std::optional<bool> may_have_file_of(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                                     Look look) {
  const Tally tally = compare_files(disk, top, index, look);
  if (tally.same > 0 || tally.unreadable || compare_segments(disk, top, index).same > 0) return true;
  return tally.cut_short ? std::nullopt : std::optional(false);
}

}  // namespace kestrel::store
