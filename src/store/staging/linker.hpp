// Begins a staged tree with the files that an earlier one already has, by hard links, which cost no room and keep their
// dates. Nothing rests on its judgement: the tree writer never writes through a link, and every byte is proven later.
#pragma once

#include <set>

#include "store/staging/tree_writer.hpp"

namespace kestrel::store {

class Linker {
 public:
  // In an update, a file is linked once its bytes have matched those of the same path in `installed`. A repair names
  // the `damaged` files. It links the others and copies these, so that the new tree holds every segment that the old
  // one does.
  Linker(const Context& context, const bundle::Index& index, TreeWriter& files, std::string top, Earlier installed,
         std::optional<std::set<std::uint32_t>> damaged = std::nullopt);

  // That tree is about to be pruned, so its databases may leave it. The memo is for disk::has_outlasted_programs.
  void move_databases(std::string boot_memo) { boot_memo_ = std::move(boot_memo); }

  // Does a little, and returns whether all is done. It may be called again after a failure.
  Result<bool> step();
  // Whether a repair waits for room.
  bool is_refused() { return claim_.is_refused(); }

 private:
  // The file in hand.
  struct Candidate {
    std::unique_ptr<disk::File> file, copy;
    disk::Stat stat;
    std::uint64_t done_bytes = 0;  // matched, or copied
    bool is_staged = false;        // an earlier process may have taken it from a tree that has gone since
  };

  // Each returns whether it is done with the entry.
  Result<bool> try_entry();
  Result<bool> match_more();
  Result<bool> copy_more();
  Status check_room(std::uint64_t size);
  // False if the installed tree has no such file to go on with.
  Result<bool> pick();
  bool pick_staged(const disk::Stat& staged);
  // False if this file must not, or cannot, have a second name. A database may be moved instead.
  Result<bool> link();
  // Whether it is proven that no program has the file open, or has changed it.
  [[nodiscard]] bool is_left_alone() const;
  // False if its folder lists no log of any file.
  bool may_have_log();
  Status make_folders(std::uint32_t folder);
  [[nodiscard]] bool known_to_match(const bundle::Segment& segment) const;
  [[nodiscard]] std::string path_in(const std::string& top) const { return disk::join(top, tree_.path(entry_)); }

  disk::FileSystem& disk_;
  Room::Reservation claim_;
  const bundle::Index& index_;
  const bundle::Tree& tree_;
  TreeWriter& files_;
  std::string top_;
  Earlier from_;
  std::string boot_memo_;
  bool is_original_;                                // that tree has been published, or is a seed
  std::optional<std::set<std::uint32_t>> damaged_;  // in a repair
  Bitmap made_;                                     // folders

  bool is_afresh_;                      // nothing is staged but what this object has put there
  bool is_behind_link_;                 // that tree
  std::map<std::uint32_t, bool> logs_;  // by folder: whether it has any

  std::uint32_t entry_ = 0;
  std::optional<Candidate> candidate_;
  std::optional<std::pair<disk::Stat, std::uint64_t>> measured_;  // the last file that did not fit, and its data
  std::uint64_t cost_ = 0;                                        // of this step, in bytes
};

}  // namespace kestrel::store
