#include "host/lock_holder.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <sstream>

#include "host/mounts.hpp"
#include "host/system.hpp"

namespace kestrel::host {
namespace {

std::istringstream lines_of(const std::string& path) {
  return std::istringstream(read_input(path, 64 << 20).value_or(""));
}

std::string view_of(const std::string& process) {
  std::string view = read_mount_table(process);
  std::istringstream status = lines_of(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    for (const std::string_view key : {"Uid:", "Gid:", "Groups:", "CapEff:"}) {
      if (line.starts_with(key)) view += line;
    }
  }
  return view;
}

}  // namespace

// A line is "1: FLOCK ADVISORY WRITE PID MAJOR:MINOR:INODE 0 EOF". On Btrfs and overlays its device is not the one that
// stat gives, so every holder of that inode number must pass.
bool lock_holder_sees_the_same(const std::string& path) {
  struct stat found {};
  if (::stat(path.c_str(), &found) < 0) return false;
  const std::string own = view_of("self");
  bool any = false;
  std::istringstream locks = lines_of("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    std::string number, kind, mode, access, process, file;
    std::istringstream(line) >> number >> kind >> mode >> access >> process >> file;
    if (kind != "FLOCK" || access != "WRITE" || !file.ends_with(fmt::format(":{}", found.st_ino))) continue;
    if (view_of(process) != own) return false;
    any = true;
  }
  return any;
}

}  // namespace kestrel::host
