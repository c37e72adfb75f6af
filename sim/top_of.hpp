// Follows OUT/NAME as a user would. It shares no code with the store, which it helps to check.
#pragma once

#include "core/disk/files.hpp"
#include "sim/memory_disk.hpp"

namespace kestrel::sim {

// The path by which programs find the bundle that would be at `path`, which is OUT/NAME, if its drive had links.
inline std::string name_at(MemoryDisk& disk, const std::string& path) {
  const std::string link = std::string(MemoryDisk::kLinksFolder) + disk::name_of(path);
  const std::string top = disk.outside().resolve(link).value_or("");
  return !disk.outside().stat(path) && top.starts_with(disk::parent_of(path) + "/_versions/") ? link : path;
}

// Where the peer's links at `path` lead, if they lead anywhere. Otherwise `path`, except that a link in the links
// folder outlasts its bundle, and programs then find nothing by it.
inline std::string top_of(MemoryDisk& disk, const std::string& path) {
  const std::string name = name_at(disk, path), text = disk.outside().read_link(name).value_or("");
  if (text.starts_with(".current/"))
    return disk.outside().resolve(name).value_or(disk::join(disk::parent_of(name), text));
  if (text.find("/.current/") != std::string::npos) return disk.outside().resolve(name).value_or(path);
  const std::string top = disk::join(disk::parent_of(path), text);
  return text.starts_with("_versions/") && disk.outside().stat(top) ? top : path;
}

}  // namespace kestrel::sim
