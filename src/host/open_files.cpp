#include "host/open_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <sstream>
#include <vector>

#include "host/system.hpp"

namespace kestrel::host {
namespace {

using Files = std::set<std::pair<std::uint64_t, std::uint64_t>>;

constexpr std::size_t kMapsBytesMax = 64 << 20;

// A process may end at any moment.
std::vector<std::filesystem::path> list(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> found;
  std::error_code error;
  for (std::filesystem::directory_iterator it(folder, error), end; !error && it != end; it.increment(error)) {
    found.push_back(it->path());
  }
  return found;
}

// The mode of a handle's link tells how it was opened. No server is asked, since another share may be hung.
void add_handles(const std::filesystem::path& process, Files& files) {
  for (const std::filesystem::path& handle : list(process / "fd")) {
    struct stat link {};
    struct statx file {};
    if (::lstat(handle.c_str(), &link) < 0 || (link.st_mode & S_IWUSR) == 0) continue;
    if (::statx(AT_FDCWD, handle.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &file) < 0) continue;
    files.emplace(makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino);
  }
}

// A line is "START-END rw-s OFFSET MAJOR:MINOR INODE PATH".
void add_mappings(const std::filesystem::path& process, Files& files) {
  std::istringstream maps(read_input(process / "maps", kMapsBytesMax).value_or(""));
  for (std::string line; std::getline(maps, line);) {
    std::string range, access, offset;
    unsigned major = 0, minor = 0;
    char colon = 0;
    std::uint64_t inode = 0;
    std::istringstream(line) >> range >> access >> offset >> std::hex >> major >> colon >> minor >> std::dec >> inode;
    if (access.find('w') != std::string::npos && access.ends_with('s')) files.emplace(makedev(major, minor), inode);
  }
}

}  // namespace

Files files_being_written() {
  Files files;
  for (const std::filesystem::path& process : list("/proc")) {
    if (process.filename().string().find_first_not_of("0123456789") != std::string::npos) continue;
    add_handles(process, files);
    add_mappings(process, files);
  }
  return files;
}

}  // namespace kestrel::host
