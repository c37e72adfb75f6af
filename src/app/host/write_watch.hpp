// Tells which files have been written, also by a program that has put their bytes and dates back.
#pragma once

#include "store/verify/steady_copy.hpp"

namespace kestrel::host {

// As verify::WatchWrites. Each folder takes one of the user's inotify watches, for as long as the result lasts.
verify::ReadChanges watch_writes(const std::string& top);

}  // namespace kestrel::host
