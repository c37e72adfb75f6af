// What orders the cards of one key, with no clock and no guess about machines.
//
// A peer counts its starts on its disk, and its cards within a run. A backup can set that count back, and a copy can
// carry it on elsewhere. So each card also names the last challenge that its peer had from each watcher, which no card
// from before that challenge can name. A peer that is shown a card which its own does not outdate jumps past it.
#pragma once

#include <vector>

#include "core/base/codec.hpp"

namespace kestrel::census {

// A moment in the life of one watcher.
struct Challenge {
  std::uint32_t watcher = 0;
  std::uint32_t number = 0;  // rises with each beat, from one watch to the next

  void lay_out(Codec& io) { io.fixed(watcher).varint(number); }
  bool operator==(const Challenge&) const = default;
};

constexpr std::size_t kChallengesMax = 8;

// What a peer keeps from one run to the next.
struct Lineage {
  std::uint32_t starts = 1;           // with this one. 0 on the cards of earlier releases
  bool cloned = false;                // its key has run in two places at once
  std::vector<Challenge> challenges;  // one for each watcher, the latest first

  void rise_above(std::uint32_t other_starts);
  void take(Challenge challenge);
  [[nodiscard]] bool names(Challenge challenge) const;  // or a later one of that watcher
  // Whether it may have come from the other. False if it has not had a challenge that the other has.
  [[nodiscard]] bool follows(const Lineage& other) const;

  void lay_out(Codec& io) { io.varint(starts).varint(cloned).list(challenges, kChallengesMax); }
  bool operator==(const Lineage&) const = default;
};

struct Stamp {
  std::uint32_t run = 0;     // random for each start, and never 0
  std::uint64_t serial = 0;  // rises with each card of a run
  std::uint32_t passed = 0;  // the run whose card this one last jumped past, or 0
  Lineage lineage;

  // Whether its card takes the other's place, or is the same. If neither does, the worse of the two counts.
  [[nodiscard]] bool outdates(const Stamp& other) const;

  void lay_out(Codec& io) { io.fixed(run).varint(serial).fixed(passed).part(lineage); }
};

constexpr std::size_t kStampBytesMax = 4 + 10 + 4 + 5 + 2 + kChallengesMax * (4 + 5);

}  // namespace kestrel::census
