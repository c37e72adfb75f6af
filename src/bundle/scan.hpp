// Lists a file or folder on a disk as a Tree, without reading any content.
#pragma once

#include "bundle/exclusions.hpp"
#include "bundle/index.hpp"
#include "bundle/work.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::bundle {

// What to do with a device, a pipe, a link that could lead out, or a name that cannot be listed.
enum class Unfit : std::uint8_t { refuse, skip_outside_links, skip };

struct ScanOptions {
  Unfit unfit = Unfit::refuse;
  Exclusions exclusions;
  ParallelFor parallel;
};

struct Scan {
  struct Excluded {
    std::string path;  // relative to the top. A folder stands for its contents
    std::string pattern;
  };
  Tree tree;
  std::vector<disk::Stat> stats;      // of each entry
  std::vector<std::string> left_out;  // the outside links that were skipped, relative to the top
  std::vector<Excluded> excluded;
};

// An entry, without its name and place, for what is at `path`. Refuses what a bundle cannot carry.
Result<NewEntry> entry_at(disk::FileSystem& disk, const std::string& path, const disk::Stat& stat);

// Follows no symbolic link.
Result<Scan> scan(disk::FileSystem& disk, const std::string& top, const ScanOptions& options);

}  // namespace kestrel::bundle
