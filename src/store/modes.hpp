// Who may read the entries of a staged tree. Files are read-only, a private bundle is closed to all but one group, and
// what this machine's owner has closed in the installed tree, or given to another group, stays so.
#pragma once

#include "store/context.hpp"
#include "store/earlier.hpp"

namespace kestrel::store {

// Whether a file beneath `out` is executable just if it should be, or seems otherwise only because the file system
// shows one mode for every file.
bool mode_passes(disk::FileSystem& disk, const std::string& out, const bundle::Entry& entry, const disk::Stat& stat);

class Modes {
 public:
  Modes(const Context& context, const bundle::SignedHead& head, const bundle::Tree& tree);
  // Before a tree is staged: what has the name OUT/NAME, if anything does.
  void follow(const Earlier* installed);

  struct Wanted {
    std::uint32_t mode;
    std::optional<std::uint32_t> group;
  };
  [[nodiscard]] Wanted wanted(std::uint32_t entry) const;
  // True too if the file system has turned out to have no modes.
  [[nodiscard]] bool satisfied(const Wanted& wanted, const disk::Stat& stat) const;

  // The new entry at `path` is never more open than it should be, even for a moment. Both fail for a private bundle
  // where the file system has no modes.
  Status make_folder(std::uint32_t entry, const std::string& path);
  Result<std::unique_ptr<disk::File>> make_file(std::uint32_t entry, const std::string& folder,
                                                const std::string& relative);
  // `file` is null for a folder.
  Status apply(const Wanted& wanted, const std::string& path, disk::File* file);

 private:
  [[nodiscard]] bool closed(const Wanted& wanted) const;

  disk::FileSystem& disk_;
  const bundle::SignedHead& head_;
  const bundle::Tree& tree_;
  std::string installed_;  // empty if there is none
  bool was_private_ = false;
  std::optional<std::uint32_t> private_group_;
  bool modes_work_ = true, groups_work_ = true;
};

}  // namespace kestrel::store
