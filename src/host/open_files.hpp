// Which files the programs on this machine can write. It serves where no lease is to be had, as on a network share.
#pragma once

#include <cstdint>
#include <set>
#include <utility>

namespace kestrel::host {

// The device and inode of each file that is open or mapped for writing. Root sees every process, and another user only
// their own, so a file that is not listed may have a writer all the same.
std::set<std::pair<std::uint64_t, std::uint64_t>> files_being_written();

}  // namespace kestrel::host
