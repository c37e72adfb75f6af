#include "app/host/closings.hpp"

#include <fmt/format.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "app/host/fd.hpp"
#include "core/base/random.hpp"

namespace kestrel::host {
namespace {

class Closings {
 public:
  std::uint64_t last(int fd) {
    const std::scoped_lock lock(mutex_);
    // The event of a mapping comes when the last of the mapping and its handle has gone.
    const int watch = ::inotify_add_watch(events_.get(), fmt::format("/proc/self/fd/{}", fd).c_str(), IN_CLOSE_WRITE);
    for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
      if ((event.mask & IN_Q_OVERFLOW) != 0) numbers_.clear();
      numbers_.erase(event.wd);
    }
    if (watch < 0) return 0;
    const auto [known, added] = numbers_.try_emplace(watch, next_);
    if (added) ++next_;
    return known->second;
  }

 private:
  std::mutex mutex_;
  Fd events_{::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  std::map<int, std::uint64_t> numbers_;  // by watch
  std::uint64_t next_ = 1;
};

std::uint64_t sum_of_content(int fd) {
  std::string piece(64 << 10, '\0');
  std::uint64_t sum = 0;
  for (off_t offset = 0;;) {
    const ssize_t count = uninterrupted([&] { return ::pread(fd, piece.data(), piece.size(), offset); });
    if (count <= 0) return sum;
    sum = Random::mix(sum + std::hash<std::string_view>{}({piece.data(), static_cast<std::size_t>(count)}));
    offset += count;
  }
}

}  // namespace

std::uint64_t last_closing(int fd) {
  static Closings closings;
  const std::uint64_t last = closings.last(fd);
  return last != 0 ? last : sum_of_content(fd);
}

}  // namespace kestrel::host
