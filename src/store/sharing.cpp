#include "store/sharing.hpp"

#include <cstring>

#include "bundle/stream.hpp"
#include "disk/files.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kBlockBytes = 4096;

// Shorter runs of zeros are written, since holes would scatter the file.
constexpr std::uint64_t kHoleBytesMin = 16 << 10;

bool is_zeros(ByteView bytes) {
  return bytes.empty() || (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

Status write_with_holes(disk::File& file, std::uint64_t offset, ByteView bytes) {
  const auto end_of_block = [&](std::size_t at) {
    return std::min<std::size_t>(bytes.size(), at + kBlockBytes - (offset + at) % kBlockBytes);
  };
  std::size_t written = 0;
  for (std::size_t start = 0, end = 0; start < bytes.size(); start = end = end_of_block(end)) {
    while (end < bytes.size() && is_zeros(bytes.subspan(end, end_of_block(end) - end))) end = end_of_block(end);
    if (end - start < kHoleBytesMin) continue;
    if (!file.punch_hole(offset + start, end - start)) break;
    if (start > written) KESTREL_TRY(file.write(offset + written, bytes.subspan(written, start - written)));
    written = end;
  }
  if (written < bytes.size()) return file.write(offset + written, bytes.subspan(written));
  return bytes.empty() || KESTREL_TRY(file.stat()).size >= offset + written ? Status{} : file.resize(offset + written);
}

// Returns the range of the slice that is now shared.
std::pair<std::uint64_t, std::uint64_t> share(disk::FileSystem& disk, disk::File& file, const bundle::Slice& slice,
                                              const Origin& origin) {
  if (slice.size < kBlockBytes) return {};
  const bundle::Slice from = origin.tree.slices(origin.offset + slice.range_offset, slice.size).front();
  if (from.file_offset % kBlockBytes != slice.file_offset % kBlockBytes) return {};
  const std::uint64_t start = (kBlockBytes - slice.file_offset % kBlockBytes) % kBlockBytes;
  if (from.size < start + kBlockBytes) return {};
  const std::uint64_t size = (from.size - start) / kBlockBytes * kBlockBytes;
  const auto source = bundle::open_entry(disk, origin.top, origin.tree, from.entry, disk::Access::read);
  if (!source || !file.clone(slice.file_offset + start, **source, from.file_offset + start, size)) return {};
  return {start, start + size};
}

}  // namespace

Status share_or_write(disk::FileSystem& disk, disk::File& file, const bundle::Slice& slice, ByteView bytes,
                      const Origin* origin) {
  std::pair<std::uint64_t, std::uint64_t> shared;
  if (origin != nullptr) shared = share(disk, file, slice, *origin);
  const auto [start, end] = shared;
  KESTREL_TRY(write_with_holes(file, slice.file_offset, bytes.first(start)));
  return write_with_holes(file, slice.file_offset + end, bytes.subspan(end));
}

Status copy_range(disk::File& from, disk::File& to, std::uint64_t offset, std::uint64_t size) {
  constexpr std::uint64_t kPieceBytes = 256 << 10;
  for (std::uint64_t done = 0; done < size; done += kPieceBytes) {
    Bytes piece(std::min(kPieceBytes, size - done));
    const auto read = disk::read_patiently(from, offset + done, piece);
    if (!read && read.error().kind != Error::Kind::damaged) return tl::unexpected(read.error());
    KESTREL_TRY(write_with_holes(to, offset + done, piece));
  }
  to.start_writeback(offset, size);
  return {};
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
