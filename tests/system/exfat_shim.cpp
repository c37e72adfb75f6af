// Preloaded into a peer to stand for a FUSE driver of exFAT. Everything shows mode 0777, a change of mode is
// accepted and ignored, there are no hard links or exchanges, and each process sees other inode numbers.
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace {

template <class... Arguments>
int look(const char* name, struct stat* found, Arguments... arguments) {
  const int result = reinterpret_cast<int (*)(Arguments...)>(::dlsym(RTLD_NEXT, name))(arguments...);
  if (result != 0) return result;
  found->st_mode |= ACCESSPERMS;
  found->st_ino += static_cast<ino_t>(::getpid());
  return 0;
}

int refuse(int error) {
  errno = error;
  return -1;
}

}  // namespace

// Each has the name of the function that it replaces only for the linker, so that no header's declaration clashes.
int shim_lstat(const char* path, struct stat* found) __asm__("lstat");
int shim_fstat(int fd, struct stat* found) __asm__("fstat");
int shim_fstatat(int fd, const char* name, struct stat* found, int flags) __asm__("fstatat");
int shim_fchmod() __asm__("fchmod");
int shim_linkat() __asm__("linkat");
int shim_renameat2() __asm__("renameat2");

int shim_lstat(const char* path, struct stat* found) { return look("lstat", found, path, found); }
int shim_fstat(int fd, struct stat* found) { return look("fstat", found, fd, found); }
int shim_fstatat(int fd, const char* name, struct stat* found, int flags) {
  return look("fstatat", found, fd, name, found, flags);
}
int shim_fchmod() { return 0; }
int shim_linkat() { return refuse(EPERM); }
int shim_renameat2() { return refuse(EINVAL); }
