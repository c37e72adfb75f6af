// How often a peer has started, which orders its runs without any clock. See docs/formats/fleet.md.
#pragma once

#include "disk/file_system.hpp"

namespace kestrel::host {

// Adds this start to the state folder's count, and returns that. Returns 0 if the disk does not take it.
std::uint32_t count_start(disk::FileSystem& disk, const std::string& state);

}  // namespace kestrel::host
