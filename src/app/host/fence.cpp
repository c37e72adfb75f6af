#include "app/host/fence.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>

namespace kestrel::host {
namespace {

struct Range {
  off_t start, size;
};
// SQLite's PENDING and RESERVED bytes. A reader must share the first for a moment, and a writer own the second.
constexpr Range kFence{0x4000'0000, 2};
constexpr Range kSwitch{kFence.start + 1024, 1};  // beyond all that SQLite locks

void set_lock(int fd, int type, Range range) {
  struct flock lock {
    static_cast<short>(type), SEEK_SET, range.start, range.size
  };
  ::fcntl(fd, F_OFD_SETLK, &lock);
}

bool meets(int fd, int type, Range range) {
  struct flock lock {
    static_cast<short>(type), SEEK_SET, range.start, range.size
  };
  return ::fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK && lock.l_pid == -1 &&
         lock.l_start == range.start && lock.l_len == range.size;
}

Fd open_as(const std::string& path, int access) {
  return Fd(::open(path.c_str(), access | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
}

// Only a handle for writing gets a lock that keeps readers out. Nothing is written.
Fd reopen_for_writing(const std::string& path, int read_fd) {
  Fd fd = open_as(path, O_RDWR);
  struct stat found {};
  if (fd || errno != EACCES || ::fstat(read_fd, &found) < 0 || ::fchmod(read_fd, found.st_mode | S_IWUSR) < 0)
    return fd;
  fd = open_as(path, O_RDWR);
  ::fchmod(read_fd, found.st_mode);
  return fd;
}

}  // namespace

int lock_type(disk::Bars bars) { return bars == disk::Bars::writers ? F_RDLCK : F_WRLCK; }

bool is_fenced(int fd, disk::Bars bars) { return meets(fd, bars == disk::Bars::writers ? F_WRLCK : F_RDLCK, kFence); }

std::optional<Fence> Fence::raise(const disk::Heir::Successor& database) {
  Fence fence(open_as(database.path, O_RDONLY), disk::Bars::writers);
  if (!fence.fd_) return std::nullopt;
  if (database.bars == disk::Bars::everyone) {
    if (Fd fd = reopen_for_writing(database.path, fence.fd())) fence = Fence(std::move(fd), database.bars);
  }
  set_lock(fence.fd(), F_RDLCK, kSwitch);
  set_lock(fence.fd(), lock_type(fence.bars_), kFence);
  if (::fcntl(fence.fd(), F_SETSIG, SIGURG) == 0) ::fcntl(fence.fd(), F_SETLEASE, lock_type(fence.bars_));
  return fence;
}

void Fence::end_switch() {
  ::fcntl(fd(), F_SETLEASE, F_UNLCK);
  set_lock(fd(), F_UNLCK, kSwitch);
  if (is_fenced(fd(), bars_)) fd_ = Fd();
}

bool Fence::sees_switch() const { return meets(fd(), F_WRLCK, kSwitch); }

bool Fence::is_needed() const { return ::fcntl(fd(), F_SETLEASE, lock_type(bars_)) < 0 && errno == EAGAIN; }

}  // namespace kestrel::host
