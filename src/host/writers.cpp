#include "host/writers.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <optional>
#include <thread>

#include "host/fd.hpp"
#include "host/open_files.hpp"
#include "host/system.hpp"

namespace kestrel::host {
namespace {

using disk::Writers;

// What the kernel knows of a file's writers.
enum class Sight : std::uint8_t {
  all,
  handles,  // a mapping holds only the file beneath an overlay
  local,    // another machine may write it, or a program that has opened it by another name
  none,     // a network share also refuses a lease for want of its server's promise
};

Sight sight_of(int fd) {
  // <linux/magic.h> leaves these out.
  constexpr std::uint32_t kNtfs = 0x5346544e, kNtfs3 = 0x7366746e, kZfs = 0x2fc12fc1, kBcachefs = 0xca451a4e,
                          kJfs = 0x3153464a, kUbifs = 0x24051905, kHfsPlus = 0x482b;
  switch (file_system_type(fd)) {
    case EXT4_SUPER_MAGIC:
    case XFS_SUPER_MAGIC:
    case BTRFS_SUPER_MAGIC:
    case F2FS_SUPER_MAGIC:
    case MSDOS_SUPER_MAGIC:
    case EXFAT_SUPER_MAGIC:
    case TMPFS_MAGIC:
    case RAMFS_MAGIC:
    case REISERFS_SUPER_MAGIC:
    case NILFS_SUPER_MAGIC:
    case JFFS2_SUPER_MAGIC:
    case UDF_SUPER_MAGIC:
    case ISOFS_SUPER_MAGIC:
    case SQUASHFS_MAGIC:
    case EROFS_SUPER_MAGIC_V1:
    case ECRYPTFS_SUPER_MAGIC:
    case kNtfs:
    case kNtfs3:
    case kZfs:
    case kBcachefs:
    case kJfs:
    case kUbifs:
    case kHfsPlus:
      return Sight::all;
    case OVERLAYFS_SUPER_MAGIC:
      return Sight::handles;
    case FUSE_SUPER_MAGIC: {
      // The driver of a block device has it to itself, but may give each name of a file an inode of its own.
      struct stat file {};
      return ::fstat(fd, &file) == 0 && major(file.st_dev) != 0 && file.st_nlink == 1 ? Sight::all : Sight::local;
    }
    case NFS_SUPER_MAGIC:
    case CIFS_SUPER_MAGIC:
    case SMB2_SUPER_MAGIC:
      return Sight::none;
    default:
      return Sight::local;
  }
}

enum class Lease : std::uint8_t { granted, refused, unavailable };

Lease take_lease(int fd, Sight sight, int type = F_RDLCK) {
  // Another program's open is announced by a signal. SIGURG is ignored by default, where SIGIO would be fatal.
  if (::fcntl(fd, F_SETSIG, SIGURG) == 0 && ::fcntl(fd, F_SETLEASE, type) == 0) return Lease::granted;
  return errno == EAGAIN && sight != Sight::none ? Lease::refused : Lease::unavailable;
}

// Whether a lock of this type would meet one of another program, which may be on another machine.
bool meets_lock(int fd, short type) {
  struct flock lock {
    .l_type = type, .l_whence = SEEK_SET
  };
  return ::fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

bool is_empty(int fd) {
  struct stat file {};
  return ::fstat(fd, &file) == 0 && file.st_size == 0;
}

// Tells which of some files a program of any user has opened or closed.
class Activity {
 public:
  void watch(std::size_t file, int fd, std::uint32_t events) {
    if (!fd_) fd_ = Fd(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    files_[::inotify_add_watch(fd_.get(), fmt::format("/proc/self/fd/{}", fd).c_str(), events)] = file;
  }

  std::optional<std::size_t> first_within(Duration patience) {
    pollfd ready{.fd = fd_.get(), .events = POLLIN};
    inotify_event event{};  // of a file, and so with no name
    if (!fd_ || uninterrupted([&] { return ::poll(&ready, 1, static_cast<int>(patience / 1ms)); }) <= 0) return {};
    if (::read(fd_.get(), &event, sizeof event) < 0 || !files_.contains(event.wd)) return {};
    return files_.at(event.wd);
  }

 private:
  Fd fd_;
  std::map<int, std::size_t> files_;  // by watch
};

class Leases final : public disk::Barrier {
 public:
  Leases(std::vector<int> fds, Duration patience)
      : fds_(std::move(fds)), found_(fds_.size()), held_(fds_.size()), locked_(fds_.size()) {
    // The files that have no lease go first, since that takes time in which a lease would keep programs waiting.
    std::vector<std::size_t> unleased;
    for (std::size_t file = 0; file < fds_.size(); ++file) {
      if (take_lease(fds_[file], sight_of(fds_[file])) == Lease::unavailable) unleased.push_back(file);
      ::fcntl(fds_[file], F_SETLEASE, F_UNLCK);
    }
    if (!unleased.empty()) look_elsewhere(unleased, std::min(patience, kQuietMax));
    const auto deadline = std::chrono::steady_clock::now() + patience;
    std::optional<std::size_t> open = take_leases(unleased);
    for (; open && std::chrono::steady_clock::now() < deadline; open = take_leases(unleased)) {
      release();
      std::this_thread::sleep_for(1ms);
    }
    if (open) found_[*open] = Writers::some;
    if (const auto opened = activity_.first_within({})) found_[*opened] = Writers::some;
  }
  Leases(const Leases&) = delete;
  Leases& operator=(const Leases&) = delete;
  ~Leases() override {
    release();
    OpenFiles::forget();  // what follows a move must not go by a reading from before it
  }

  [[nodiscard]] Writers found(std::size_t file) const override { return found_[file]; }
  [[nodiscard]] bool holds(std::size_t file) const override { return held_[file]; }
  bool challenged(std::size_t file) override { return held_[file] && ::fcntl(fds_[file], F_GETLEASE) == F_UNLCK; }

  // A lease is listed until it ends.
  bool gave_way(std::size_t file) override {
    if (!challenged(file)) return false;
    const auto details = read_input(fmt::format("/proc/self/fdinfo/{}", fds_[file]), 1 << 12);
    return !details || details->find("LEASE") == std::string::npos;
  }

  std::vector<std::size_t> with_new_readers(std::vector<std::size_t> files) override {
    std::shared_ptr<const OpenFiles> table;
    std::erase_if(files, [&](std::size_t file) {
      if (held_[file] && !has_other_handle(file)) return true;
      if (held_[file] && (!locked_[file] || is_empty(fds_[file]))) return false;
      if (!table) table = OpenFiles::read();
      return !table->has_reader_without_lock(fds_[file]);
    });
    return files;
  }

  void keep_up(Duration time) override { std::this_thread::sleep_for(time); }

 private:
  static constexpr Duration kQuietMax = 1s;

  // Only a file's sole handle gets a write lease. A program that waits to write does not count.
  bool has_other_handle(std::size_t file) {
    if (challenged(file)) return false;
    if (::fcntl(fds_[file], F_SETLEASE, F_WRLCK) < 0) return errno == EAGAIN && !challenged(file);
    ::fcntl(fds_[file], F_SETLEASE, F_RDLCK);
    return false;
  }

  // Stops at the first file that has a writer, and returns it.
  std::optional<std::size_t> take_leases(const std::vector<std::size_t>& skipped) {
    for (std::size_t file = 0; file < fds_.size(); ++file) {
      if (std::ranges::binary_search(skipped, file)) continue;
      const Sight sight = sight_of(fds_[file]);
      held_[file] = take_lease(fds_[file], sight) == Lease::granted;
      if (!held_[file] || (sight != Sight::all && meets_lock(fds_[file], F_RDLCK))) return file;
      locked_[file] = meets_lock(fds_[file], F_WRLCK);
    }
    return std::nullopt;
  }

  void release() {
    for (std::size_t file = 0; file < fds_.size(); ++file) {
      if (held_[file]) ::fcntl(fds_[file], F_SETLEASE, F_UNLCK);
      held_[file] = false;
    }
  }

  // Nothing makes a program wait here, so one that comes and goes counts as a writer too.
  void look_elsewhere(const std::vector<std::size_t>& files, Duration quiet) {
    for (const std::size_t file : files) activity_.watch(file, fds_[file], IN_CLOSE_WRITE | IN_MODIFY);
    if (const auto written = activity_.first_within(quiet)) found_[*written] = Writers::some;
    for (const std::size_t file : files) activity_.watch(file, fds_[file], IN_CLOSE_WRITE | IN_MODIFY | IN_OPEN);
    const auto table = OpenFiles::read();
    for (const std::size_t file : files) {
      // A lock for reading may be a writer's too, so it counts unless the table would have shown that writer.
      if (table->has_writer(fds_[file]) || meets_lock(fds_[file], table->complete() ? F_RDLCK : F_WRLCK)) {
        found_[file] = Writers::some;
      } else if (!table->complete() && found_[file] == Writers::none) {
        found_[file] = Writers::unknown;
      }
    }
  }

  std::vector<int> fds_;
  std::vector<Writers> found_;
  std::vector<bool> held_;
  std::vector<bool> locked_;  // by another program, as the lease was taken
  Activity activity_;
};

}  // namespace

Writers find_writers(int fd) {
  const Sight sight = sight_of(fd);
  const Lease lease = take_lease(fd, sight);
  if (lease == Lease::refused) return Writers::some;
  if (lease == Lease::granted) ::fcntl(fd, F_SETLEASE, F_UNLCK);
  if (lease == Lease::granted && sight == Sight::all) return Writers::none;
  const auto table = OpenFiles::recent();
  if (table->has_writer(fd)) return Writers::some;
  if (lease != Lease::granted || sight != Sight::handles) return Writers::unknown;
  return table->complete() ? Writers::none : Writers::no_handle;
}

bool finds_other_handle(int fd) {
  const Lease lease = take_lease(fd, sight_of(fd), F_WRLCK);
  if (lease == Lease::granted) ::fcntl(fd, F_SETLEASE, F_UNLCK);
  return lease == Lease::refused;
}

bool has_only_local_writers(const std::string& path) {
  const Fd file(::open(path.c_str(), O_PATH | O_CLOEXEC));
  return file && sight_of(file.get()) <= Sight::handles;
}

std::unique_ptr<disk::Barrier> bar_writers(std::vector<int> fds, Duration patience) {
  return std::make_unique<Leases>(std::move(fds), patience);
}

}  // namespace kestrel::host
