#include "app/host/fd.hpp"

#include <sys/statfs.h>
#include <unistd.h>

#include <climits>
#include <system_error>

namespace kestrel::host {
namespace {

Error::Kind kind_of(int code) {
  switch (code) {
    case ENOENT:
      return Error::Kind::not_found;
    case EEXIST:
    case ENOTEMPTY:
      return Error::Kind::exists;
    case ENOSPC:
    case EDQUOT:
      return Error::Kind::no_space;
    case EACCES:
    case EPERM:
    case EROFS:
      return Error::Kind::denied;
    case EWOULDBLOCK:
    case EADDRINUSE:
      return Error::Kind::busy;
    case EFBIG:
    case EILSEQ:
    case EINVAL:
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOSYS:
    case ENOTDIR:
    case ENOTTY:
    case ENXIO:
    case EOPNOTSUPP:
    case EXDEV:
      return Error::Kind::bad_input;
    default:
      return Error::Kind::io;
  }
}

}  // namespace

Fd::~Fd() {
  if (fd_ < 0) return;
  const int pending = errno;  // of a failed call that the owner has yet to report
  ::close(fd_);
  errno = pending;
}

bool close_all_but(std::span<const int> kept) {
  unsigned first = 0;
  for (const int fd : kept) {
    if (fd < 0) continue;
    const auto end = static_cast<unsigned>(fd);
    if (first < end && ::close_range(first, end - 1, 0) < 0) return false;
    first = end + 1;
  }
  return ::close_range(first, UINT_MAX, 0) == 0;
}

std::uint32_t file_system_type(int fd) {
  struct statfs found {};
  return ::fstatfs(fd, &found) == 0 ? static_cast<std::uint32_t>(found.f_type) : 0;
}

tl::unexpected<Error> system_failure(std::string_view action, std::string_view subject, int code) {
  return failure(kind_of(code), "cannot {} {}: {}", action, subject, std::generic_category().message(code));
}

}  // namespace kestrel::host
