#include "fleet/census/list_archive.hpp"

namespace kestrel::census {
namespace {

constexpr std::size_t kLatestKept = 64;
constexpr std::size_t kDifferenceShare = 8;  // a list that differs by more than one part in so many is kept whole
constexpr std::string_view kSavedMagic = "kestrel lists 1\n";

}  // namespace

void ListArchive::add(const SharedList& list) {
  Kept& kept = kept_[list->digest().hash];
  kept.turn = ++turns_;
  if (kept.base) return;
  if (base_) kept.difference = list->difference_from(*base_);
  if (!base_ || kept.difference.size() > list->bytes().size() / kDifferenceShare) {
    kept.difference = Bytes{};
    base_ = list;
  }
  kept.base = base_;
}

SharedList ListArchive::find(const crypto::Hash& hash) const {
  const auto found = kept_.find(hash);
  if (found == kept_.end()) return nullptr;
  const Kept& kept = found->second;
  return kept.difference.empty() ? kept.base : read_list(kept.difference, kept.base.get());
}

bool ListArchive::is_overgrown() const { return kept_.size() > pruned_to_ + std::max(kLatestKept, pruned_to_ / 2); }

void ListArchive::prune(const std::set<crypto::Hash>& named) {
  std::erase_if(kept_,
                [&](const auto& it) { return it.second.turn + kLatestKept <= turns_ && !named.contains(it.first); });
  pruned_to_ = kept_.size();
}

// Each base is followed by the differences from it.
Bytes ListArchive::save(const std::set<crypto::Hash>& named) const {
  std::map<crypto::Hash, Bytes> by_base;
  for (const auto& [hash, kept] : kept_) {
    if (!named.contains(hash)) continue;
    Bytes& group = by_base[kept.base->digest().hash];
    if (group.empty()) Writer(group).sized(kept.base->bytes());
    if (!kept.difference.empty()) Writer(group).sized(kept.difference);
  }
  if (by_base.empty()) return {};
  Bytes saved = to_bytes(as_bytes(kSavedMagic));
  for (const auto& [hash, group] : by_base) Writer(saved).raw(group);
  return saved;
}

// A damaged list has another hash, which no card names.
void ListArchive::restore(ByteView saved) {
  Reader in(saved);
  if (as_text(in.raw(kSavedMagic.size())) != kSavedMagic) return;
  for (SharedList base; in.left() > 0;) {
    const ByteView bytes = in.sized(kListBytesMax);
    const SharedList whole = read_list(bytes), list = whole ? base = whole : read_list(bytes, base.get());
    if (list) add(list);
  }
}

}  // namespace kestrel::census
