// How often a peer has started, which orders its runs without any clock. See docs/formats/fleet.md.
#pragma once

#include "disk/file_system.hpp"
#include "link/endpoint.hpp"

namespace kestrel::host {

// Adds this start to the state folder's record. The count is 0 if the disk does not take that.
link::Starts count_start(disk::FileSystem& disk, const std::string& state);

}  // namespace kestrel::host
