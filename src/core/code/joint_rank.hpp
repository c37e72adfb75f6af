// The exact rank of a segment's packets, all groups together, from their coefficients alone.
#pragma once

#include "core/code/echelon.hpp"
#include "core/code/geometry.hpp"

namespace kestrel::code {

// Elimination on two levels. Each group pivots on the symbols that it alone holds, which settles most packets. What
// is left of the others speaks only of links, and goes to one system over the segment's links.
//
// The symbols that have no pivot yet would complete the rank. So a group needs as many mixes as it owns of them.
class JointRank {
 public:
  explicit JointRank(const Layout& layout);

  // Returns whether the mix raised the rank. `layout` is the constructor's.
  bool add(const Layout& layout, std::uint32_t group, ByteView coefficients);
  [[nodiscard]] std::span<const std::uint16_t> need() const { return need_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  bool add_to_links(const Layout& layout, std::uint32_t group, std::span<Echelon::Term> row);
  // The position in `rest`, which is its size if that is all zeros.
  [[nodiscard]] std::uint32_t choose_pivot(const Layout& layout, std::uint32_t group, ByteView rest) const;

  std::vector<Echelon> groups_;
  Echelon links_;
  std::vector<std::uint16_t> need_;
  std::vector<std::uint16_t> share_;  // need, plus the useful packets of that group so far
};

}  // namespace kestrel::code
