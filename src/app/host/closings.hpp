// Notices when a program has finished with a file that it could write, for file systems whose times do not tell.
#pragma once

#include <cstdint>

namespace kestrel::host {

// As disk::File::last_closing. Each file that is asked about takes one of the user's inotify watches while it exists.
// With none left, the whole file is read, and the number changes with its content.
std::uint64_t last_closing(int fd);

}  // namespace kestrel::host
