#include "app/host/writers.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "app/host/fd.hpp"
#include "app/host/open_files.hpp"
#include "app/host/system.hpp"

namespace kestrel::host {
namespace {

using disk::Writers;

// What the kernel knows of a file's writers.
enum class Sight : std::uint8_t {
  all,
  drive,    // all, but FUSE may give another spelling of the name an inode of its own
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
      return ::fstat(fd, &file) == 0 && major(file.st_dev) != 0 && file.st_nlink == 1 ? Sight::drive : Sight::local;
    }
    case NFS_SUPER_MAGIC:
    case CIFS_SUPER_MAGIC:
    case SMB2_SUPER_MAGIC:
      return Sight::none;
    default:
      return Sight::local;
  }
}

// FUSE would show the size that this look has found for a second more, whatever is written by way of the other inode.
// A read that reaches the driver ends that.
void forget_cached_size(int fd) {
  char first = 0;
  ::posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
  std::ignore = ::pread(fd, &first, 1, 0);
}

enum class Lease : std::uint8_t { granted, refused, not_owner, unavailable };

Lease take_lease(int fd, Sight sight, int type = F_RDLCK) {
  if (sight == Sight::drive && OpenFiles::recent()->is_open_as_spelt_otherwise(fd, type == F_RDLCK)) {
    forget_cached_size(fd);
    return Lease::refused;
  }
  // Another program's open is announced by a signal. SIGURG is ignored by default, where SIGIO would be fatal.
  if (::fcntl(fd, F_SETSIG, SIGURG) == 0 && ::fcntl(fd, F_SETLEASE, type) == 0) return Lease::granted;
  if (errno == EACCES && sight <= Sight::handles) return Lease::not_owner;
  return errno == EAGAIN && sight != Sight::none ? Lease::refused : Lease::unavailable;
}

// Whether a lock of this type would meet one of another program, which may be on another machine.
bool meets_lock(int fd, short type) {
  struct flock lock {
    .l_type = type, .l_whence = SEEK_SET
  };
  return ::fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

class Leases final : public disk::Barrier {
 public:
  Leases(std::vector<int> fds, disk::Bars bars)
      : fds_(std::move(fds)),
        type_(bars == disk::Bars::writers ? F_RDLCK : F_WRLCK),
        found_(fds_.size(), Writers::unknown) {
    for (std::size_t file = 0; file < fds_.size(); ++file) {
      const Sight sight = sight_of(fds_[file]);
      const Lease lease = take_lease(fds_[file], sight, type_);
      if (lease == Lease::granted) found_[file] = Writers::none;
      if (lease == Lease::not_owner) found_[file] = Writers::unseen;
      if (type_ == F_RDLCK && sight == Sight::drive) fuse_paths_[file] = path_of(fds_[file]);
      // A lock may show a program that no lease does, such as one of another machine.
      const bool shows_all = lease == Lease::granted && sight <= Sight::drive;
      if (shows_all || (lease != Lease::refused && !meets_lock(fds_[file], F_RDLCK))) continue;
      release();
      found_[file] = Writers::some;
      return;
    }
  }
  Leases(const Leases&) = delete;
  Leases& operator=(const Leases&) = delete;
  ~Leases() override {
    release();
    OpenFiles::forget();  // what follows a move must not go by a reading from before it
  }

  [[nodiscard]] Writers found(std::size_t file) const override { return found_[file]; }
  bool challenged(std::size_t file) override {
    if (found_[file] != Writers::none) return false;
    const auto path = fuse_paths_.find(file);
    return ::fcntl(fds_[file], F_GETLEASE) != type_ ||
           (path != fuse_paths_.end() && OpenFiles::recent()->has_writer_by_unlisted_path(fds_[file], path->second));
  }
  void keep_up(Duration time) override {
    std::this_thread::sleep_for(time);
    if (!fuse_paths_.empty()) OpenFiles::forget();
  }

 private:
  void release() {
    for (std::size_t file = 0; file < fds_.size(); ++file) {
      if (found_[file] != Writers::none) continue;
      ::fcntl(fds_[file], F_SETLEASE, F_UNLCK);
      found_[file] = Writers::unknown;
    }
  }

  std::vector<int> fds_;
  int type_;
  std::vector<Writers> found_;
  std::map<std::size_t, std::filesystem::path> fuse_paths_;  // a program may pass their leases by another spelling
};

}  // namespace

Writers find_writers(int fd) {
  const Sight sight = sight_of(fd);
  const Lease lease = take_lease(fd, sight);
  if (lease == Lease::refused) return Writers::some;
  if (lease == Lease::granted) ::fcntl(fd, F_SETLEASE, F_UNLCK);
  const bool has_all_leases = lease == Lease::granted && sight <= Sight::drive;
  if (has_all_leases && !(sight == Sight::drive && may_ignore_case(fd))) return Writers::none;
  const auto table = OpenFiles::recent();
  // Only the table of the whole machine proves that no program has spelt the path otherwise.
  if (has_all_leases)
    return table->covers_machine() && !table->is_open_as_spelt_otherwise(fd, true) ? Writers::none : Writers::unseen;
  if (table->has_writer(fd)) return Writers::some;
  if (lease != Lease::granted || sight != Sight::handles) return Writers::unknown;
  return table->complete() ? Writers::none : Writers::unseen;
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

std::unique_ptr<disk::Barrier> raise_barrier(std::vector<int> fds, disk::Bars bars) {
  return std::make_unique<Leases>(std::move(fds), bars);
}

}  // namespace kestrel::host
