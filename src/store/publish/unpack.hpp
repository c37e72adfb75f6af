// Looks through what an archive or a compressed file holds, without writing it anywhere.
#pragma once

#include <functional>

#include "core/disk/file_system.hpp"

namespace kestrel::publish {

struct Search {
  std::function<bool(ByteView)> finds;
  std::size_t overlap_bytes;  // of the ranges that it is shown of one member
};

struct Finding {
  bool found;
  std::string obstacle;  // if not empty, why the search could not be finished
};

// Whether the search finds anything in what is packed anywhere in `file`, or in that. It knows zip, 7z, gzip, bzip2,
// xz, zstd, lz4, zlib and qcow2, and base64 of the first six.
//
// If the file is an archive, all of it must be read, and so must each member that is one. What seems packed amid other
// data may be chance or a fragment, so there only a method that this program lacks is an obstacle.
//
// It gives up at 16 layers, or at 1 GiB plus 100,000 times the size, so that no file can keep it busy for ever. Fails
// only if the `size` bytes from `start` cannot be read.
Result<Finding> search_unpacked(disk::File& file, std::uint64_t start, std::uint64_t size, const Search& search);

}  // namespace kestrel::publish
