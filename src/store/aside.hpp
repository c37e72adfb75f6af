// Keeps what a user added to or changed in a bundle's folder, under OUT/_aside, and says so. Replaces nothing there.
#pragma once

#include "store/context.hpp"
#include "store/parting.hpp"
#include "store/paths.hpp"

namespace kestrel::store {

// The folders that hold what was set aside from one bundle, oldest first. None if they cannot be listed.
std::vector<std::string> list_aside(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name);

// Moves a file, link or folder. A folder that cannot be renamed, as in an overlay's lower layer, goes piece by piece,
// once all its files are in the upper layer. Fails with `exists` rather than replace anything. The caller syncs.
Status move_tree(disk::FileSystem& disk, const std::string& from, const std::string& to);

class Aside {
 public:
  // For what is taken from the tree at `top`. It all goes into one folder if it can, even across a restart, so that a
  // database stays beside its log.
  Aside(const Context& context, std::string bundle_name, std::string top);

  // Durably moves those of `paths` that exist, into the same folder. Each starts with the top. No file arrives
  // there as a hard link to one that is installed or staged.
  Status move(std::vector<std::string> paths);
  // The same with copies, unless a folder has such copies already, or ten have copies of them from this tree.
  Status copy(std::vector<std::string> paths);
  // No more is to be expected from that tree.
  Status finish();
  // Its path in the bundle. A lone file has the bundle's name.
  [[nodiscard]] std::string name_for(const std::string& path) const;

 private:
  [[nodiscard]] std::string memo() const { return top_ + std::string(paths::kAsideMemoSuffix); }
  // Drops the paths that do not exist, and finds or starts a batch that has room for the rest.
  Status prepare(std::vector<std::string>& paths);
  [[nodiscard]] std::string copies_memo() const { return top_ + std::string(paths::kCopiesMemoSuffix); }
  // The names of the batches that have had copies from this tree, each between two line ends.
  [[nodiscard]] std::string batches_with_copies() const;
  [[nodiscard]] bool needs_copies(const std::vector<std::string>& paths) const;
  // Whether the batch has the folders for all of these, and none of their names.
  Result<bool> make_way(const std::vector<std::string>& paths);
  Result<bool> make_way(const std::string& place);
  // Finds the batch that the memo names, if there is one, and makes what it has durable.
  Status resume_batch();
  Status start_batch();
  void announce(const std::string& path, const std::string& place);

  const Context& context_;
  std::string bundle_name_;
  std::string top_;
  Parting parting_;
  std::string batch_;  // the folder under _aside
  std::uint64_t kept_ = 0;
};

}  // namespace kestrel::store
