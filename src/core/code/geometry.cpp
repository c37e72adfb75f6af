#include "core/code/geometry.hpp"

#include <map>
#include <mutex>
#include <numeric>
#include <tuple>

namespace kestrel::code {
namespace {

constexpr std::size_t kCachedLayoutsMax = 128;  // beyond those in use. A long segment's takes 20 kB

// How far ahead lies the group that lends the j-th borrowed symbol. Odd steps reach furthest, but in a short
// segment they would wrap onto each other or onto the borrower, so there every other group takes its turn.
std::uint32_t grid_step(std::uint32_t j, std::uint32_t borrowed, std::uint32_t groups) {
  return groups > 2 * borrowed ? 2 * j + 1 : 1 + j % (groups - 1);
}

// Sattolo's shuffle: one cycle through all groups, so none is sent to itself.
std::vector<std::uint32_t> random_cycle(std::uint32_t groups, Random& random) {
  std::vector<std::uint32_t> next(groups);
  std::iota(next.begin(), next.end(), 0);
  for (std::uint32_t i = groups - 1; i > 0; --i) std::swap(next[i], next[random.below(i)]);
  return next;
}

}  // namespace

Geometry Geometry::narrowed(std::uint32_t blob_bytes) const {
  const std::uint32_t narrow_own = std::max(own, divide_up(blob_bytes, kNarrowSymbolBytes * kGroupsMax));
  if (symbol_bytes <= kNarrowSymbolBytes || narrow_own + borrowed > kMembersMax) return *this;
  return {kNarrowSymbolBytes, narrow_own, borrowed, overlap};
}

Status check(const Geometry& geometry) {
  if (geometry.own == 0) return failure(Error::Kind::bad_input, "a group must own at least 1 symbol");
  if (geometry.borrowed > kBorrowedMax) {
    return failure(Error::Kind::bad_input, "borrowing {} symbols a group would make decoding too slow: use at most {}",
                   geometry.borrowed, kBorrowedMax);
  }
  if (geometry.own > kMembersMax - geometry.borrowed) {
    return failure(Error::Kind::bad_input,
                   "groups of {}+{} symbols would make decoding too slow: use at most {} in all", geometry.own,
                   geometry.borrowed, kMembersMax);
  }
  const std::uint32_t symbol_bytes_max = kPacketBytesMax - geometry.own - geometry.borrowed;
  if (geometry.symbol_bytes < kSymbolBytesMin || geometry.symbol_bytes > symbol_bytes_max) {
    return failure(Error::Kind::bad_input, "a symbol of {} bytes is out of range for groups of {}+{}: use {} to {}",
                   geometry.symbol_bytes, geometry.own, geometry.borrowed, kSymbolBytesMin, symbol_bytes_max);
  }
  if (geometry.overlap > Overlap::grid)
    return failure(Error::Kind::bad_input, "the kind of overlap is unknown: upgrade Kestrel");
  return {};
}

std::shared_ptr<const Layout> Layout::of(const Geometry& geometry, std::uint32_t segment_bytes) {
  using Key = std::tuple<std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, Overlap>;
  static std::mutex mutex;
  static std::map<Key, std::shared_ptr<const Layout>> cache;

  const auto symbols = static_cast<std::uint32_t>(divide_up<std::uint64_t>(segment_bytes, geometry.symbol_bytes));
  const Key key{symbols, geometry.symbol_bytes, geometry.own, geometry.borrowed, geometry.overlap};
  const std::lock_guard lock(mutex);
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  if (static std::size_t made = 0; ++made % kCachedLayoutsMax == 0)
    std::erase_if(cache, [](const auto& entry) { return entry.second.use_count() == 1; });
  return cache[key] = std::make_shared<const Layout>(Layout(geometry, symbols));
}

Layout::Layout(const Geometry& geometry, std::uint32_t symbols)
    : symbol_bytes_(geometry.symbol_bytes), symbols_(symbols), groups_(divide_up(symbols, geometry.own)) {
  std::uint32_t next = 0;
  for (std::uint32_t g = 0; g < groups(); ++g) {
    groups_[g].owned = symbols / groups() + (g < symbols % groups() ? 1 : 0);
    groups_[g].members.reserve(owned(g) + geometry.borrowed);
    for (std::uint32_t i = 0; i < owned(g); ++i) groups_[g].members.push_back(next++);
  }
  if (groups() > 1 && geometry.overlap != Overlap::disjoint) {
    borrow(geometry.overlap, std::min(geometry.borrowed, groups_.back().owned));
  }
  number_links();
}

std::uint32_t Layout::owner(std::uint32_t symbol) const {
  const std::uint32_t small = symbols_ / groups();
  const std::uint32_t large_groups = symbols_ % groups();
  return symbol < large_groups * (small + 1) ? symbol / (small + 1) : (symbol - large_groups) / small;
}

void Layout::borrow(Overlap overlap, std::uint32_t count) {
  Random random(groups());
  if (overlap == Overlap::annex) {
    borrow_at_random(count, random);
    return;
  }
  for (std::uint32_t j = 0; j < count; ++j) {
    const std::uint32_t step = overlap == Overlap::grid ? grid_step(j, count, groups()) : 1;
    const auto cycle = overlap == Overlap::expander ? random_cycle(groups(), random) : std::vector<std::uint32_t>{};
    for (std::uint32_t g = 0; g < groups(); ++g) {
      const std::uint32_t lender = overlap == Overlap::expander ? cycle[g] : (g + step) % groups();
      groups_[g].members.push_back(groups_[lender].members[j]);
    }
  }
}

void Layout::borrow_at_random(std::uint32_t count, Random& random) {
  for (Group& group : groups_) {
    while (group.members.size() < group.owned + count) {
      const auto symbol = static_cast<std::uint32_t>(random.below(symbols_));
      if (std::ranges::find(group.members, symbol) == group.members.end()) group.members.push_back(symbol);
    }
  }
}

void Layout::number_links() {
  std::vector<std::uint16_t> link_of(symbols_, kNoLink);
  for (std::uint32_t g = 0; g < groups(); ++g) {
    for (const std::uint32_t symbol : members(g).subspan(owned(g))) {
      if (link_of[symbol] == kNoLink) {
        link_of[symbol] = static_cast<std::uint16_t>(links());
        link_owners_.push_back(static_cast<std::uint16_t>(owner(symbol)));
        linked_from_.push_back(1);
      }
      ++linked_from_[link_of[symbol]];
    }
  }
  // Each link's groups are put in from its end.
  std::partial_sum(linked_from_.begin(), linked_from_.end(), linked_from_.begin());
  linked_.resize(links() == 0 ? 0 : linked_from_.back());
  for (std::uint32_t g = groups(); g-- > 0;) {
    for (const std::uint32_t symbol : members(g).subspan(owned(g))) linked_[--linked_from_[link_of[symbol]]] = g;
  }
  for (std::uint32_t link = 0; link < links(); ++link) linked_[--linked_from_[link]] = link_owners_[link];
  linked_from_.push_back(static_cast<std::uint32_t>(linked_.size()));
  for (Group& group : groups_) {
    group.links.reserve(group.members.size());
    for (const std::uint32_t symbol : group.members) group.links.push_back(link_of[symbol]);
  }
}

}  // namespace kestrel::code
