// Preloaded into a program to stop it at a call, until a test lets it go on. See barrier.py.
// SHIM_BARRIER names a folder. While that has a file such as `before-rename`, each such call is told to the folder's
// socket, with its paths, and waits until the test closes the connection.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>

// NOLINTBEGIN(performance-no-int-to-ptr, cppcoreguidelines-macro-usage): one wrapper must fit every signature
namespace {

// Linux passes each integer or pointer in one word, whatever its type. `syscall` has the most: seven.
using Word = std::intptr_t;
using Function = Word(Word, Word, Word, Word, Word, Word, Word);

Function* real(const char* name) { return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name)); }

// A path from an open folder, or without one the open file itself.
struct Place {
  Word fd = AT_FDCWD;
  Word path = 0;
};

Place named(Word path) { return {.path = path}; }
Place opened(Word fd) { return {.fd = fd}; }
Place beneath(Word fd, Word path) { return {fd, path}; }

std::string text_of(Place place) {
  std::string path = place.path != 0 ? reinterpret_cast<const char*>(place.path) : "";
  const int fd = static_cast<int>(place.fd);
  if (fd == AT_FDCWD || path.starts_with('/')) return path;
  std::array<char, PATH_MAX> file{};
  if (::readlink(("/proc/self/fd/" + std::to_string(fd)).c_str(), file.data(), file.size() - 1) < 0) return path;
  return file.data() + (path.empty() ? "" : "/" + path);
}

void stop(const char* when, const char* call, Place first, Place second) {
  static const char* const folder = std::getenv("SHIM_BARRIER");
  static Function* const close = real("close");
  if (folder == nullptr || call == nullptr) return;
  const int error = errno;
  const std::string point = std::string(when) + '-' + call;
  if (::access((std::string(folder) + '/' + point).c_str(), F_OK) == 0) {
    std::string message = point + '\0' + text_of(first) + '\0' + text_of(second);
    sockaddr_un address{.sun_family = AF_UNIX};
    (std::string(folder) + "/socket").copy(std::data(address.sun_path), sizeof address.sun_path - 1);
    const int fd = ::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
    if (TEMP_FAILURE_RETRY(::connect(fd, reinterpret_cast<sockaddr*>(&address), sizeof address)) == 0 &&
        TEMP_FAILURE_RETRY(::send(fd, message.data(), message.size(), MSG_NOSIGNAL)) > 0) {
      TEMP_FAILURE_RETRY(::recv(fd, message.data(), 1, 0));
    }
    close(fd, 0, 0, 0, 0, 0, 0);
  }
  errno = error;
}

template <class Call>
Word between_stops(Call make, const char* call, Place first = {}, Place second = {}) {
  stop("before", call, first, second);
  const Word result = make();
  stop("after", call, first, second);
  return result;
}

const char* kind_of_fcntl(Word command, Word type) {
  if (static_cast<int>(command) == F_GETLEASE) return "getlease";
  if (static_cast<int>(command) != F_SETLEASE) return nullptr;
  return static_cast<int>(type) == F_UNLCK ? "unlease" : "lease";
}

}  // namespace

// Wraps a function of the C library. The rest is the call's name for tests (or null) and its places, from `a` to `f`.
#define WRAP(symbol, ...)                                                                   \
  extern "C" Word shim_##symbol(Word, Word, Word, Word, Word, Word, Word) __asm__(#symbol); \
  Word shim_##symbol(Word a, Word b, Word c, Word d, Word e, Word f, Word g) {              \
    static Function* const next = real(#symbol);                                            \
    return between_stops([&] { return next(a, b, c, d, e, f, g); }, __VA_ARGS__);           \
  }

WRAP(open, "open", named(a))
WRAP(open64, "open", named(a))
WRAP(openat, "open", beneath(a, b))
WRAP(syscall, a == SYS_openat2 ? "open" : nullptr, beneath(b, c))
WRAP(close, "close", opened(a))
WRAP(pread, "read", opened(a))
WRAP(pread64, "read", opened(a))
WRAP(pwrite, "write", opened(a))
WRAP(pwrite64, "write", opened(a))
WRAP(fsync, "fsync", opened(a))
WRAP(fdatasync, "fsync", opened(a))
WRAP(syncfs, "syncfs", opened(a))
WRAP(fchmod, "chmod", opened(a))
WRAP(flock, "flock", opened(a))
WRAP(fcntl, kind_of_fcntl(b, c), opened(a))
WRAP(lstat, "stat", named(a))
WRAP(fstatat, "stat", beneath(a, b))
WRAP(opendir, "list", named(a))
WRAP(mkdir, "mkdir", named(a))
WRAP(remove, "unlink", named(a))
WRAP(unlink, "unlink", named(a))
WRAP(unlinkat, "unlink", beneath(a, b))
WRAP(symlink, "symlink", named(b))
WRAP(linkat, "link", beneath(a, b), beneath(c, d))
WRAP(rename, "rename", named(a), named(b))
WRAP(renameat2, (e & RENAME_EXCHANGE) != 0 ? "exchange" : "rename", beneath(a, b), beneath(c, d))
WRAP(bind, "bind")
WRAP(setrlimit, "setrlimit")
// NOLINTEND(performance-no-int-to-ptr, cppcoreguidelines-macro-usage)
