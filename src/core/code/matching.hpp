// The rank of a segment's fresh mixes, found by counting.
#pragma once

#include "core/code/geometry.hpp"
#include "core/code/strips.hpp"

namespace kestrel::code {

// Random mixes are independent if each can be matched with a symbol of its own among those that it mixes. That needs no
// arithmetic. It never gives too low a rank, and it gives one too high only by a chance of 1 in 256 wherever some
// symbols have exactly their number of mixes.
//
// The symbols that are still unmatched would complete the rank. So a group needs as many mixes as it owns of them.
class Matching {
 public:
  static bool suits(const Layout& layout) { return layout.groups() <= kGroupsMax && layout.owned(0) <= 64; }
  explicit Matching(const Layout& layout);

  // Returns whether a mix of that strip, or else of the whole group, raised the rank. `layout` is the constructor's.
  bool add(const Layout& layout, std::uint32_t group, std::optional<Strip> strip);
  [[nodiscard]] std::uint32_t need(std::uint32_t group) const;

 private:
  // Mixes of the same symbols are alike, so the search knows only their kind: group * kKinds + strip, or + kDense.
  using Kind = std::uint16_t;
  static constexpr Kind kDense = strips_in(kMembersMax), kKinds = 16, kUnmatched = UINT16_MAX;
  static_assert(kDense < kKinds);
  struct Group {
    std::uint64_t unmatched;  // a bit for each symbol that it owns
    std::uint32_t first, strips;
  };

  // Each matches one more mix of that kind, if it can.
  bool take_own(Kind kind);
  bool augment(const Layout& layout, Kind start);

  std::vector<Kind> matched_;  // with each symbol
  std::vector<Group> groups_;
};

}  // namespace kestrel::code
