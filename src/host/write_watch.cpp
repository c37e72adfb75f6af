#include "host/write_watch.hpp"

#include <sys/inotify.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "disk/files.hpp"
#include "host/fd.hpp"

namespace kestrel::host {
namespace {

namespace fs = std::filesystem;

bool watch_all(int events, const std::string& top) {
  if (::inotify_add_watch(events, top.c_str(), IN_MODIFY) < 0) return false;
  std::error_code error;
  if (!fs::is_directory(top, error)) return true;
  for (fs::recursive_directory_iterator it(top, fs::directory_options::skip_permission_denied, error);
       !error && it != end(it); it.increment(error)) {
    if (std::error_code gone; !it->is_directory(gone)) continue;
    if (::inotify_add_watch(events, it->path().c_str(), IN_MODIFY | IN_DONT_FOLLOW) < 0 && errno == ENOSPC)
      return false;
  }
  return !error;
}

std::optional<std::set<std::string>> read_names(int events, const std::string& top) {
  std::set<std::string> names;
  std::string batch(64 << 10, '\0');
  for (ssize_t size = 0; (size = ::read(events, batch.data(), batch.size())) > 0;) {
    inotify_event event{};
    for (std::size_t at = 0; at < static_cast<std::size_t>(size); at += sizeof event + event.len) {
      std::memcpy(&event, &batch[at], sizeof event);
      if ((event.mask & IN_Q_OVERFLOW) != 0) return std::nullopt;
      if ((event.mask & IN_MODIFY) != 0) names.insert(event.len == 0 ? disk::name_of(top) : &batch[at + sizeof event]);
    }
  }
  return names;
}

}  // namespace

verify::WrittenNames watch_writes(const std::string& top) {
  const auto events = std::make_shared<Fd>(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!watch_all(events->get(), top)) return {};
  return [events, top] { return read_names(events->get(), top); };
}

}  // namespace kestrel::host
