// Shows that a copy is one whole version, and later that it has been so all along, while another program reads it.
#pragma once

#include "release/verify.hpp"

namespace kestrel::release {

class SteadyCopy {
 public:
  SteadyCopy(std::string state, bundle::SignedHead head, Pause pause, OnFlaws on_flaws)
      : state_(std::move(state)), head_(std::move(head)), pause_(std::move(pause)), on_flaws_(std::move(on_flaws)) {}

  // Reads every byte at `top`. An extra file is no fault.
  Status prove(disk::FileSystem& disk, const std::string& top);
  // Fails if a file has been written since then, even with the right bytes.
  Status check_unchanged(disk::FileSystem& disk, const std::string& top);

 private:
  // Digests of what the disk says of all the files.
  struct Marks {
    std::uint64_t written = 0;  // sizes and dates
    std::uint64_t touched = 0;  // inodes and times of change, which another tree's links to them move too
    std::uint64_t names = 0;    // of all the files together
    bool operator==(const Marks&) const = default;
  };
  Marks marks(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree);
  Status prove(disk::FileSystem& disk, const std::string& top, const bundle::Index& index);

  std::string state_;
  bundle::SignedHead head_;
  Pause pause_;
  OnFlaws on_flaws_;
  std::optional<Marks> proven_;
};

}  // namespace kestrel::release
