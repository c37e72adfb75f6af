#include "store/staging/thinning.hpp"

#include "bundle/stream.hpp"
#include "core/base/schedule.hpp"

namespace kestrel::store {

Need room_taken_by(disk::FileSystem& disk, const std::string& top, NamesSeen* names) {
  std::uint64_t content_bytes = 0;
  Need taken = freed_by_removing(
      disk, top, [&](const std::string& path, const disk::Stat& stat) -> std::optional<std::uint64_t> {
        Schedule::note_progress();
        if (stat.names > 1 && (names == nullptr || ++(*names)[stat.inode] < stat.names)) return std::nullopt;
        const auto file = stat.size > 0 ? disk.open(path, disk::Access::read).value_or(nullptr) : nullptr;
        const std::uint64_t bytes = file ? file->taken_bytes() : stat.size;
        content_bytes += bytes;
        return bytes;
      });
  taken.content_bytes = content_bytes;
  return taken;
}

Result<std::uint64_t> thin_out(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                               std::uint32_t entry, const patch::RangeSet& kept) {
  Schedule::note_progress();
  const patch::Range all{tree.entries()[entry].offset, tree.entries()[entry].size};
  const std::vector<patch::Range> gaps = kept.gaps(all);
  if (gaps.empty()) return 0;
  const auto file = KESTREL_TRY(bundle::open_entry(disk, top, tree, entry, disk::Access::read));
  const disk::Stat stat = KESTREL_TRY(file->stat());
  const std::uint64_t before = stat.names > 1 ? 0 : file->taken_bytes();
  if (gaps.front() == all) {
    KESTREL_TRY(disk.remove(disk::join(top, tree.path(entry))));
    return before;
  }
  // It may be a link to an installed file, or have been one when a program opened it.
  if (before == 0) return 0;
  if (file->has_other_handle()) return failure(Error::Kind::busy, "a program has a staged file open");
  std::ignore = file->set_mode(stat.mode | 0200);
  const auto writable = bundle::open_entry(disk, top, tree, entry, disk::Access::write);
  std::ignore = file->set_mode(stat.mode);
  if (!writable) return tl::unexpected(writable.error());
  for (const patch::Range& gap : gaps) {
    const std::uint64_t from = gap.offset - all.offset, to = gap.end() - all.offset;
    if (from < stat.size) KESTREL_TRY((*writable)->punch_hole(from, std::min(to, stat.size) - from));
  }
  KESTREL_TRY((*writable)->sync());  // or a power cut could give this version back the room that another has used
  return before - std::min(before, file->taken_bytes());
}

}  // namespace kestrel::store
