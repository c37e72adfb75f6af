// Reads a tree's files on a disk as one stream.
#pragma once

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::bundle {

// Opens an entry's file under `top` (or `top` itself, for a bundle of one file), never through a link in the bundle.
Result<std::unique_ptr<disk::File>> open_entry(disk::FileSystem& disk, const std::string& top, const Tree& tree,
                                               std::uint32_t entry, disk::Access access);

// Fills `out` from the stream. The bytes are unchecked. Thread-safe, and keeps no file open.
Status read_stream(disk::FileSystem& disk, const std::string& top, const Tree& tree, std::uint64_t offset,
                   ByteSpan out);

// The same, but passes over files that are missing, short or unreadable.
void read_what_is_there(disk::FileSystem& disk, const std::string& top, const Tree& tree, std::uint64_t offset,
                        ByteSpan out);

// Whether a range that begins in the stream is known to lie in a hole of one file.
bool lies_in_hole(disk::FileSystem& disk, const std::string& top, const Tree& tree, std::uint64_t offset,
                  std::uint64_t size);
// A segment's bytes, if it lies amid a long run of zeros in one file. Otherwise null.
SharedBytes zeros_of(const Index& index, std::uint32_t segment);

// For Index::slice_hashes. `plain` has the bytes of the range.
std::vector<crypto::Hash> hash_slices(const std::vector<Slice>& slices, ByteView plain);

// The entries to blame for bytes that failed their segment's hash: at least one, and exactly the right ones if the
// index has that segment's slice_hashes. Without them it misses one in 65,536.
std::vector<std::uint32_t> damaged_entries(const Index& index, std::uint32_t segment, ByteView plain);
// The entries of a failed segment that nothing can clear: all of them, unless the index has its slice_hashes.
// Whoever lists the damaged ones must say that the rest may be so too.
std::vector<std::uint32_t> doubtful_entries(const Index& index, std::uint32_t segment);

// A segment's plain bytes, which have passed their hash. Otherwise fails with `damaged` and names its files.
Result<SharedBytes> read_segment(disk::FileSystem& disk, const std::string& top, const Index& index,
                                 std::uint32_t segment);

}  // namespace kestrel::bundle
