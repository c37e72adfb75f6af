// Names a file from its open folder, within a disk::Pass. Among a million files, that halves the cost of a look.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <string>

namespace kestrel::host {

// For a call such as fstatat. The way to an open folder has no symbolic link.
struct NearPath {
  int folder = AT_FDCWD;
  const char* name;
  std::uint32_t type = 0;  // of the open folder's file system
};

// It is valid as long as `path`, and for one more call of this.
NearPath near(const std::string& path);

}  // namespace kestrel::host
