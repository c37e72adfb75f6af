#include "app/host/write_watch.hpp"

#include <sys/inotify.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <map>

#include "app/host/fd.hpp"
#include "app/host/posix_file_system.hpp"
#include "core/disk/files.hpp"

namespace kestrel::host {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kOfContents = IN_MODIFY | IN_CLOSE_WRITE | IN_MOVED_FROM | IN_DELETE;

using Watches = std::map<int, std::string>;  // their paths

std::optional<Watches> watch_all(int events, const std::string& top) {
  Watches watches;
  const auto add = [&](const std::string& path, std::uint32_t of_contents = kOfContents) {
    const int watch = ::inotify_add_watch(events, path.c_str(), of_contents | IN_MOVE_SELF | IN_DONT_FOLLOW);
    if (watch >= 0) watches.emplace(watch, path);
    return watch >= 0;
  };
  if (!add(top)) return std::nullopt;
  for (fs::path above = fs::path(top).parent_path(); above.has_relative_path(); above = above.parent_path())
    add(above.native(), 0);
  std::error_code error;
  if (!fs::is_directory(top, error)) {
    // Only its folder hears of a write under another spelling.
    return !PosixFileSystem().may_lack_modes(top) || add(disk::parent_of(top)) ? std::optional(watches) : std::nullopt;
  }
  for (fs::recursive_directory_iterator it(top, fs::directory_options::skip_permission_denied, error);
       !error && it != end(it); it.increment(error)) {
    if (std::error_code gone; !it->is_directory(gone)) continue;
    if (!add(it->path().native()) && errno == ENOSPC) return std::nullopt;
  }
  return error ? std::nullopt : std::optional(std::move(watches));
}

// Returns false once events have been lost.
bool read_changes(int events, const Watches& watches, verify::Changes& changes) {
  std::string batch(64 << 10, '\0');
  for (ssize_t size = 0; (size = ::read(events, batch.data(), batch.size())) > 0;) {
    inotify_event event{};
    for (std::size_t at = 0; at < static_cast<std::size_t>(size); at += sizeof event + event.len) {
      std::memcpy(&event, &batch[at], sizeof event);
      if (!watches.contains(event.wd)) return false;  // the queue has overflowed
      const std::string path = disk::join(watches.at(event.wd), event.len == 0 ? "" : &batch[at + sizeof event]);
      ((event.mask & IN_CLOSE_WRITE) != 0 ? changes.closed : changes.disturbed).insert(path);
    }
  }
  return true;
}

}  // namespace

verify::ReadChanges watch_writes(const std::string& top) {
  const auto events = std::make_shared<Fd>(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  std::optional<Watches> watches = watch_all(events->get(), top);
  if (!watches) return {};
  return [events, watches = std::move(*watches), changes = verify::Changes{}, is_whole = true]() mutable {
    is_whole = is_whole && read_changes(events->get(), watches, changes);
    return is_whole ? &changes : nullptr;
  };
}

}  // namespace kestrel::host
