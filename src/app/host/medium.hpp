// Reads that the medium answers, and not the system's cache. See docs/internals/store.md.
#pragma once

#include <string>

#include "core/disk/file_system.hpp"

namespace kestrel::host {

// A disk::Range of an open descriptor.
struct OpenRange {
  int fd;
  const std::string& path;
  std::uint64_t offset;
  ByteSpan out;
  bool may_borrow = false;
};

// Fills `out` by way of the cache, unless the file ends first. Returns the count.
Result<std::size_t> read_cached(const OpenRange& range);

// As disk::FileSystem::read_medium. It first waits for any write to those files that is under way.
std::vector<Result<disk::ReadBack>> read_medium(std::span<const OpenRange> ranges);

}  // namespace kestrel::host
