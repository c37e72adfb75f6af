#include "host/disk_sync.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "bundle/names.hpp"
#include "host/fd.hpp"
#include "host/mounts.hpp"

namespace kestrel::host {
namespace {

// They are mounts of one file system. With none, it is not known which there are.
void sync_file_system(const std::vector<std::string>& points) {
  bool within_reach = points.empty();
  for (const std::string& point : points) {
    if (const Fd fd{::open(point.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY)}) {
      ::syncfs(fd.get());
      ::fsync(fd.get());  // only this flushes the drive's cache on FAT, or reaches the driver of a FUSE disk
      return;
    }
    within_reach |= ::access(point.c_str(), X_OK) == 0;
  }
  if (within_reach) ::sync();  // its user may write beneath a folder that it cannot open
}

}  // namespace

DiskSync::DiskSync() {
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  std::map<std::string, std::vector<std::string>> by_device;
  if (mounts.empty()) by_device[""];
  for (const Mount& mount : mounts) {
    const auto covers = [&](const Mount& later) { return later.point == mount.point; };
    const bool covered = std::any_of(&mount + 1, mounts.data() + mounts.size(), covers);  // perhaps by a share
    if (mount.is_local_disk() && !mount.read_only && !covered) by_device[mount.device].push_back(mount.point);
  }
  for (const auto& [device, points] : by_device) {
    std::packaged_task<void()> task(std::bind_front(sync_file_system, points));
    syncs_.emplace(points.empty() ? "/" : points.front(), task.get_future());
    std::thread(std::move(task)).detach();
  }
}

Status DiskSync::wait(Duration patience) const {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (const auto& [point, sync] : syncs_) {
    if (sync.wait_until(deadline) == std::future_status::ready) continue;
    return failure(Error::Kind::busy, "the disk at {} has not finished writing", bundle::shown(point));
  }
  return {};
}

}  // namespace kestrel::host
