// What can be learnt of the process that has locked a file, without asking it.
#pragma once

#include <string>

#include "app/host/fd.hpp"

namespace kestrel::host {

// Whether it has the same user, groups, capabilities and mounts as this process, and so can read just the same files.
// False if that is not known.
bool lock_holder_sees_the_same(const std::string& path);

// A read lock on the state folder, which shows that its holder reads today's records. It needs no room on the disk,
// and nothing can stand in its way, since a folder cannot be locked for writing. It ends with the descriptor.
Fd mark_as_current(const std::string& state);
// False if that is not known.
bool has_current_mark(const std::string& state);

}  // namespace kestrel::host
