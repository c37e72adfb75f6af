// A file that takes room on the output folder's disk, so that no other program can. It outlasts the process.
//
// Where the disk cannot or will not give blocks ahead of a write, it simply takes none. Not thread-safe.
#pragma once

#include <optional>

#include "disk/file_system.hpp"

namespace kestrel::store {

class Ballast {
 public:
  Ballast(disk::FileSystem& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  // Asks the disk, unless there is known to be none.
  std::uint64_t measure();
  // As last measured or set.
  [[nodiscard]] std::uint64_t bytes() const { return bytes_.value_or(0); }
  void resize(std::uint64_t bytes);

 private:
  Status change(std::uint64_t bytes);

  disk::FileSystem& disk_;
  std::string path_;
  std::optional<std::uint64_t> bytes_;
  bool possible_ = true;
};

}  // namespace kestrel::store
