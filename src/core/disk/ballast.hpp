// A file that takes room on the output folder's disk, so that no other program can. It outlasts the process.
//
// FAT, FUSE and their kind give no blocks ahead of a write, so there it is written, a little at a time. Where any other
// disk will not give them, it simply takes none. Not thread-safe.
#pragma once

#include <optional>

#include "core/disk/file_system.hpp"

namespace kestrel::disk {

class Ballast {
 public:
  Ballast(FileSystem& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  // Asks the disk, unless there is known to be none.
  std::uint64_t measure();
  // As last measured or set.
  [[nodiscard]] std::uint64_t bytes() const { return bytes_.value_or(0); }
  [[nodiscard]] bool is_behind() const { return bytes() < to_write_up_to_; }
  void resize(std::uint64_t bytes);
  // Writes up to that much of what `resize` has left to be written.
  void catch_up(std::uint64_t bytes_max);

 private:
  Status change(std::uint64_t bytes);

  FileSystem& disk_;
  std::string path_;
  std::optional<std::uint64_t> bytes_;
  std::uint64_t to_write_up_to_ = 0;
  bool possible_ = true;
};

}  // namespace kestrel::disk
