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

}  // namespace kestrel::store
