#include "app/host/posix_file_system.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <thread>

#include "app/host/access.hpp"
#include "app/host/boot.hpp"
#include "app/host/closings.hpp"
#include "app/host/medium.hpp"
#include "app/host/mounts.hpp"
#include "app/host/near_path.hpp"
#include "app/host/volume_serial.hpp"
#include "app/host/writers.hpp"
#include "core/crypto/hash.hpp"
#include "core/disk/files.hpp"
#include "core/disk/pass.hpp"

namespace kestrel::host {
namespace {

using disk::Access;
using disk::Kind;
using SystemStat = struct ::stat;

Kind kind_of(mode_t mode) {
  if (S_ISREG(mode)) return Kind::file;
  if (S_ISDIR(mode)) return Kind::folder;
  return S_ISLNK(mode) ? Kind::link : Kind::other;
}

std::int64_t nanoseconds(const timespec& time) {
  // Unsigned, because a forged time may be too far off to fit.
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 +
                                   static_cast<std::uint64_t>(time.tv_nsec));
}

disk::Stat translate(const SystemStat& found) {
  return {.kind = kind_of(found.st_mode),
          .mode = found.st_mode & ALLPERMS,
          .size = static_cast<std::uint64_t>(found.st_size),
          .device = found.st_dev,
          .inode = found.st_ino,
          .modified_ns = nanoseconds(found.st_mtim),
          .changed_ns = nanoseconds(found.st_ctim),
          .names = static_cast<std::uint32_t>(found.st_nlink),
          .group = found.st_gid,
          .owner = found.st_uid};
}

Status check(long result, std::string_view action, std::string_view subject) {
  if (result < 0) return system_failure(action, subject);
  return {};
}

thread_local std::function<void()> on_sync;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

int announced_fsync(int fd) {
  if (on_sync) on_sync();
  return ::fsync(fd);
}

off_t as_offset(std::uint64_t value) { return static_cast<off_t>(value); }

class PosixFile final : public disk::File {
 public:
  PosixFile(Fd fd, std::string path) : fd_(std::move(fd)), path_(std::move(path)) {}

  Result<std::size_t> read(std::uint64_t offset, ByteSpan out) override { return read_cached(range(offset, out)); }
  [[nodiscard]] OpenRange range(std::uint64_t offset, ByteSpan out) const { return {fd_.get(), path_, offset, out}; }

  Status write(std::uint64_t offset, ByteView bytes) override {
    for (std::size_t done = 0; done < bytes.size();) {
      const ssize_t count = uninterrupted(
          [&] { return ::pwrite(fd_.get(), &bytes[done], bytes.size() - done, as_offset(offset + done)); });
      if (count <= 0) return system_failure("write", path_, count < 0 ? errno : ENOSPC);
      done += static_cast<std::size_t>(count);
    }
    return {};
  }

  Status resize(std::uint64_t size) override {
    return check(uninterrupted([&] { return ::ftruncate(fd_.get(), as_offset(size)); }), "resize", path_);
  }
  Status punch_hole(std::uint64_t offset, std::uint64_t size) override {
    if (size == 0) return {};
    return check(::fallocate(fd_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, as_offset(offset), as_offset(size)),
                 "make a hole in", path_);
  }
  Status allocate(std::uint64_t size) override {
    return check(::fallocate(fd_.get(), 0, 0, as_offset(size)), "take room for", path_);
  }
  std::uint64_t skip_hole(std::uint64_t offset) override {
    if (const off_t data = ::lseek(fd_.get(), as_offset(offset), SEEK_DATA); data >= 0) return data;
    return errno == ENXIO ? std::max(offset, stat().value_or(disk::Stat{}).size) : offset;
  }
  Status set_mode(std::uint32_t mode) override { return check(::fchmod(fd_.get(), mode), "set the mode of", path_); }
  Status sync() override { return check(announced_fsync(fd_.get()), "sync", path_); }

  Result<disk::Stat> stat() override {
    SystemStat found{};
    KESTREL_TRY(check(::fstat(fd_.get(), &found), "examine", path_));
    return translate(found);
  }

  Status clone(std::uint64_t offset, File& from, std::uint64_t from_offset, std::uint64_t size) override {
    const auto* source = dynamic_cast<PosixFile*>(&from);
    if (source == nullptr) return system_failure("share blocks with", path_, EXDEV);
    if (size == 0) return {};  // to the kernel, zero means "up to the end"
    file_clone_range range{source->fd_.get(), from_offset, size, offset};
    return check(::ioctl(fd_.get(), FICLONERANGE, &range), "share blocks with", path_);
  }

  bool has_all_blocks() override {
    SystemStat found{};
    return ::fstat(fd_.get(), &found) == 0 && found.st_blocks * S_BLKSIZE >= found.st_size;
  }

  std::uint64_t taken_bytes() override {
    SystemStat found{};
    return ::fstat(fd_.get(), &found) == 0 ? found.st_blocks * S_BLKSIZE : 0;
  }

  Status lock() override {
    const bool reading = (::fcntl(fd_.get(), F_GETFL) & O_ACCMODE) == O_RDONLY;  // NFS would refuse it LOCK_EX
    return check(::flock(fd_.get(), (reading ? LOCK_SH : LOCK_EX) | LOCK_NB), "lock", path_);
  }

  Status set_modified(std::int64_t modified_ns) override {
    const std::chrono::nanoseconds time(modified_ns);
    const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
    const timespec date{seconds.count(), (time - seconds).count()};
    const std::array accessed_and_modified{date, date};  // exfat-fuse ignores a call that omits either
    return check(::futimens(fd_.get(), accessed_and_modified.data()), "set the time of", path_);
  }

  bool begin_lease() override {
    // Another program's open is announced by a signal. SIGURG is ignored by default, where SIGIO would be fatal.
    return ::fcntl(fd_.get(), F_SETSIG, SIGURG) == 0 && ::fcntl(fd_.get(), F_SETLEASE, F_WRLCK) == 0;
  }
  bool end_lease() override {
    const bool unchallenged = ::fcntl(fd_.get(), F_GETLEASE) == F_WRLCK;
    ::fcntl(fd_.get(), F_SETLEASE, F_UNLCK);
    return unchallenged;
  }

  disk::Writers writers() override { return find_writers(fd_.get()); }
  bool has_other_handle() override { return finds_other_handle(fd_.get()); }
  std::unique_ptr<disk::Barrier> bar(std::span<File* const> files, disk::Bars bars) override {
    return raise_barrier(descriptors_of(files), bars);
  }

  void expose_mapped_writes(std::uint64_t offset, std::uint64_t size) override {
    if (file_system_type(fd_.get()) == OVERLAYFS_SUPER_MAGIC) {
      ::fdatasync(fd_.get());  // the pages belong to the file beneath, which sync_file_range does not reach
    } else {
      ::sync_file_range(fd_.get(), as_offset(offset), as_offset(size),
                        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
    }
  }
  bool hides_mapped_writes() override {
    const std::uint32_t type = file_system_type(fd_.get());
    if (type != OVERLAYFS_SUPER_MAGIC) return type == TMPFS_MAGIC || type == RAMFS_MAGIC;
    // An overlay hides its layer's type, but passes on the question of where a file's blocks are. Memory has none.
    std::array<std::uint64_t, sizeof(fiemap) / sizeof(std::uint64_t)> first_byte{0, 1};  // a start and a length
    return ::ioctl(fd_.get(), FS_IOC_FIEMAP, first_byte.data()) < 0;
  }
  std::uint64_t last_closing() override { return host::last_closing(fd_.get()); }

  // It must not wait: that would report a failed write here, and so hide it from the next sync.
  void start_writeback(std::uint64_t offset, std::uint64_t size) override {
    ::sync_file_range(fd_.get(), as_offset(offset), as_offset(size), SYNC_FILE_RANGE_WRITE);
  }
  void drop_cache(std::uint64_t offset, std::uint64_t size) override {
    ::posix_fadvise(fd_.get(), as_offset(offset), as_offset(size), POSIX_FADV_DONTNEED);
  }

 private:
  static std::vector<int> descriptors_of(std::span<File* const> files) {
    std::vector<int> fds;
    for (File* file : files) fds.push_back(dynamic_cast<PosixFile&>(*file).fd_.get());
    return fds;
  }

  Fd fd_;
  std::string path_;
};

bool is_new(Access access) { return access == Access::create_new || access == Access::create_private; }

int flags_for(Access access) {
  const int always = O_CLOEXEC | O_NOCTTY | O_NONBLOCK;
  if (access == Access::read) return always | O_RDONLY;
  if (access == Access::write) return always | O_RDWR;
  return always | O_RDWR | O_CREAT | (is_new(access) ? O_EXCL : 0);
}

mode_t mode_for(Access access) {
  if (access == Access::read || access == Access::write) return 0;
  return access == Access::create_private ? 0600 : 0644;
}

// An open that may not block fails while another program has a lease, as a file server has for its clients. It asks
// that program to give way, though, which takes it a moment.
template <class Open>
Fd open_past_leases(Open open) {
  constexpr auto kPause = 10ms;
  for (Duration left = 5s;; left -= kPause) {
    const int fd = open();
    if (fd >= 0 || errno != EWOULDBLOCK || left <= 0s) return Fd(fd);
    std::this_thread::sleep_for(kPause);
  }
}

tl::unexpected<Error> failure_to_make(std::string_view action, const std::string& path) {
  const bool bad_name = errno == EINVAL || errno == EILSEQ;
  auto failed = system_failure(action, path);
  if (bad_name) {
    failed.value().message +=
        ". This file system does not allow some character of that name: use a folder on another file system, or "
        "publish the bundle with other names";
  }
  return failed;
}

// Takes the result of an open call.
Result<std::unique_ptr<disk::File>> adopt(Fd fd, const std::string& path, Access access) {
  if (!fd)
    return mode_for(access) != 0 ? failure_to_make(is_new(access) ? "create" : "open", path)
                                 : system_failure("open", path);
  std::unique_ptr<disk::File> file = std::make_unique<PosixFile>(std::move(fd), path);
  if (!is_new(access) && KESTREL_TRY(file->stat()).kind != Kind::file) {
    return failure(Error::Kind::bad_input, "{} is not a regular file", path);
  }
  return file;
}

Result<Fd> open_folder(const std::string& path, int flags) {
  Fd fd(::open(path.c_str(), flags | O_DIRECTORY | O_CLOEXEC));
  if (!fd) return system_failure("open the folder", path);
  return fd;
}

std::uint32_t type_at(const std::string& path) {
  struct statfs found {};
  return ::statfs(path.c_str(), &found) == 0 ? static_cast<std::uint32_t>(found.f_type) : 0;
}

bool is_among(std::uint32_t type, std::initializer_list<std::uint32_t> types) {
  return std::ranges::count(types, type) > 0;
}

bool may_be_modeless(std::uint32_t type) {
  constexpr std::uint32_t kNtfs = 0x5346544e, kNtfs3 = 0x7366746e;  // which <linux/magic.h> leaves out
  return is_among(type, {MSDOS_SUPER_MAGIC, EXFAT_SUPER_MAGIC, kNtfs, kNtfs3, FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC,
                         SMB2_SUPER_MAGIC});
}

// What openat2 does in one call, for kernels before 5.6 and for sandboxes that hide it.
Fd open_step_by_step(Fd folder, const std::string& relative, Access access) {
  std::size_t start = 0;
  for (std::size_t slash = relative.find('/'); slash != std::string::npos; slash = relative.find('/', start)) {
    const std::string part = relative.substr(start, slash - start);
    folder = Fd(::openat(folder.get(), part.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (!folder) return {};
    start = slash + 1;
  }
  return open_past_leases(
      [&] { return ::openat(folder.get(), &relative[start], flags_for(access) | O_NOFOLLOW, mode_for(access)); });
}

}  // namespace

void PosixFileSystem::before_each_sync(std::function<void()> call) { on_sync = std::move(call); }

Result<std::unique_ptr<disk::File>> PosixFileSystem::open(const std::string& path, Access access) {
  const NearPath it = near(path);
  const auto open = [&] {
    return it.folder == AT_FDCWD ? ::open(it.name, flags_for(access), mode_for(access))
                                 : ::openat(it.folder, it.name, flags_for(access), mode_for(access));
  };
  return adopt(open_past_leases(open), path, access);
}

Result<std::unique_ptr<disk::File>> PosixFileSystem::open_beneath(const std::string& folder,
                                                                  const std::string& relative, Access access) {
  if (relative.empty()) return open(folder, access);
  const std::string path = disk::join(folder, relative);
  const auto open_from = [&](int start, const char* rest, std::uint64_t limits) {
    open_how how{static_cast<unsigned>(flags_for(access)), mode_for(access), RESOLVE_NO_SYMLINKS | limits};
    return open_past_leases([&] { return static_cast<int>(::syscall(SYS_openat2, start, rest, &how, sizeof how)); });
  };
  // Mostly the folder's own path has no link either, and then one call will do.
  if (!relative.starts_with('/') && relative.find("..") == std::string::npos) {
    const NearPath it = near(path);
    if (Fd fd = open_from(it.folder, it.name, 0); fd || errno == EWOULDBLOCK) return adopt(std::move(fd), path, access);
  }
  Fd root = KESTREL_TRY(open_folder(folder, O_PATH));
  Fd fd = open_from(root.get(), relative.c_str(), RESOLVE_BENEATH);
  if (!fd && (errno == ENOSYS || errno == EPERM)) fd = open_step_by_step(std::move(root), relative, access);
  return adopt(std::move(fd), path, access);
}

std::vector<Result<disk::ReadBack>> PosixFileSystem::read_medium(std::span<const disk::Range> ranges) {
  std::vector<OpenRange> open_ranges;
  for (const auto& [file, offset, out, may_borrow] : ranges)
    open_ranges.emplace_back(dynamic_cast<PosixFile&>(*file).range(offset, out)).may_borrow = may_borrow;
  return host::read_medium(open_ranges);
}

Result<disk::Stat> PosixFileSystem::stat(const std::string& path) {
  SystemStat found{};
  const NearPath it = near(path);
  KESTREL_TRY(check(
      it.folder == AT_FDCWD ? ::lstat(it.name, &found) : ::fstatat(it.folder, it.name, &found, AT_SYMLINK_NOFOLLOW),
      "find", path));
  return translate(found);
}

std::int64_t PosixFileSystem::born_ns(const std::string& path) {
  if (type_at(path) == OVERLAYFS_SUPER_MAGIC) return 0;  // a first change makes it anew
  struct statx found {};
  const bool answered = ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BTIME, &found) == 0;
  if (!answered || (found.stx_mask & STATX_BTIME) == 0) return 0;
  return nanoseconds({found.stx_btime.tv_sec, found.stx_btime.tv_nsec});
}

std::uint64_t PosixFileSystem::identity(const std::string& path, const disk::Stat& found) {
  const NearPath it = near(path);
  const std::uint32_t type = it.type != 0 ? it.type : type_at(path);
  // At its first change, a file that has several names in a lower layer becomes another.
  if (type == OVERLAYFS_SUPER_MAGIC) return found.names > 1 && found.kind == Kind::file ? 0 : found.inode;
  // A handle has the inode's generation. Those of FUSE and FAT change with the cache, or with the file's place.
  alignas(file_handle) std::array<std::uint8_t, sizeof(file_handle) + MAX_HANDLE_SZ> bytes{};
  auto* handle = new (bytes.data()) file_handle{MAX_HANDLE_SZ};
  if (int mount = 0; may_be_modeless(type) || ::name_to_handle_at(it.folder, it.name, handle, &mount, 0) < 0)
    return found.inode + static_cast<std::uint64_t>(born_ns(path));
  return Reader(crypto::sha256(bytes)).fixed<std::uint64_t>() | 1;
}

Result<std::string> PosixFileSystem::resolve(const std::string& path) {
  std::array<char, PATH_MAX> resolved{};
  if (::realpath(path.c_str(), resolved.data()) == nullptr) return system_failure("find", path);
  return std::string(resolved.data());
}

Result<std::vector<disk::Entry>> PosixFileSystem::list(const std::string& folder) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(::opendir(folder.c_str()), ::closedir);
  if (!stream) return system_failure("list", folder);
  std::vector<disk::Entry> entries;
  while (true) {
    errno = 0;
    const dirent* found = ::readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): the stream is not shared
    if (found == nullptr && errno != 0) return system_failure("list", folder);
    if (found == nullptr) return entries;
    disk::Entry entry{found->d_name, kind_of(DTTOIF(found->d_type))};
    if (entry.name == "." || entry.name == "..") continue;
    if (found->d_type == DT_UNKNOWN) entry.kind = KESTREL_TRY(stat(disk::join(folder, entry.name))).kind;
    entries.push_back(std::move(entry));
  }
}

Result<std::string> PosixFileSystem::read_link(const std::string& path) {
  std::array<char, PATH_MAX> target{};
  const ssize_t size = ::readlink(path.c_str(), target.data(), target.size());
  if (size < 0) return system_failure("read the link", path);
  return std::string(target.data(), static_cast<std::size_t>(size));
}

Status PosixFileSystem::make_folder(const std::string& path) {
  return ::mkdir(path.c_str(), 0755) == 0 ? Status{} : failure_to_make("make the folder", path);
}

Status PosixFileSystem::make_private_folder(const std::string& path) {
  return ::mkdir(path.c_str(), 0700) == 0 ? Status{} : failure_to_make("make the folder", path);
}

Status PosixFileSystem::make_link(const std::string& path, const std::string& target) {
  if (::symlink(target.c_str(), path.c_str()) == 0) return {};
  // EPERM is how a file system without links, such as FAT32, refuses one.
  return system_failure("make the link", path, errno == EPERM ? EOPNOTSUPP : errno);
}

Status PosixFileSystem::make_hard_link(const std::string& path, const std::string& existing) {
  // A FUSE driver may give each name an inode of its own, so that a lease on one misses a writer of the other.
  const NearPath from = near(existing), to = near(path);
  if ((from.type != 0 ? from.type : type_at(existing)) == FUSE_SUPER_MAGIC)
    return system_failure("make the hard link", path, EOPNOTSUPP);
  if (::linkat(from.folder, from.name, to.folder, to.name, 0) == 0) return {};
  const bool lacking = errno == EPERM || errno == EMLINK || errno == ENOSYS;
  return system_failure("make the hard link", path, lacking ? EOPNOTSUPP : errno);
}

Status PosixFileSystem::set_folder_mode(const std::string& path, std::uint32_t mode) {
  const Fd fd = KESTREL_TRY(open_folder(path, O_RDONLY | O_NOFOLLOW));
  return check(::fchmod(fd.get(), mode), "set the mode of", path);
}

Status PosixFileSystem::set_group(const std::string& path, std::uint32_t group) {
  return check(::lchown(path.c_str(), static_cast<uid_t>(-1), group), "set the group of", path);
}

Status PosixFileSystem::remove(const std::string& path) {
  disk::Pass::forget();
  return check(std::remove(path.c_str()), "remove", path);
}

Status PosixFileSystem::rename(const std::string& from, const std::string& to) {
  const std::string subject = fmt::format("{} to {}", from, to);
  disk::Pass::forget();
  return check(std::rename(from.c_str(), to.c_str()), "rename", subject);
}

Status PosixFileSystem::rename_to_free(const std::string& from, const std::string& to) {
  const std::string subject = fmt::format("{} to {}", from, to);
  disk::Pass::forget();
  const int result = ::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE);
  if (result < 0 && (errno == EINVAL || errno == ENOSYS)) return FileSystem::rename_to_free(from, to);
  return check(result, "rename", subject);
}

Status PosixFileSystem::exchange(const std::string& first, const std::string& second) {
  const std::string subject = fmt::format("{} with {}", first, second);
  disk::Pass::forget();
  return check(::renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), RENAME_EXCHANGE), "swap", subject);
}

Status PosixFileSystem::sync_folder(const std::string& folder) {
  Fd fd = KESTREL_TRY(open_folder(folder, O_RDONLY));
  // EINVAL: a file system, such as a network share, that has nothing to sync in a folder.
  if (announced_fsync(fd.get()) < 0 && errno != EINVAL) return system_failure("sync", folder);
  std::ignore = sync_handle(std::move(fd), folder);
  return {};
}

Status PosixFileSystem::sync_all(const std::string& folder) {
  const Fd fd = KESTREL_TRY(open_folder(folder, O_PATH));
  Fd first = KESTREL_TRY(open_folder(folder, O_RDONLY));
  const auto handle = KESTREL_TRY(sync_handle(std::move(first), folder));
  KESTREL_TRY(check(::syncfs(handle->get()), "sync the file system of", folder));
  // syncfs succeeds, having done nothing, once a fault has made the file system read-only. The handle may be of
  // another mount of it, which is read-only by design.
  if (struct statvfs found{}; ::fstatvfs(fd.get(), &found) == 0 && (found.f_flag & ST_RDONLY) != 0) {
    return system_failure("sync the file system of", folder, EROFS);
  }
  // Only fsync flushes the drive's cache on FAT and exFAT, or reports that ext4 has shut down under Linux 6.1.
  return sync_folder(folder);
}

bool PosixFileSystem::can_sync_all(const std::string& folder) {
  // FUSE does not pass syncfs on to its driver, and an overlay does not report the failed writes of the layer beneath.
  utsname system{};
  return ::uname(&system) == 0 &&
         ::strverscmp(std::data(system.release), "5.8") >= 0 &&  // which made it report failures
         is_among(type_at(folder), {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                    MSDOS_SUPER_MAGIC, EXFAT_SUPER_MAGIC, TMPFS_MAGIC});
}

std::uint64_t PosixFileSystem::unsynced_bytes() {
  std::ifstream memory("/proc/meminfo");
  std::uint64_t kibibytes = 0;
  for (std::string word; memory >> word && !(word == "Dirty:" && memory >> kibibytes);) continue;
  return kibibytes << 10;
}

Result<disk::AccessList> PosixFileSystem::access_list(const std::string& path) { return read_access_list(path); }

Result<disk::AccessList> PosixFileSystem::default_access_list(const std::string& folder) {
  return read_access_list(folder, true);
}

Status PosixFileSystem::set_access_list(const std::string& path, const disk::AccessList& list) {
  return write_access_list(path, list);
}

// A bind mount keeps the device's number, so that tells nothing.
bool PosixFileSystem::is_mount_point(const std::string& path) {
  struct statx found {};
  const bool answered = ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT, 0, &found) == 0;
  if (!answered && errno == ENOENT) return false;
  if (answered && (found.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) != 0) {
    return (found.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  }
  // Before Linux 5.8.
  return std::ranges::count(parse_mounts(read_mount_table()), resolve(path).value_or(path), &Mount::point) > 0;
}

bool PosixFileSystem::follows_outer_mount(const std::string& path) {
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  const Mount* holder = holder_of(mounts, path);
  // A drive that is mounted outside later is tucked beneath a copy that has been left behind.
  const auto is_loose = [&](const Mount& mount) { return mount.point == holder->point && !mount.follows; };
  return holder != nullptr && std::ranges::none_of(mounts, is_loose);
}

std::uint64_t PosixFileSystem::mount_id(const std::string& path) {
  constexpr unsigned kUniqueId = 0x4000;  // from Linux 6.8. The older kind may be given again to a later mount
  struct statx found {};
  return ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_MNT_ID | kUniqueId, &found) == 0 ? found.stx_mnt_id
                                                                                                    : 0;
}

// The others make theirs from the device's number.
std::uint64_t PosixFileSystem::volume_id(const std::string& path) {
  if (may_lack_modes(path)) return volume_serial(path);
  struct statvfs found {};
  const bool lasts = is_among(type_at(path), {EXT4_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC});
  return lasts && ::statvfs(path.c_str(), &found) == 0 ? found.f_fsid : 0;
}

disk::User PosixFileSystem::user() { return {::geteuid(), ::getegid()}; }

bool PosixFileSystem::lacks_until_restart(std::uint32_t group) { return host::lacks_until_restart(group); }

std::uint32_t PosixFileSystem::creation_mask() { return host::creation_mask(); }

bool PosixFileSystem::may_lack_modes(const std::string& path) { return may_be_modeless(type_at(path)); }

bool PosixFileSystem::allocates_ahead(const std::string& path) {
  return is_among(type_at(path), {XFS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC});  // which may lie on XFS
}

bool PosixFileSystem::frees_late(const std::string& path) { return is_among(type_at(path), {BTRFS_SUPER_MAGIC}); }

std::string PosixFileSystem::boot_id() { return host::boot_id(); }

Result<std::shared_ptr<const Fd>> PosixFileSystem::sync_handle(Fd fd, const std::string& folder) {
  SystemStat found{};
  KESTREL_TRY(check(::fstat(fd.get(), &found), "examine", folder));
  const std::scoped_lock lock(mutex_);
  return sync_handles_.try_emplace(found.st_dev, std::make_shared<const Fd>(std::move(fd))).first->second;
}

void PosixFileSystem::let_go(std::uint64_t device) {
  std::unique_lock lock(mutex_);
  const auto handle = sync_handles_.extract(device);
  lock.unlock();  // the last close of an unmounted file system may take long
}

Result<disk::Space> PosixFileSystem::space(const std::string& folder) {
  struct statvfs found {};
  KESTREL_TRY(check(::statvfs(folder.c_str(), &found), "find the free space of", folder));
  const std::uint32_t type = type_at(folder);
  const std::uint64_t inode_bytes = type == F2FS_SUPER_MAGIC ? found.f_frsize : type == XFS_SUPER_MAGIC ? 512 : 0;
  // Some FUSE drivers give no figures, and Btrfs and FAT count no inodes.
  return disk::Space{.bytes = found.f_blocks == 0 ? UINT64_MAX : std::uint64_t{found.f_bavail} * found.f_frsize,
                     .inodes = found.f_files == 0 ? UINT64_MAX : found.f_favail,
                     .block_bytes = std::max<std::uint64_t>(found.f_frsize, 1),
                     .inode_bytes = inode_bytes};
}

}  // namespace kestrel::host
