// Which files the programs on this machine can write, by the process table. It serves where a lease does not tell.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

namespace kestrel::host {

std::filesystem::path path_of(int fd);
// Whether the drive of this open file is not known to heed letter case.
bool may_ignore_case(int fd);

class OpenFiles {
 public:
  // Reads the table now.
  static std::shared_ptr<const OpenFiles> read();
  // The last reading, unless that is older than a moment. One reading then serves a pass over many files.
  static std::shared_ptr<const OpenFiles> recent();
  // Makes the next call of recent() read again.
  static void forget();

  // Whether a process was seen to have the file behind this descriptor open or mapped for writing.
  [[nodiscard]] bool has_writer(int fd) const;
  // Where letter case is ignored, a FUSE driver gives each spelling of a path its own inode, and so its own leases.
  // Whether a process may have this file open under another spelling, for writing or at all.
  [[nodiscard]] bool is_open_as_spelt_otherwise(int fd, bool for_writing) const;
  // The same for writing, if the file had the path `former`, and may have been renamed since.
  [[nodiscard]] bool has_writer_by_unlisted_path(int fd, const std::filesystem::path& former) const;
  // Whether every process could be examined. Root may, and another user sees only their own.
  [[nodiscard]] bool complete() const { return complete_; }
  // Whether those are all of the machine's, and not just a container's.
  [[nodiscard]] bool covers_machine() const { return complete_ && !is_contained_; }

 private:
  void add_handles(const std::string& process);
  void add_mappings(const std::string& process);
  void note_failure(int code);

  using Inode = std::pair<std::uint64_t, std::uint64_t>;  // with its device
  std::set<Inode> inodes_;
  std::set<std::string> mapped_paths_;  // an overlay's mappings may show the inodes beneath it
  struct Handle {
    std::string path;
    bool writes;
  };
  std::multimap<std::pair<std::uint64_t, std::string>, Handle> handles_;  // by device, and name without its case
  bool complete_ = true, is_contained_ = false;
};

}  // namespace kestrel::host
