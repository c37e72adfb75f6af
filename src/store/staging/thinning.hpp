// The room that the files of a staged tree take, and how they give up a part of it.
#pragma once

#include "bundle/index.hpp"
#include "bundle/patch/range.hpp"
#include "store/shared/room.hpp"

namespace kestrel::store {

// What it frees to remove the tree. `content_bytes` is the part of that which its files take.
// Trees that go together share `names`, by inode, and a file then counts with the last of its names.
using NamesSeen = std::map<std::uint64_t, std::uint64_t>;
Need room_taken_by(disk::FileSystem& disk, const std::string& top, NamesSeen* names = nullptr);

// Frees all of one file but what is `kept` of the tree's stream, and returns how much room that was. Fails with `busy`
// if a program has it open.
Result<std::uint64_t> thin_out(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                               std::uint32_t entry, const patch::RangeSet& kept);

}  // namespace kestrel::store
