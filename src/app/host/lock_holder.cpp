#include "app/host/lock_holder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "app/host/mounts.hpp"
#include "app/host/system.hpp"

namespace kestrel::host {
namespace {

std::istringstream lines_of(const std::string& path) {
  return std::istringstream(read_input(path, 64 << 20).value_or(""));
}

std::string rights_of(const std::string& process) {
  std::string view;
  std::istringstream status = lines_of(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    for (const std::string_view key : {"Uid:", "Gid:", "Groups:", "CapEff:"}) {
      if (line.starts_with(key)) view += line;
    }
  }
  return view;
}

bool shares(const std::string& process, std::string_view link) {
  struct stat own {};
  struct stat other {};
  return ::stat(fmt::format("/proc/self/{}", link).c_str(), &own) == 0 &&
         ::stat(fmt::format("/proc/{}/{}", process, link).c_str(), &other) == 0 && own.st_dev == other.st_dev &&
         own.st_ino == other.st_ino;
}

// Two readings of one table differ if something is mounted between them.
bool has_the_same_mounts(const std::string& process) {
  return (shares(process, "ns/mnt") && shares(process, "root")) ||
         read_mount_table(process) == read_mount_table("self");
}

// A line is "1: FLOCK ADVISORY WRITE PID MAJOR:MINOR:INODE 0 EOF". On Btrfs and overlays its device is not the one that
// stat gives, so every holder of that inode number must pass.
std::set<std::string> holders_of(ino_t inode) {
  std::set<std::string> holders;
  std::istringstream locks = lines_of("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    std::string number, kind, mode, access, process, file;
    std::istringstream(line) >> number >> kind >> mode >> access >> process >> file;
    if (kind == "FLOCK" && access == "WRITE" && file.ends_with(fmt::format(":{}", inode))) holders.insert(process);
  }
  return holders;
}

}  // namespace

bool lock_holder_sees_the_same(const std::string& path) {
  constexpr int kReadingsMax = 10;  // the list comes in pieces, and skips a line if other locks end meanwhile
  struct stat found {};
  if (::stat(path.c_str(), &found) < 0) return false;
  std::set<std::string> holders;
  for (int i = 0; i < kReadingsMax && holders.empty(); ++i) holders = holders_of(found.st_ino);
  return !holders.empty() && std::ranges::all_of(holders, [](const std::string& process) {
    return rights_of(process) == rights_of("self") && has_the_same_mounts(process);
  });
}

// The format of the ledgers. Releases that read only earlier ones give no length.
constexpr off_t kMarkBytes = 4;

Fd mark_as_current(const std::string& state) {
  Fd folder(::open(state.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct flock mark {};
  mark.l_type = F_RDLCK;
  mark.l_len = kMarkBytes;
  if (folder) ::fcntl(folder.get(), F_OFD_SETLK, &mark);
  return folder;
}

bool has_current_mark(const std::string& state) {
  const Fd folder(::open(state.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct flock whole {};
  whole.l_type = F_WRLCK;
  return folder && ::fcntl(folder.get(), F_OFD_GETLK, &whole) == 0 && whole.l_type != F_UNLCK &&
         whole.l_len >= kMarkBytes;
}

}  // namespace kestrel::host
