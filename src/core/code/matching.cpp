#include "core/code/matching.hpp"

#include <bitset>
#include <cassert>

namespace kestrel::code {

Matching::Matching(const Layout& layout) : matched_(layout.symbols(), kUnmatched), need_(layout.groups()) {
  assert(layout.groups() <= kGroupsMax);
  for (std::uint32_t g = 0; g < layout.groups(); ++g) need_[g] = static_cast<std::uint16_t>(layout.owned(g));
}

// Searches breadth first for an augmenting path. Most mixes find an unmatched symbol at the first step.
bool Matching::add(const Layout& layout, std::uint32_t group, std::optional<Strip> strip) {
  struct Step {
    Kind kind;
    std::uint16_t from;    // the step that would take
    std::uint32_t symbol;  // this symbol from it
  };
  std::array<Step, std::size_t{kGroupsMax} * kKinds> steps;  // NOLINT(*-member-init): only `count` are read
  std::bitset<std::size_t{kGroupsMax} * kKinds> seen;
  steps[0].kind = static_cast<Kind>(group * kKinds + strip.value_or(kDense));
  seen[steps[0].kind] = true;

  for (std::uint16_t at = 0, count = 1; at < count; ++at) {
    const std::uint32_t g = steps[at].kind / kKinds, shape = steps[at].kind % kKinds, owned = layout.owned(g);
    const auto members = layout.members(g);
    const std::size_t first = shape == kDense ? 0 : shape, stride = shape == kDense ? 1 : strips_in(members.size());
    // The group's last own symbols are the best, since it lends its first ones.
    std::size_t best = members.size();
    for (std::size_t i = first; i < members.size(); i += stride)
      best = matched_[members[i]] == kUnmatched && (i < owned || best == members.size()) ? i : best;
    if (best < members.size()) {
      --need_[best < owned ? g : layout.owner(members[best])];
      matched_[members[best]] = steps[at].kind;
      for (; at != 0; at = steps[at].from) matched_[steps[at].symbol] = steps[steps[at].from].kind;
      return true;
    }
    for (std::size_t i = first; i < members.size(); i += stride) {
      const Kind kind = matched_[members[i]];
      if (!seen[kind]) seen[kind] = true, steps[count++] = {kind, at, members[i]};
    }
  }
  return false;
}

}  // namespace kestrel::code
