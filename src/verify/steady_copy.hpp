// Shows that a copy is one whole version, and later that it has been so all along, while another program reads it.
#pragma once

#include "verify/verify.hpp"

namespace kestrel::verify {

class SteadyCopy {
 public:
  SteadyCopy(std::string state, bundle::SignedHead head, std::string path, Pause pause = {}, OnFlaws on_flaws = {})
      : state_(std::move(state)),
        head_(std::move(head)),
        path_(std::move(path)),
        pause_(std::move(pause)),
        on_flaws_(std::move(on_flaws)) {}

  // Thread-safe.
  [[nodiscard]] const std::string& path() const { return path_; }

  // Returns the tree to which the path leads now, after reading every byte of it. An extra file is no fault.
  // Files that still have the marks with which the store has just read them are not read again.
  Result<std::string> prove(disk::FileSystem& disk, std::optional<std::uint64_t> just_read = std::nullopt);
  // Fails if a file of that tree has been written since, even with the right bytes.
  Status check_unchanged(disk::FileSystem& disk);

 private:
  // Digests of what the disk says of all the files.
  struct Marks {
    std::uint64_t written = 0;  // sizes and dates
    std::uint64_t touched = 0;  // their inspect::mark_of, which another tree's links to them move too
  };
  [[nodiscard]] Marks marks(disk::FileSystem& disk, const bundle::Tree& tree) const;
  [[nodiscard]] Status check_dates(const Marks& now) const;

  std::string state_;
  bundle::SignedHead head_;
  std::string path_, tree_;
  Pause pause_;
  OnFlaws on_flaws_;
  Marks proven_;  // just before the reading
};

}  // namespace kestrel::verify
