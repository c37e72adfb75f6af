#include "cli/state_drive.hpp"

#include "bundle/names.hpp"
#include "crypto/hash.hpp"
#include "disk/files.hpp"
#include "host/mounts.hpp"
#include "store/paths.hpp"

namespace kestrel::cli {
namespace {

std::string note_of(const std::string& cache, const std::string& mount_point) {
  return disk::join(disk::join(cache, "drives"), to_hex(crypto::sha256(as_bytes(mount_point))));
}

// As far as it exists.
std::string resolved(disk::FileSystem& disk, const std::string& path) {
  const std::string parent = disk::parent_of(path);
  if (auto found = disk.resolve(path); found || parent == path) return found.value_or(path);
  return disk::join(resolved(disk, parent), disk::name_of(path));
}

}  // namespace

Status check_state_drive(disk::FileSystem& disk, const std::string& state, const std::vector<std::string>& caches) {
  const std::string path = resolved(disk, state);
  const auto content = disk.list(disk::join(path, "."));  // the dot wakes an automounter
  const bool exists = content ? !content->empty() : disk.stat(disk::join(path, ".")).has_value();
  const std::vector<host::Mount> mounts = host::parse_mounts(host::read_mount_table());
  const host::Mount* holder = host::holder_of(mounts, path);
  if (holder == nullptr) return {};
  for (std::string folder = path; !exists && folder.size() > holder->point.size(); folder = disk::parent_of(folder)) {
    // A service sees its own home as a mount point, but a note that lies on a missing drive could not be read.
    const auto cache = std::ranges::find_if(caches, [&](const std::string& it) {
      return !store::paths::within(it, folder) && disk.stat(note_of(it, folder));
    });
    if (cache == caches.end()) continue;
    return failure(Error::Kind::not_found,
                   "the drive that holds {} is not mounted at {}. Mount it, and try again. If it is gone for good, "
                   "remove {}",
                   bundle::shown(state), bundle::shown(folder), bundle::shown(note_of(*cache, folder)));
  }
  const std::string note = note_of(caches.front(), holder->point);
  if (holder->point == "/" || holder->type == "tmpfs" || disk.stat(note)) return {};
  // A peer must run without a cache folder too.
  if (disk::make_folders(disk, disk::parent_of(note)))
    std::ignore = disk::replace_file(disk, note, as_bytes(holder->point));
  return {};
}

}  // namespace kestrel::cli
