// A drive that holds the state folder takes every record with it when it is unmounted. So the mount points that have
// held one are noted in the user's cache folder.
#pragma once

#include "core/disk/file_system.hpp"

namespace kestrel::cli {

// Fails if the state would begin afresh in or beneath the bare mount point of a drive that is noted in any of `caches`
// or, for root, in any other user's cache folder.
Status check_state_drive(disk::FileSystem& disk, const std::string& state, const std::vector<std::string>& caches);

// Notes the drive that has `state`.
void note_state_drive(disk::FileSystem& disk, const std::string& state, const std::string& cache);

}  // namespace kestrel::cli
