#include "core/code/matching.hpp"

#include <bit>
#include <bitset>

namespace kestrel::code {
namespace {

// For each stride, the bits whose places are multiples of it.
constexpr auto kCombs = [] {
  std::array<std::uint64_t, strips_in(kMembersMax) + 1> combs{};
  for (std::size_t stride = 1; stride < combs.size(); ++stride) {
    for (std::size_t i = 0; i < 64; i += stride) combs[stride] |= std::uint64_t{1} << i;
  }
  return combs;
}();

}  // namespace

Matching::Matching(const Layout& layout) : matched_(layout.symbols(), kUnmatched) {
  for (std::uint32_t g = 0; g < layout.groups(); ++g) {
    groups_.push_back(
        {UINT64_MAX >> (64 - layout.owned(g)), layout.members(g).front(), strips_in(layout.members(g).size())});
  }
}

std::uint32_t Matching::need(std::uint32_t group) const { return std::popcount(groups_[group].unmatched); }

// Of its own symbols it takes the last, since a group lends its first ones.
bool Matching::take_own(Kind kind) {
  Group& group = groups_[kind / kKinds];
  const std::uint32_t strip = kind % kKinds;
  const std::uint64_t open = group.unmatched & (strip == kDense ? UINT64_MAX : kCombs[group.strips] << strip);
  if (open == 0) return false;
  const int member = 63 - std::countl_zero(open);
  group.unmatched ^= std::uint64_t{1} << member;
  matched_[group.first + member] = kind;
  return true;
}

bool Matching::add(const Layout& layout, std::uint32_t group, std::optional<Strip> strip) {
  const auto kind = static_cast<Kind>(group * kKinds + strip.value_or(kDense));
  return take_own(kind) || augment(layout, kind);
}

// Searches breadth first for a chain of mixes that can each give up their symbol for another.
bool Matching::augment(const Layout& layout, Kind start) {
  struct Step {
    Kind kind;
    std::uint16_t from;    // the step that would take
    std::uint32_t symbol;  // this symbol from it
  };
  std::array<Step, std::size_t{kGroupsMax} * kKinds> steps;  // NOLINT(*-member-init): only `count` are read
  std::bitset<std::size_t{kGroupsMax} * kKinds> seen;
  seen[steps[0].kind = start] = true;

  for (std::uint16_t at = 0, count = 1; at < count; ++at) {
    const std::uint32_t group = steps[at].kind / kKinds, strip = steps[at].kind % kKinds;
    const auto members = layout.members(group);
    const std::size_t stride = strip == kDense ? 1 : groups_[group].strips;
    for (std::size_t i = strip == kDense ? 0 : strip; i < members.size(); i += stride) {
      const std::uint32_t symbol = members[i];
      if (const Kind holder = matched_[symbol]; holder == kUnmatched) {
        Group& owner = groups_[layout.owner(symbol)];
        owner.unmatched ^= std::uint64_t{1} << (symbol - owner.first);
      } else if (seen[holder]) {
        continue;
      } else if (!take_own(holder)) {
        seen[holder] = true;
        steps[count++] = {holder, at, symbol};
        continue;
      }
      matched_[symbol] = steps[at].kind;
      for (; at != 0; at = steps[at].from) matched_[steps[at].symbol] = steps[steps[at].from].kind;
      return true;
    }
  }
  return false;
}

}  // namespace kestrel::code
