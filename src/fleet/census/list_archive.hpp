// Lists of heads by their hashes. A fleet has one for each publication, so most are kept as their difference from
// another.
#pragma once

#include <map>
#include <set>

#include "fleet/census/head_list.hpp"

namespace kestrel::census {

class ListArchive {
 public:
  void add(const SharedList& list);
  [[nodiscard]] bool contains(const crypto::Hash& hash) const { return kept_.contains(hash); }
  // This takes time for each head.
  [[nodiscard]] SharedList find(const crypto::Hash& hash) const;

  // Whether it has grown enough for a prune.
  [[nodiscard]] bool is_overgrown() const;
  // Keeps these and the latest few, which a card that is still on its way may name.
  void prune(const std::set<crypto::Hash>& named);

  // Empty if it has none of these.
  [[nodiscard]] Bytes save(const std::set<crypto::Hash>& named) const;
  void restore(ByteView saved);

 private:
  struct Kept {
    SharedList base;
    Bytes difference;  // empty if it is that list itself
    std::uint64_t turn = 0;
  };

  std::map<crypto::Hash, Kept> kept_;
  SharedList base_;  // for the next
  std::uint64_t turns_ = 0;
  std::size_t pruned_to_ = 0;
};

}  // namespace kestrel::census
