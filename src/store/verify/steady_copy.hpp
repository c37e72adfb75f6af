// Shows that a copy is one whole version, and later that it has been so all along, while another program reads it.
#pragma once

#include "store/verify/verify.hpp"

namespace kestrel::verify {

struct Changes {
  std::set<std::string> written, removed;  // paths. What is moved or unmounted counts as removed
};
// Those since a watch began. Nothing if it has lost track.
using ReadChanges = std::function<std::optional<Changes>()>;
// Begins one at a file, or at all beneath a folder, and at the way there. The result is empty if it cannot.
using WatchWrites = std::function<ReadChanges(const std::string& top)>;

class SteadyCopy {
 public:
  SteadyCopy(std::string state, bundle::SignedHead head, std::string path, Pause pause = {}, OnFlaws on_flaws = {},
             WatchWrites watch = {})
      : state_(std::move(state)),
        head_(std::move(head)),
        path_(std::move(path)),
        pause_(std::move(pause)),
        on_flaws_(std::move(on_flaws)),
        watch_(std::move(watch)) {}

  // Thread-safe.
  [[nodiscard]] const std::string& path() const { return path_; }

  // Returns the tree to which the path leads now, after reading every byte of it. An extra file is no fault.
  // Files that still have the marks with which the store has just read them are not read again.
  Result<std::string> prove(disk::FileSystem& disk, std::optional<std::uint64_t> just_read = std::nullopt);
  [[nodiscard]] const std::string& tree() const { return tree_; }
  // Fails if a file of that tree has been written since, even with the right bytes, or lies beneath a point at which a
  // mount has come or gone.
  Status check_unchanged(disk::FileSystem& disk, const std::set<std::string>& mount_points = {});

 private:
  // Digests of what the disk says of all the files.
  struct Marks {
    std::uint64_t written = 0;  // inodes, sizes and dates
    std::uint64_t touched = 0;  // their inspect::mark_of, which another tree's links to them move too
    struct File {
      std::uint64_t mark = 0, attributes = 0;  // the second: its count of names, mode and group
    };
    std::vector<File> files;  // by entry
  };
  [[nodiscard]] Marks marks(disk::FileSystem& disk, const bundle::Tree& tree) const;
  [[nodiscard]] Status check_dates(const Marks& now) const;
  [[nodiscard]] Status check_only_touched(disk::FileSystem& disk, const Marks& now, const bundle::Tree& tree) const;

  std::string state_;
  bundle::SignedHead head_;
  std::string path_, tree_;
  Pause pause_;
  OnFlaws on_flaws_;
  WatchWrites watch_;
  ReadChanges read_changes_;
  Marks proven_;  // just before the reading
};

}  // namespace kestrel::verify
