// The file systems that this process sees, and where.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace kestrel::host {

struct Mount {
  std::string device;  // "8:1". All mounts of one file system have the same
  std::string root;    // the folder of that file system which is mounted
  std::string point;
  std::string type, source;
  bool read_only = false;
  bool disk_read_only = false;  // under every mount, as after a fault
  std::string options;          // of the file system
  bool shut_down = false;       // the disk says that a fault has made it read-only. Many do not
  bool follows = false;         // it is a slave of a mount elsewhere, as a service's are of the machine's
  std::string flags;            // of this mount, such as nosuid

  // Of a disk of this machine's own, as opposed to a share, memory or the kernel's tables.
  [[nodiscard]] bool is_local_disk() const;
  bool operator==(const Mount&) const = default;
};

// Of /proc/PID/mountinfo. Lines that make no sense are left out.
std::vector<Mount> parse_mounts(std::string_view text);
// The text for a process, or "self". Empty if the system does not say.
std::string read_mount_table(std::string_view process = "self");

// The mount that shows this resolved path, if any does.
const Mount* holder_of(const std::vector<Mount>& mounts, const std::string& path);

// Without those that only show a folder at its own place, as a service's sandbox makes them.
std::vector<Mount> without_self_binds(const std::vector<Mount>& mounts);

// The other paths under which bind mounts show this resolved path, or something that is mounted beneath it.
std::vector<std::string> other_paths_of(const std::vector<Mount>& mounts, const std::string& path);

}  // namespace kestrel::host
