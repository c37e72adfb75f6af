// Who this process is to the file systems, and their POSIX access lists.
#pragma once

#include "core/disk/file_system.hpp"

namespace kestrel::host {

// The process's umask.
std::uint32_t creation_mask();
void set_creation_mask(std::uint32_t mask);

// See disk::FileSystem for these.
bool lacks_until_restart(std::uint32_t group);
Result<disk::AccessList> read_access_list(const std::string& path, bool passed_on = false);
Status write_access_list(const std::string& path, const disk::AccessList& list);

}  // namespace kestrel::host
