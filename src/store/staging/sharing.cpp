#include "store/staging/sharing.hpp"

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "core/base/schedule.hpp"
#include "core/disk/files.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kBlockBytes = 4096;
constexpr std::uint64_t kPieceBytes = 256 << 10;

// The whole blocks of a slice that lie alike in one file of its origin.
struct Aligned {
  bundle::Slice from{};
  std::uint64_t start = 0, size = 0;
};

Aligned align(const bundle::Slice& slice, const Origin& origin) {
  if (slice.size < kBlockBytes) return {};
  const bundle::Slice from = origin.tree.slices(origin.offset + slice.range_offset, slice.size).front();
  if (from.file_offset % kBlockBytes != slice.file_offset % kBlockBytes) return {};
  const std::uint64_t start = (kBlockBytes - slice.file_offset % kBlockBytes) % kBlockBytes;
  if (from.size < start + kBlockBytes) return {};
  return {from, start, (from.size - start) / kBlockBytes * kBlockBytes};
}

// Returns the range of the slice that is now shared.
std::pair<std::uint64_t, std::uint64_t> share(disk::FileSystem& disk, disk::File& file, const bundle::Slice& slice,
                                              const Origin& origin) {
  const auto [from, start, size] = align(slice, origin);
  if (size == 0) return {};
  const auto source = bundle::open_entry(disk, origin.top, origin.tree, from.entry, disk::Access::read);
  if (!source || !file.clone(slice.file_offset + start, **source, from.file_offset + start, size)) return {};
  return {start, start + size};
}

}  // namespace

std::uint64_t shareable_bytes(const bundle::Slice& slice, const Origin& origin) { return align(slice, origin).size; }

std::uint64_t bytes_to_copy(disk::File& file, std::uint64_t size) {
  constexpr std::uint64_t kHoleBytes = 16 << 10;  // the least that disk::write_with_holes leaves out
  std::uint64_t bytes = 0;
  for (std::uint64_t offset = 0; offset < size; offset += kHoleBytes) {
    Schedule::note_progress();
    Bytes piece(std::min(kHoleBytes, size - offset));
    if (!file.read(offset, piece) || std::ranges::any_of(piece, std::identity{})) bytes += piece.size();
  }
  return bytes;
}

Status share_or_write(disk::FileSystem& disk, disk::File& file, const bundle::Slice& slice, ByteView bytes,
                      const Origin* origin) {
  std::pair<std::uint64_t, std::uint64_t> shared;
  if (origin != nullptr) shared = share(disk, file, slice, *origin);
  const auto [start, end] = shared;
  KESTREL_TRY(disk::write_with_holes(file, slice.file_offset, bytes.first(start)));
  return disk::write_with_holes(file, slice.file_offset + end, bytes.subspan(end));
}

Status check_room_for_copy(disk::FileSystem& disk, disk::File& file, const std::string& from, const std::string& to) {
  const std::uint64_t size = KESTREL_TRY(file.stat()).size, free = KESTREL_TRY(disk.free_bytes(disk::parent_of(to)));
  if (size <= free || bytes_to_copy(file, size) <= free) return {};
  return failure(Error::Kind::no_space, "there is no room for a copy of {}", bundle::shown(from));
}

Status copy_range(disk::File& from, disk::File& to, std::uint64_t offset, std::uint64_t size) {
  for (std::uint64_t done = 0; done < size; done += kPieceBytes) {
    Schedule::note_progress();
    Bytes piece(std::min(kPieceBytes, size - done));
    const auto read = disk::read_patiently(from, offset + done, piece);
    if (!read && read.error().kind != Error::Kind::damaged) return tl::unexpected(read.error());
    if (std::ranges::any_of(piece, std::identity{})) KESTREL_TRY(disk::write_with_holes(to, offset + done, piece));
  }
  to.start_writeback(offset, size);
  return size == 0 ? Status{} : to.resize(offset + size);
}

Status copy_file(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  const auto original = KESTREL_TRY(disk.open(from, disk::Access::read));
  const disk::Stat stat = KESTREL_TRY(original->stat());
  const auto copy = KESTREL_TRY(disk.open(to, disk::Access::create_private));
  if (stat.size > 0 && !copy->clone(0, *original, 0, stat.size)) {
    KESTREL_TRY(check_room_for_copy(disk, *original, from, to));
    KESTREL_TRY(copy_range(*original, *copy, 0, stat.size));
  }
  std::ignore = copy->set_modified(stat.modified_ns);
  return copy->sync();
}

bool can_share(disk::FileSystem& disk, const std::string& probe, const Origin& origin) {
  const std::uint32_t entry = origin.tree.slices(origin.offset, 1).front().entry;
  const auto source = bundle::open_entry(disk, origin.top, origin.tree, entry, disk::Access::read);
  if (!source || !disk::remove_tree(disk, probe)) return false;
  const auto scratch = disk.open(probe, disk::Access::create_new);
  if (!scratch) return false;
  const Status shared = (*scratch)->clone(0, **source, 0, std::min(kBlockBytes, origin.tree.entries()[entry].size));
  std::ignore = disk.remove(probe);
  return shared.has_value();
}

}  // namespace kestrel::store
