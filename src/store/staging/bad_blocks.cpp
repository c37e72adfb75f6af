#include "store/staging/bad_blocks.hpp"

#include <charconv>

#include "bundle/stream.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

Status copy_held(const bundle::Index& index, std::uint32_t entry, const Bitmap& held, disk::File& from,
                 disk::File& to) {
  const auto [first, end] = index.segments_of(entry);
  for (auto segment = held.find(true, first); segment < end; segment = held.find(true, segment + 1)) {
    for (const bundle::Slice& slice : index.slices(segment)) {
      if (slice.entry != entry) continue;
      Bytes bytes(slice.size);
      std::ignore = read_patiently(from, slice.file_offset, bytes);  // what is missing fails its next check
      KESTREL_TRY(to.write(slice.file_offset, bytes));
      to.start_writeback(slice.file_offset, slice.size);
    }
  }
  const disk::Stat stat = KESTREL_TRY(from.stat());
  std::ignore = to.set_mode(stat.mode);  // not every file system has these
  std::ignore = to.set_modified(stat.modified_ns);
  return to.sync();
}

// Gives back all of the file at `path` but the bad slice.
Status keep_only(disk::FileSystem& disk, const std::string& path, const bundle::Slice& bad, const std::string& prefix) {
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::write));
  const disk::Stat stat = KESTREL_TRY(file->stat());
  if (stat.names > 1) return failure(Error::Kind::busy, "{} is an installed file too", path);
  KESTREL_TRY(file->resize(bad.file_offset + bad.size));
  KESTREL_TRY(file->punch_hole(0, bad.file_offset));
  std::ignore = disk.make_private_folder(disk::parent_of(prefix));
  return disk.rename(path, prefix + std::to_string(stat.inode));
}

}  // namespace

Status move_off_bad_blocks(const Context& context, const bundle::Head& head, Location& location,
                           const bundle::Slice& bad, const Bitmap& held) {
  disk::FileSystem& disk = context.disk;
  const bundle::Index& index = *location.index;
  const std::string path = disk::join(location.top, index.tree.path(bad.entry)), spare = location.top + ".spare";
  const auto move = [&]() -> Status {
    const auto from = KESTREL_TRY(bundle::open_entry(disk, location.top, index.tree, bad.entry, disk::Access::read));
    const auto to = KESTREL_TRY(disk.open(spare, disk::Access::create_private));
    std::ignore = disk.set_group(spare, KESTREL_TRY(from->stat()).group);
    KESTREL_TRY(copy_held(index, bad.entry, held, *from, *to));
    if (!disk.exchange(spare, path)) KESTREL_TRY(disk.rename(spare, path));
    return disk.sync_folder(disk::parent_of(path));
  };
  KESTREL_TRY(disk::remove_tree(disk, spare));
  Status moved = move();
  if (!moved || !keep_only(disk, spare, bad, paths::label(paths::bad_blocks(context.config.out), head) + '.'))
    std::ignore = disk.remove(spare);
  return moved;
}

Status release_bad_blocks(const Context& context, const std::string& bundle_name,
                          const std::function<bool(std::uint64_t)>& is_withdrawn) {
  const std::string folder = paths::bad_blocks(context.config.out);
  if (!KESTREL_TRY(exists(context.disk, folder))) return {};
  for (const disk::Entry& entry : KESTREL_TRY(context.disk.list(folder))) {
    const std::string_view name = entry.name;
    if (const std::size_t mark = name.find(paths::kLabelMark); mark != std::string_view::npos) {
      std::uint64_t number = 0;
      std::from_chars(name.substr(mark + 1).begin(), name.end(), number);
      if (name.substr(0, mark) != bundle_name || !is_withdrawn(number)) continue;
    }
    KESTREL_TRY(disk::remove_tree(context.disk, disk::join(folder, name)));
  }
  return {};
}

}  // namespace kestrel::store
