// What can be learnt of the process that has locked a file, without its help.
#pragma once

#include <string>

namespace kestrel::host {

// Whether it has the same user, groups, capabilities and mounts as this process, and so can read just the same files.
// False if that is not known.
bool lock_holder_sees_the_same(const std::string& path);

}  // namespace kestrel::host
