#include "host/open_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <sstream>

namespace kestrel::host {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

struct LastReading {
  std::mutex mutex;
  std::shared_ptr<const OpenFiles> table;
  Clock::time_point good_until;
};

LastReading& last_reading() {
  static LastReading last;
  return last;
}

}  // namespace

std::shared_ptr<const OpenFiles> OpenFiles::read() {
  auto table = std::make_shared<OpenFiles>();
  std::error_code error;
  table->complete_ = fs::exists("/proc/1/fd", error);  // or other users' processes are hidden altogether
  for (fs::directory_iterator it("/proc", error), end; !error && it != end; it.increment(error)) {
    if (it->path().filename().string().find_first_not_of("0123456789") != std::string::npos) continue;
    table->add_handles(it->path());
    table->add_mappings(it->path());
  }
  if (error) table->complete_ = false;
  return table;
}

std::shared_ptr<const OpenFiles> OpenFiles::recent() {
  constexpr int kUsesPerReading = 4;  // in time
  LastReading& last = last_reading();
  const std::scoped_lock lock(last.mutex);
  if (const auto start = Clock::now(); !last.table || start > last.good_until) {
    last.table = read();
    const auto end = Clock::now();
    last.good_until = end + kUsesPerReading * (end - start);
  }
  return last.table;
}

void OpenFiles::forget() {
  const std::scoped_lock lock(last_reading().mutex);
  last_reading().table.reset();
}

// A process may end, or close a handle, at any moment.
void OpenFiles::note_failure(int code) {
  if (code != 0 && code != ENOENT && code != ESRCH) complete_ = false;
}

// The mode of a handle's link tells how it was opened. No server is asked, since another share may be hung.
void OpenFiles::add_handles(const std::string& process) {
  std::error_code error;
  for (fs::directory_iterator it(process + "/fd", error), end; !error && it != end; it.increment(error)) {
    struct stat link {};
    struct statx file {};
    if (::lstat(it->path().c_str(), &link) < 0) continue;
    if (::statx(AT_FDCWD, it->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &file) < 0) continue;
    if ((link.st_mode & S_IWUSR) != 0) inodes_.emplace(makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino);
  }
  note_failure(error.value());
}

// A line is "START-END rw-s OFFSET MAJOR:MINOR INODE PATH". A process that is closed to this one fails here too.
void OpenFiles::add_mappings(const std::string& process) {
  std::ifstream maps(process + "/maps");
  if (!maps) note_failure(errno);
  for (std::string line; std::getline(maps, line);) {
    const std::string_view access = std::string_view(line).substr(line.find(' ') + 1, 4);
    if (access.find('w') == std::string_view::npos || !access.ends_with('s')) continue;
    std::string skipped, path;
    unsigned major = 0, minor = 0;
    char colon = 0;
    std::uint64_t inode = 0;
    std::istringstream in(line);
    in >> skipped >> skipped >> skipped >> std::hex >> major >> colon >> minor >> std::dec >> inode >> std::ws;
    inodes_.emplace(makedev(major, minor), inode);
    if (std::getline(in, path)) mapped_paths_.insert(std::move(path));
  }
}

bool OpenFiles::has_writer(int fd) const {
  if (struct stat file{}; ::fstat(fd, &file) == 0 && inodes_.contains({file.st_dev, file.st_ino})) return true;
  std::error_code error;
  return !mapped_paths_.empty() && mapped_paths_.contains(fs::read_symlink(fmt::format("/proc/self/fd/{}", fd), error));
}

}  // namespace kestrel::host
