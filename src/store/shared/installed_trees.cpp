#include "store/shared/installed_trees.hpp"

namespace kestrel::store {

void InstalledTrees::note(const records::Ledger& installed, const std::shared_ptr<const bundle::Index>& index) {
  const bundle::SignedHead& head = installed.head;
  const std::scoped_lock lock(mutex_);
  if (const auto known = trees_.find(head->name); known != trees_.end()) {
    if (known->second.head.supersedes(head)) return;
    by_size_.erase({known->second.head->total_bytes, head->name});
  }
  trees_.insert_or_assign(head->name, Tree{head, installed.top(), index});
  by_size_.emplace(head->total_bytes, head->name);
}

std::vector<bundle::LocalCopy> InstalledTrees::besides(const std::string& bundle_name) {
  std::vector<Tree> largest;
  std::unique_lock lock(mutex_);
  for (auto next = by_size_.begin(); next != by_size_.end() && largest.size() < kSearchedMax; ++next) {
    if (next->second != bundle_name) largest.push_back(trees_.at(next->second));
  }
  lock.unlock();
  std::vector<bundle::LocalCopy> copies;
  for (const Tree& tree : largest) {
    if (!disk_.stat(tree.top)) continue;  // as after a withdrawal
    std::shared_ptr<const bundle::Index> index = tree.index.lock();
    if (!index) {
      Result<bundle::Index> read = records::read_index(disk_, state_, tree.head, records::SliceHashes::leave);
      if (!read) continue;
      index = std::make_shared<const bundle::Index>(std::move(*read));
    }
    copies.push_back({.top = tree.top, .index = std::move(index), .kind = bundle::LocalCopy::Kind::other_bundle});
  }
  return copies;
}

}  // namespace kestrel::store
