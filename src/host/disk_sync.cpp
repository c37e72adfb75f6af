#include "host/disk_sync.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "bundle/names.hpp"
#include "host/mounts.hpp"
#include "host/threads.hpp"

namespace kestrel::host {
namespace {

// That any DiskSync has been told of. It may have been the write of another one's program.
std::atomic<unsigned>& losses() {
  static std::atomic<unsigned> count = 0;
  return count;
}

// The mount points at which those were.
class FailedPoints {
 public:
  void add(const std::string& point) {
    const std::scoped_lock lock(mutex_);
    points_.insert(point);
  }
  bool contains(const std::string& point) {
    const std::scoped_lock lock(mutex_);
    return points_.contains(point);
  }

 private:
  std::mutex mutex_;
  std::set<std::string> points_;
};

FailedPoints& failed_points() {
  static auto* const points = new FailedPoints;  // never destroyed, since nobody joins the threads that use it
  return *points;
}

Fd open_point(const std::string& point) {
  return Fd{::open(point.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY)};
}

Status sync_through(const Fd& fd, const std::string& point) {
  const auto failed = [](int result) { return result < 0 && errno != EINVAL && errno != ENOSYS && errno != ENOTSUP; };
  // Only the second flushes the drive's cache on FAT, or reaches the driver of a FUSE disk.
  if (!failed(::syncfs(fd.get())) && !failed(::fsync(fd.get()))) return {};
  const std::string reason = std::generic_category().message(errno);
  ++losses();
  failed_points().add(point);
  return failure(Error::Kind::io, "the disk at {} has failed a write ({})", bundle::shown(point), reason);
}

// They are mounts of one file system. With none, it is not known which there are.
Status sync_file_system(const Fd& opened, const std::vector<std::string>& points) {
  if (opened) return sync_through(opened, points.front());
  bool within_reach = points.empty();
  for (const std::string& point : points) {
    if (const Fd fd = open_point(point)) return sync_through(fd, point);
    within_reach |= ::access(point.c_str(), X_OK) == 0;
  }
  if (within_reach) ::sync();  // its user may write beneath a folder that it cannot open
  return {};
}

// The mount points, by device.
std::map<std::string, std::vector<std::string>> writable_disks(const std::vector<Mount>& mounts) {
  std::map<std::string, std::vector<std::string>> by_device;
  if (mounts.empty()) by_device[""];
  for (const Mount& mount : mounts) {
    const auto covers = [&](const Mount& later) { return later.point == mount.point; };
    const bool covered = std::any_of(&mount + 1, mounts.data() + mounts.size(), covers);  // perhaps by a share
    if (mount.is_local_disk() && !mount.read_only && !covered) by_device[mount.device].push_back(mount.point);
  }
  return by_device;
}

}  // namespace

DiskSync::DiskSync(const std::vector<std::string>& own_paths, bool resumes) : losses_before_(losses()) {
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  for (const Mount& mount : mounts) {
    if (!mount.disk_read_only) continue;
    closed_.insert(mount.device);
    if (resumes && !mount.read_only && mount.is_local_disk()) failed_points().add(mount.point);
    if (!mount.read_only && failed_points().contains(mount.point)) broken_ = mount.point;
  }
  for (const std::string& path : own_paths) {
    const Mount* holder = holder_of(mounts, path);
    if (holder != nullptr && holder->is_local_disk()) opened_[holder->device] = open_point(holder->point);
  }
}

void DiskSync::begin() {
  for (const auto& [device, points] : writable_disks(parse_mounts(read_mount_table()))) {
    if (closed_.contains(device)) continue;
    const auto task = std::make_shared<std::packaged_task<Status()>>(
        std::bind_front(sync_file_system, std::move(opened_[device]), points));
    syncs_.emplace(points.empty() ? "/" : points.front(), task->get_future());
    if (!try_detach([task] { (*task)(); })) (*task)();
  }
  opened_.clear();
}

Status DiskSync::wait(Duration patience) const {
  if (!broken_.empty()) {
    return failure(Error::Kind::io, "the disk at {} has failed a write, and takes no more: mend or unmount it",
                   bundle::shown(broken_));
  }
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (const auto& [point, sync] : syncs_) {
    if (sync.wait_until(deadline) != std::future_status::ready) {
      return failure(Error::Kind::busy, "the disk at {} has not finished writing", bundle::shown(point));
    }
    if (const Status& synced = sync.get(); !synced) return synced;
  }
  if (losses() == losses_before_) return {};
  return failure(Error::Kind::io, "a disk has failed a write meanwhile");
}

}  // namespace kestrel::host
