// What sync_all makes of the kernel's answers. The linker sends three system calls through this file.
#include <gmock/gmock.h>
#include <sys/statvfs.h>

#include "host/posix_file_system.hpp"

namespace {

// The defaults leave the calls as they are.
struct Kernel {
  std::vector<std::string>* calls = nullptr;
  bool shut_down = false, read_only = false;
};
thread_local Kernel kernel;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

int real_syncfs(int fd) asm("__real_syncfs");
int real_fsync(int fd) asm("__real_fsync");
int real_fstatvfs(int fd, struct statvfs* found) asm("__real_fstatvfs");
int wrapped_syncfs(int fd) asm("__wrap_syncfs");
int wrapped_fsync(int fd) asm("__wrap_fsync");
int wrapped_fstatvfs(int fd, struct statvfs* found) asm("__wrap_fstatvfs");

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
