// What sync_all makes of the kernel's answers. The linker sends five system calls through this file.
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/utsname.h>

#include "app/host/posix_file_system.hpp"

namespace {

// The defaults leave the calls as they are.
struct Kernel {
  std::vector<std::string>* calls = nullptr;
  bool shut_down = false, read_only = false;
  std::uint32_t type = 0;
  std::string_view release;
};
thread_local Kernel kernel;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

int real_syncfs(int fd) asm("__real_syncfs");
int real_fsync(int fd) asm("__real_fsync");
int real_fstatvfs(int fd, struct statvfs* found) asm("__real_fstatvfs");
int wrapped_syncfs(int fd) asm("__wrap_syncfs");
int wrapped_fsync(int fd) asm("__wrap_fsync");
int wrapped_fstatvfs(int fd, struct statvfs* found) asm("__wrap_fstatvfs");
int real_statfs(const char* path, struct statfs* found) asm("__real_statfs");
int real_uname(utsname* found) asm("__real_uname");
int wrapped_statfs(const char* path, struct statfs* found) asm("__wrap_statfs");
int wrapped_uname(utsname* found) asm("__wrap_uname");

int wrapped_statfs(const char* path, struct statfs* found) {
  const int result = real_statfs(path, found);
  if (kernel.type != 0) found->f_type = kernel.type;
  return result;
}

int wrapped_uname(utsname* found) {
  if (kernel.release.empty()) return real_uname(found);
  *found = {};
  std::ranges::copy(kernel.release, std::data(found->release));
  return 0;
}

int wrapped_syncfs(int fd) {
  if (kernel.calls == nullptr) return real_syncfs(fd);
  kernel.calls->emplace_back("syncfs");
  return 0;
}

int wrapped_fsync(int fd) {
  if (kernel.calls != nullptr) kernel.calls->emplace_back("fsync");
  if (!kernel.shut_down) return real_fsync(fd);
  errno = EIO;
  return -1;
}

int wrapped_fstatvfs(int fd, struct statvfs* found) {
  const int result = real_fstatvfs(fd, found);
  if (kernel.read_only) found->f_flag |= ST_RDONLY;
  return result;
}

namespace kestrel::host {
namespace {

class SyncAll : public testing::Test {
 protected:
  void SetUp() override { kernel.calls = &calls; }
  void TearDown() override { kernel = {}; }
  Status sync() { return disk.sync_all(testing::TempDir()); }

  PosixFileSystem disk;
  std::vector<std::string> calls;
};

TEST_F(SyncAll, IsTrustedOnlyOnKnownFileSystemsFromLinux58) {
  const auto trusted = [&](std::uint32_t type, std::string_view release) {
    kernel.type = type;
    kernel.release = release;
    return disk.can_sync_all(testing::TempDir());
  };
  for (const char* release : {"5.8.0", "5.10.0-28-amd64", "6.1.0", "10.0.1"}) {
    EXPECT_TRUE(trusted(EXT4_SUPER_MAGIC, release)) << release;
  }
  for (const char* release : {"5.7.19", "5.4.0-150-generic", "4.19.0"}) {
    EXPECT_FALSE(trusted(EXT4_SUPER_MAGIC, release)) << release;
  }
  for (const std::uint32_t type : {FUSE_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, NFS_SUPER_MAGIC, 0x12345}) {
    EXPECT_FALSE(trusted(type, "6.1.0")) << type;
  }
}

TEST_F(SyncAll, EndsWithTheOnlyCallThatEmptiesTheDrivesCacheOnFat) {
  EXPECT_TRUE(sync());
  EXPECT_THAT(calls, testing::ElementsAre("syncfs", "fsync"));
}

TEST_F(SyncAll, FailsOnAFileSystemThatHasShutDownThoughSyncfsSucceeds) {
  kernel.shut_down = true;
  const Status synced = sync();
  ASSERT_FALSE(synced);
  EXPECT_EQ(synced.error().kind, Error::Kind::io);
}

TEST_F(SyncAll, FailsOnAFileSystemThatHasTurnedReadOnlyThoughSyncfsSucceeds) {
  kernel.read_only = true;
  const Status synced = sync();
  ASSERT_FALSE(synced);
  EXPECT_EQ(synced.error().kind, Error::Kind::denied);
}

}  // namespace
}  // namespace kestrel::host
