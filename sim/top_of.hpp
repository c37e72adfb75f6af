// Follows OUT/NAME as a user would. It shares no code with the store, which it helps to check.
#pragma once

#include "core/disk/files.hpp"
#include "sim/memory_disk.hpp"

namespace kestrel::sim {

// Where a link into _versions at `path` leads, if it leads anywhere. Otherwise `path`.
inline std::string top_of(MemoryDisk& disk, const std::string& path) {
  const std::string text = disk.outside().read_link(path).value_or("");
  const std::string top = disk::join(disk::parent_of(path), text);
  return text.starts_with("_versions/") && disk.outside().stat(top) ? top : path;
}

}  // namespace kestrel::sim
