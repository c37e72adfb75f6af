// Reflinks: a new version shares the blocks that it has in common with an old one, where the file system can.
#pragma once

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::store {

// Where the bytes of a segment lie in other local files.
struct Origin {
  const std::string& top;
  const bundle::Tree& tree;
  std::uint64_t offset;  // in that tree's stream
};

// Puts a slice of a segment into its file: shares what it can with `origin`, if there is one, and writes the rest. The
// origin may have changed since `bytes` were read, so the caller must read the result back.
Status share_or_write(disk::FileSystem& disk, disk::File& file, const bundle::Slice& slice, ByteView bytes,
                      const Origin* origin);

// The bytes of a slice that share_or_write shares, where the file system can.
std::uint64_t shareable_bytes(const bundle::Slice& slice, const Origin& origin);

// The most room that copy_range takes for the start of a file. This reads all of that.
std::uint64_t bytes_to_copy(disk::File& file, std::uint64_t size);
// Fails with `no_space` if a copy of the file at `from` would fill the disk of `to`.
Status check_room_for_copy(disk::FileSystem& disk, disk::File& file, const std::string& from, const std::string& to);
// Copies a range to the same place in another file, whose end it becomes. What cannot be read is left as zeros, and
// runs of zeros take no room.
Status copy_range(disk::File& from, disk::File& to, std::uint64_t offset, std::uint64_t size);

// Makes a new file, for its owner alone, with the content and the date of another. The caller syncs its name.
Status copy_file(disk::FileSystem& disk, const std::string& from, const std::string& to);

// Tries it out, with a scratch file at `probe`.
bool can_share(disk::FileSystem& disk, const std::string& probe, const Origin& origin);

}  // namespace kestrel::store
