#include "app/host/open_files.hpp"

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

// Letters beyond ASCII are left out, since each file system has its own table of their cases.
std::string name_without_case(const fs::path& path) {
  std::string name;
  for (const unsigned char letter : path.filename().string()) {
    if (letter < 0x80) name += static_cast<char>(std::tolower(letter));
  }
  return name;
}

// Whether each folder on that device lists the next name just as the path has it.
bool is_spelt_as_listed(fs::path path, std::uint64_t device) {
  for (struct stat folder{}; path.has_relative_path(); path = path.parent_path()) {
    if (::stat(path.parent_path().c_str(), &folder) == 0 && folder.st_dev != device) break;
    std::error_code error;
    fs::directory_iterator it(path.parent_path(), error);
    while (!error && it != end(it) && it->path() != path) it.increment(error);
    if (error || it == end(it)) return false;
  }
  return true;
}

// Only the table of the whole machine has them, and the first always has this number and name.
bool lists_kernel_threads() {
  std::string name;
  std::ifstream("/proc/2/comm") >> name;
  return name == "kthreadd";
}

}  // namespace

fs::path path_of(int fd) {
  std::error_code error;
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", fd), error);
}

// It asks for a folder above the file in the other case, since a look at the file would leave its size in a cache.
bool may_ignore_case(int fd) {
  struct stat file {};
  if (::fstat(fd, &file) < 0) return true;
  for (fs::path folder = path_of(fd).parent_path(); folder.has_relative_path(); folder = folder.parent_path()) {
    struct stat found {};
    if (::stat(folder.parent_path().c_str(), &found) < 0 || found.st_dev != file.st_dev) break;
    std::string other = folder.filename();
    for (char& letter : other) {
      const auto code = static_cast<unsigned char>(letter);
      letter = static_cast<char>(std::isupper(code) != 0 ? std::tolower(code) : std::toupper(code));
    }
    if (other != folder.filename())
      return ::stat((folder.parent_path() / other).c_str(), &found) == 0 || errno != ENOENT;
  }
  return true;
}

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
  table->is_contained_ = !lists_kernel_threads();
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
  const bool is_own = process == fmt::format("/proc/{}", ::getpid());
  std::error_code error;
  for (fs::directory_iterator it(process + "/fd", error), end; !error && it != end; it.increment(error)) {
    struct stat link {};
    struct statx file {};
    if (::lstat(it->path().c_str(), &link) < 0) continue;
    if (::statx(AT_FDCWD, it->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &file) < 0) continue;
    const std::uint64_t device = makedev(file.stx_dev_major, file.stx_dev_minor);
    const bool writes = (link.st_mode & S_IWUSR) != 0;
    if (writes) inodes_.emplace(device, file.stx_ino);
    if (is_own || file.stx_dev_major == 0) continue;  // which is no block device
    std::error_code closed;
    const fs::path path = fs::read_symlink(it->path(), closed);
    if (!closed) handles_.emplace(std::pair(device, name_without_case(path)), Handle{path, writes});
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
    if (!std::getline(in, path)) continue;
    handles_.emplace(std::pair(makedev(major, minor), name_without_case(path)), Handle{path, true});
    mapped_paths_.insert(std::move(path));
  }
}

bool OpenFiles::has_writer(int fd) const {
  if (struct stat file{}; ::fstat(fd, &file) == 0 && inodes_.contains({file.st_dev, file.st_ino})) return true;
  return !mapped_paths_.empty() && mapped_paths_.contains(path_of(fd));
}

// A rename changes the path of only the spelling that it was given, so any file of that name may be this one.
bool OpenFiles::is_open_as_spelt_otherwise(int fd, bool for_writing) const {
  struct stat file {};
  if (::fstat(fd, &file) < 0) return false;
  const fs::path own = path_of(fd);
  const auto [first, end] = handles_.equal_range({file.st_dev, name_without_case(own)});
  return std::any_of(first, end, [&](const auto& it) {
    const Handle& handle = it.second;
    return (handle.writes || !for_writing) && handle.path != own &&
           !(is_spelt_as_listed(handle.path, file.st_dev) && is_spelt_as_listed(own, file.st_dev));
  });
}

bool OpenFiles::has_writer_by_unlisted_path(int fd, const fs::path& former) const {
  struct stat file {};
  if (::fstat(fd, &file) < 0) return true;
  const auto [first, end] = handles_.equal_range({file.st_dev, name_without_case(former)});
  return std::any_of(
      first, end, [&](const auto& it) { return it.second.writes && !is_spelt_as_listed(it.second.path, file.st_dev); });
}

}  // namespace kestrel::host
