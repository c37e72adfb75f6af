#include "store/staging/unrecorded.hpp"

#include "bundle/stream.hpp"
#include "core/base/schedule.hpp"
#include "core/disk/files.hpp"

namespace kestrel::store {

std::vector<std::uint32_t> list_possibly_unrecorded(disk::FileSystem& disk, const std::string& top,
                                                    const bundle::Index& index, const Bitmap& held) {
  constexpr std::size_t kSamples = 8;
  std::vector<std::uint32_t> lacked;
  for (auto at = held.find(false); at < held.size(); at = held.find(false, at + 1)) lacked.push_back(at);
  const auto is_linked = [&](const bundle::Slice& slice) {
    return disk.stat(disk::join(top, index.tree.path(slice.entry))).value_or(disk::Stat{}).names > 1;
  };
  // A hole reads as zeros too, and a file that is shared with the installed tree was never fetched.
  const auto was_written = [&](std::uint32_t segment) {
    Schedule::note_progress();
    const SharedBytes plain = bundle::read_segment(disk, top, index, segment).value_or(nullptr);
    return plain && std::ranges::any_of(*plain, [](std::uint8_t byte) { return byte != 0; }) &&
           !std::ranges::all_of(index.slices(segment), is_linked);
  };
  for (std::size_t sample = 0; sample < lacked.size(); sample += divide_up(lacked.size(), kSamples)) {
    if (was_written(lacked[sample])) return lacked;
  }
  return {};
}

Bitmap find_remnants(disk::FileSystem& disk, const std::string& top, const bundle::Index& index, const Bitmap& held) {
  constexpr std::uint64_t kPieceBytes = 64 << 10;
  // Of the disks that may lack modes, most lack holes too. There a file has all of a slice or none.
  const bool has_holes = !disk.may_lack_modes(top);
  const auto has_bytes = [&](const bundle::Slice& slice) {
    Schedule::note_progress();
    const auto file = bundle::open_entry(disk, top, index.tree, slice.entry, disk::Access::read).value_or(nullptr);
    if (!file) return !has_holes;  // a correction may have taken it over, and finds its chunks in place
    if (file->stat().value_or(disk::Stat{}).names > 1) return false;
    const std::uint64_t end = slice.file_offset + (has_holes ? slice.size : std::min(slice.size, kPieceBytes));
    for (auto at = file->skip_hole(slice.file_offset); at < end; at = file->skip_hole(at + kPieceBytes)) {
      Bytes piece(std::min(kPieceBytes, end - at));
      if (file->read(at, piece).value_or(0) == 0) return false;
      if (std::ranges::any_of(piece, std::identity{})) return true;
    }
    return false;
  };
  Bitmap remnants(held.size());
  for (auto at = held.find(false); at < held.size(); at = held.find(false, at + 1))
    remnants.set(at, std::ranges::any_of(index.slices(at), has_bytes));
  return remnants;
}

}  // namespace kestrel::store
