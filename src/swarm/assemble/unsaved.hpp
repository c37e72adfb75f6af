// Which unfinished segments have their packets logged. One that is decoded first is written only once.
//
// Those that are about to be decoded may wait, the nearest first, as long as they hold no more packets than have come
// in the last few seconds. So that is the most that a crash can cost of them.
#pragma once

#include <deque>
#include <map>

#include "swarm/assemble/piece.hpp"

namespace kestrel::assemble {

class Unsaved {
 public:
  // Gives those that may not wait. Call about once a second. `packets` is the count of the version's useful packets so
  // far.
  std::vector<Piece*> choose(Time now, std::uint64_t packets,
                             const std::map<std::uint32_t, std::shared_ptr<Piece>>& pieces);

 private:
  struct Tally {
    Time at;
    std::uint64_t packets;
  };

  std::deque<Tally> tallies_;
};

}  // namespace kestrel::assemble
