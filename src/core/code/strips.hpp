// Sparse mixes. A group's members are dealt out into strips of about ten, and most of the first packets that a peer is
// sent of a group each mix one strip. That takes a quarter of the work to make, and half of the work to solve.
#pragma once

#include <optional>

#include "core/code/geometry.hpp"

namespace kestrel::code {

using Strip = std::uint8_t;

// Member i is in strip i % strips_in(members). With fewer than two, a group has no sparse mixes.
constexpr std::uint32_t strips_in(std::size_t members) {
  return members <= kMembersMax ? static_cast<std::uint32_t>(members / 10) : 0;
}

// Clears the coefficients of all other strips. Requires strip < strips_in(coefficients.size()).
void keep_strip(Strip strip, ByteSpan coefficients);
// Nothing unless the mix is a sparse one.
[[nodiscard]] std::optional<Strip> strip_of(ByteView coefficients);

// Chooses the sparse mixes that one sender makes of one blob. A strip gets no more than it has members, so they are all
// independent, and it gets fewer than are needed, so dense mixes even out what was lost.
class Opening {
 public:
  // Of the packets on their way.
  struct Losses {
    double share = 0;
    double run = 1;  // the mean length of one
  };

  // Fills `strips` with those of the group's next packets, and returns how many are sparse: the rest are to be dense.
  // The receiver will lack `need` of the group once all that was sent before has come.
  std::size_t choose(const Layout& layout, std::uint32_t group, double need, const Losses& losses,
                     std::span<Strip> strips);

 private:
  std::uint32_t stride_ = 0;
  Bytes sent_;  // of each strip of each group
};

}  // namespace kestrel::code
