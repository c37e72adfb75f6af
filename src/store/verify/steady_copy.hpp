// Shows that a copy is one whole version, and later that it has been so all along, while another program reads it.
#pragma once

#include <map>

#include "store/verify/verify.hpp"

namespace kestrel::verify {

// By path.
struct Changes {
  std::set<std::string> disturbed;  // written, moved, removed or unmounted
  std::set<std::string> closed;     // by a program that had them open for writing
};
// Those since a watch began. Null if it has lost track. It keeps track for as long as it is called often.
using ReadChanges = std::function<const Changes*()>;
// Begins one at a file, or at all beneath a folder, and at the way there. The result is empty if it cannot.
using WatchWrites = std::function<ReadChanges(const std::string& top)>;

// By a file's inode and time of change: the later time that a link of the store's own gave it.
using OwnLinks = std::map<std::pair<std::uint64_t, std::int64_t>, std::int64_t>;

// What the peer has seen and done since a copy was proven.
struct Meanwhile {
  std::set<std::string> mount_points;  // at which a mount has come or gone
  OwnLinks own_links;
};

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

  // Makes an extra file a fault, as in a folder that is served where it lies. The store then installs a copy.
  void refuse_extras() { refuses_extras_ = true; }
  // Returns the tree to which the path leads now, after reading every byte of it. By default an extra file is no fault.
  // Files that still have the marks with which the store has just read them are not read again.
  Result<std::string> prove(disk::FileSystem& disk, std::optional<std::uint64_t> just_read = std::nullopt);
  [[nodiscard]] const std::string& tree() const { return tree_; }
  void keep_watch() const;
  // Fails if anything but the store has moved the time of change of a file of that tree since. A writer can put the
  // bytes and the date back, and then looks just like a link or a chmod. It fails too if a file was away or covered.
  Status check_unchanged(disk::FileSystem& disk, const Meanwhile& meanwhile = {});

 private:
  // What the disk says of all the files.
  struct Marks {
    std::uint64_t written = 0;  // a digest of their inodes, sizes and dates
    std::uint64_t touched = 0;  // the sum of their inspect::mark_of
    std::uint64_t folders = 0;  // a digest of the times of change of the folders in the tree, and on the way there
    struct File {
      std::uint64_t inode = 0;
      std::int64_t changed_ns = 0;
    };
    std::vector<File> files;  // by entry
  };
  [[nodiscard]] Marks marks(disk::FileSystem& disk, const bundle::Tree& tree) const;
  [[nodiscard]] Status check_dates(const Marks& now) const;
  [[nodiscard]] Status check_times_of_change(const Marks& now, const bundle::Tree& tree, const OwnLinks& links) const;
  [[nodiscard]] Status check_watch(disk::FileSystem& disk, const Marks& now, const bundle::Tree& tree) const;

  std::string state_;
  bundle::SignedHead head_;
  std::string path_, tree_;
  Pause pause_;
  OnFlaws on_flaws_;
  WatchWrites watch_;
  ReadChanges read_changes_;
  bool refuses_extras_ = false;
  Marks proven_;  // just before the reading
};

}  // namespace kestrel::verify
