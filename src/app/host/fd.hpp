// File descriptors, and the errors of system calls.
#pragma once

#include <cerrno>
#include <span>
#include <string_view>
#include <utility>

#include "core/base/result.hpp"

namespace kestrel::host {

// Owns a descriptor. A negative one is none.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  [[nodiscard]] int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// "cannot ACTION SUBJECT: the system's reason", with the kind that fits the code.
tl::unexpected<Error> system_failure(std::string_view action, std::string_view subject, int code = errno);

// Those that are `kept` must be in order. Safe after a fork.
bool close_all_but(std::span<const int> kept);

// As in <linux/magic.h>, or 0 if it is not known.
std::uint32_t file_system_type(int fd);

// Repeats a system call that a signal interrupted.
template <class Call>
auto uninterrupted(Call call) {
  auto result = call();
  while (result < 0 && errno == EINTR) result = call();
  return result;
}

}  // namespace kestrel::host
