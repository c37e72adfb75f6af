// Compares the names, kinds and links of a copy on the disk with its index, a few entries at a time. Reads no content.
#pragma once

#include "bundle/index.hpp"
#include "core/base/bitmap.hpp"
#include "core/base/time.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::inspect {

class Survey {
 public:
  // Told of each finding, a folder before what is in it. It may put things right on the spot.
  class Visitor {
   public:
    virtual ~Visitor() = default;
    virtual Status on_file(std::uint32_t entry, const disk::Stat& stat) = 0;
    virtual Status on_folder(std::uint32_t /*entry*/, const disk::Stat& /*stat*/) { return {}; }
    virtual Status on_missing(std::uint32_t entry) = 0;
    // Something of another kind has its name, or a link has another target.
    virtual Status on_wrong(std::uint32_t entry) = 0;
    // A name, relative to the top, that the index does not have.
    virtual Status on_stranger(const std::string& relative) = 0;
    // The entry cannot be looked at or listed. Unless this fails, the pass goes on without what is beneath it.
    virtual Status on_failure(std::uint32_t /*entry*/, const Error& error) { return tl::unexpected(error); }
  };

  Survey(disk::FileSystem& disk, const bundle::Tree& tree, Visitor& visitor);

  // Carries on, and returns whether that ended a pass, in which case the next call begins another. Fails, and names
  // the path, if this file system takes two of the tree's names for one.
  Result<bool> step(const std::string& top);
  // One whole pass, from the start.
  Status run(const std::string& top);
  void rewind() { next_ = 0; }
  // Visits one entry and the folders above it, out of turn. `only_missing` spares the folders that exist, for a
  // caller who has seen that no link or file is in the way.
  Status visit_path(const std::string& top, std::uint32_t entry, bool only_missing = false);
  // The visitor has made this entry.
  void made(std::uint32_t entry) { listed_.set(entry); }

  [[nodiscard]] bool under_way() const { return next_ != 0; }
  // The pause between passes that keeps their cost to a few percent of a core.
  [[nodiscard]] Duration pause() const;

 private:
  Status visit_and_list(const std::string& top, std::uint32_t entry);
  // Returns whether it is a folder that was in place.
  Result<bool> visit(const std::string& top, std::uint32_t entry);
  // Updates listed_ for a folder's entries, and returns its other names.
  Result<std::vector<std::string>> list(const std::string& top, std::uint32_t folder);

  disk::FileSystem& disk_;
  const bundle::Tree& tree_;
  Visitor& visitor_;
  std::vector<std::uint32_t> by_parent_;  // all entries but the top, in order of parent and then of name
  Bitmap listed_;                         // entries that their folder lists under exactly their name
  Bitmap reachable_;                      // folders that this pass found to be folders, not links to some
  std::uint32_t next_ = 0;
};

// Whether `path` is a second name of the file that `stat` has just been taken of.
bool same_file(disk::FileSystem& disk, const disk::Stat& stat, const std::string& path);

// Whether a file's mode agrees with its entry.
inline bool mode_agrees(const bundle::Entry& entry, const disk::Stat& stat) {
  return entry.executable == ((stat.mode & 0100) != 0);
}

}  // namespace kestrel::inspect
