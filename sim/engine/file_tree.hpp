// The content of a bundle as plain values, made and compared without any of the product's code.
#pragma once

#include <map>

#include "sim/engine/scenario.hpp"
#include "sim/memory_disk.hpp"

namespace kestrel::sim {

struct Item {
  disk::Kind kind = disk::Kind::file;
  bool executable = false;
  Bytes bytes;  // a link's target
  bool operator==(const Item&) const = default;
};
// By what follows the top's path: "" for the top itself, and "/a/b" beneath it.
using FileTree = std::map<std::string, Item>;

// One file, or a folder whose files have sizes by Zipf's law, with a link, an empty file and an empty folder too.
FileTree make_tree(const BundleSpec& spec, Random& random);
// Overwrites and inserts runs of new bytes, and in a folder also adds and moves files, and removes those that it added
// the time before.
void change_tree(FileTree& tree, std::uint64_t new_bytes, Random& random);

// As cp would, with nothing synced, but even on a full disk. What `top` held is removed first.
void write_tree(MemoryDisk& disk, const std::string& top, const FileTree& tree);
// Of top_of(at). Empty if that is missing.
FileTree read_tree(MemoryDisk& disk, const std::string& at);
// Says how the first item of `wanted` that `found` lacks is different, or gives "".
std::string first_difference(const FileTree& wanted, const FileTree& found);

}  // namespace kestrel::sim
