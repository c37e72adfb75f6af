#include "app/host/near_path.hpp"

#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>

#include "app/host/fd.hpp"
#include "core/disk/pass.hpp"

namespace kestrel::host {
namespace {

constexpr int kUsesToOpen = 16;  // fewer do not repay it
constexpr int kUsesMax = 1024;   // after which the path is followed afresh

struct Folder {
  std::string path;
  int uses = 0;
  std::shared_ptr<Fd> fd;
  std::uint32_t type = 0;
};
using Folders = std::array<Folder, 3>;  // the last used comes first. A pass may compare trees

}  // namespace

NearPath near(const std::string& path) {
  std::any* notes = disk::Pass::notes();
  const std::size_t slash = notes != nullptr ? path.rfind('/') : 0;
  // A last dot asks about the folder that has that path now, as whether a drive is still mounted.
  if (slash == 0 || slash == std::string::npos || path.back() == '/' || path.back() == '.')
    return {.name = path.c_str()};
  auto& folders = notes->has_value() ? std::any_cast<Folders&>(*notes) : notes->emplace<Folders>();
  const std::string_view parent = std::string_view(path).substr(0, slash);
  auto* const found = std::ranges::find(folders.begin(), folders.end() - 1, parent, &Folder::path);
  std::rotate(folders.begin(), found, found + 1);
  Folder& folder = folders.front();
  if (folder.path != parent || folder.uses == kUsesMax) folder = {std::string(parent)};
  if (++folder.uses == kUsesToOpen) {
    open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
    Fd fd(static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, folder.path.c_str(), &how, sizeof how)));
    if (fd) folder.type = file_system_type(fd.get());
    if (fd) folder.fd = std::make_shared<Fd>(std::move(fd));
  }
  return folder.fd ? NearPath{folder.fd->get(), &path[slash + 1], folder.type} : NearPath{.name = path.c_str()};
}

}  // namespace kestrel::host
