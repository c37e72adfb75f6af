// Finds the programs that can write a file: by a lease where that tells the truth, and else by what else there is.
#pragma once

#include "core/disk/file_system.hpp"

namespace kestrel::host {

// As disk::File::writers. The descriptor must be for reading.
disk::Writers find_writers(int fd);
// As disk::File::has_other_handle.
bool finds_other_handle(int fd);

// Whether only programs on this machine can write the file, and this kernel dates their writes.
bool has_only_local_writers(const std::string& path);

// As disk::File::bar. The descriptors must be for reading, and outlast the barrier.
std::unique_ptr<disk::Barrier> raise_barrier(std::vector<int> fds, disk::Bars bars);

}  // namespace kestrel::host
