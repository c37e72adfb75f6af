// Versions share their unchanged files by hard links. Whatever leaves for _aside must first be parted from those that
// are in use, or an edit of either name would change both.
#pragma once

#include <set>

#include "store/context.hpp"

namespace kestrel::store {

// Durably puts a copy in the place of a file of the tree at `top`. The file must have a name that stays.
Status replace_with_copy(disk::FileSystem& disk, const std::string& top, const std::string& path);

class Parting {
 public:
  Parting(const Context& context, std::string bundle_name, std::string top)
      : context_(context), bundle_name_(std::move(bundle_name)), top_(std::move(top)) {}

  // Does that for each file at or beneath `path` that an installed or staged tree of any bundle has, under any name.
  // Fails while a staged tree has one whose writers cannot be seen: they would go on writing to the name that stays,
  // and a staged tree is removed unread.
  Status part(const std::string& path);

 private:
  // Walks those trees, unless they are the same as last time. They get new links only to files that they have.
  void find_linked();

  const Context& context_;
  std::string bundle_name_, top_;
  std::vector<std::pair<std::string, std::uint64_t>> trees_;           // each top, with its inode
  std::set<std::pair<std::uint64_t, std::uint64_t>> linked_, staged_;  // devices and inodes
};

}  // namespace kestrel::store
