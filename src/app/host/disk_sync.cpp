#include "app/host/disk_sync.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "app/host/mounts.hpp"
#include "app/host/threads.hpp"
#include "bundle/names.hpp"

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

Status note_loss(const std::string& point, const std::string& reason) {
  ++losses();
  failed_points().add(point);
  return failure(Error::Kind::io, "the disk at {} has failed a write ({})", bundle::shown(point), reason);
}

// Of all disks, if there is no descriptor. Returns an error number, or zero. Safe after a fork.
int sync_and_note(int fd, const SyncLog::Entry& entry) {
  const auto failed = [](int result) { return result < 0 && errno != EINVAL && errno != ENOSYS && errno != ENOTSUP; };
  if (fd < 0) ::sync();
  // Only the second flushes the drive's cache on FAT, or reaches the driver of a FUSE disk.
  const int error = fd >= 0 && (failed(::syncfs(fd)) || failed(::fsync(fd))) ? errno : 0;
  entry.set(error == 0);
  return error;
}

// The child shares the descriptor, and so uses up its report. If it is killed, it is not known what that said.
Status sync_through(const Fd& fd, const SyncLog::Entry& entry) {
  constexpr int kNotBegun = UINT8_MAX;
  const pid_t child = entry.file ? ::fork() : -1;
  if (child == 0) {
    ::setsid();
    const std::array kept{std::min(fd.get(), entry.file->get()), std::max(fd.get(), entry.file->get())};
    ::_exit(close_all_but(kept) ? sync_and_note(fd.get(), entry) : kNotBegun);
  }
  int status = 0;
  if (child > 0 && (uninterrupted([&] { return ::waitpid(child, &status, 0); }) < 0 || !WIFEXITED(status))) {
    ++losses();
    return failure(Error::Kind::io, "the sync of the disk at {} was killed", bundle::shown(entry.point));
  }
  const bool begun = child > 0 && WEXITSTATUS(status) != kNotBegun;
  const int error = begun ? WEXITSTATUS(status) : sync_and_note(fd.get(), entry);
  return error == 0 ? Status{} : note_loss(entry.point, std::generic_category().message(error));
}

// They are mounts of one file system. With none, it is not known which there are.
Status sync_file_system(const Fd& opened, const std::vector<std::string>& points, const SyncLog::Entry& entry) {
  if (opened) return sync_through(opened, entry);
  bool within_reach = points.empty();
  for (const std::string& point : points) {
    if (const Fd fd = open_point(point)) return sync_through(fd, entry);
    within_reach |= ::access(point.c_str(), X_OK) == 0;
  }
  if (within_reach) return sync_through({}, entry);  // its user may write beneath a folder that it cannot open
  entry.set(true);
  return {};
}

template <class Task>
std::shared_future<Status> start(Task work) {
  const auto task = std::make_shared<std::packaged_task<Status()>>(std::move(work));
  std::shared_future<Status> result = task->get_future();
  if (!try_detach([task] { (*task)(); })) (*task)();
  return result;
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

DiskSync::DiskSync() : losses_before_(losses()) {}

DiskSync::DiskSync(const std::vector<std::string>& own_paths, bool resumes) : DiskSync() {
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  for (const Mount& mount : mounts) {
    if (!mount.disk_read_only) continue;
    closed_.insert(mount.device);
    if (resumes && mount.shut_down && !mount.read_only && mount.is_local_disk()) failed_points().add(mount.point);
    if (!mount.read_only && failed_points().contains(mount.point)) broken_ = mount.point;
  }
  for (const std::string& path : own_paths) {
    const Mount* holder = holder_of(mounts, path);
    if (holder != nullptr && holder->is_local_disk()) opened_[holder->device] = open_point(holder->point);
  }
}

std::map<std::string, DiskSync> DiskSync::take_over(SyncLog& log) {
  const unsigned losses_before = losses();
  std::map<std::string, DiskSync> runs;
  for (const SyncLog::Entry& entry : log.load()) {
    DiskSync& run = runs.try_emplace(entry.run, DiskSync()).first->second;
    run.losses_before_ = losses_before;
    const auto await = [entry] { return entry.result(true) == true ? Status{} : note_loss(entry.point, "earlier"); };
    entry.result(false) ? void(await()) : void(run.syncs_.emplace(entry.point, start(await)));
  }
  if (losses() != losses_before) runs.clear();
  return runs;
}

void DiskSync::begin(SyncLog& log, const std::string& run) {
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  for (const Mount& mount : mounts) {
    if (!mount.disk_read_only) closed_.erase(mount.device);  // the program has made it writable
  }
  auto disks = writable_disks(mounts);
  std::erase_if(disks, [&](const auto& disk) { return closed_.contains(disk.first); });
  std::vector<std::string> names;
  names.reserve(disks.size());
  for (const auto& [device, points] : disks) names.push_back(points.empty() ? "/" : points.front());
  const bool may_count = broken_.empty() && losses() == losses_before_;
  std::vector<SyncLog::Entry> entries = log.add(may_count ? run : "", names);
  auto entry = entries.begin();
  for (const auto& [device, points] : disks) {
    // The result outlives the task, and must not keep the disk from being unmounted.
    syncs_.emplace(entry->point, start([fd = std::move(opened_[device]), all = points, own = *entry]() mutable {
                     return sync_file_system(std::exchange(fd, {}), all, std::exchange(own, {}));
                   }));
    ++entry;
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
