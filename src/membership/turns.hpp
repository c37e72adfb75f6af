// Lends places as neighbours, in turns, to contacts that lack something.
//
// Who gets data from moment to moment is decided among the neighbours, by serve::Admission. So the aim here is a small
// reserve of neighbours that are ready to start: enough to keep the uplink full, while all others wait at no cost.
#pragma once

#include "membership/neighbours.hpp"

namespace kestrel::membership {

constexpr std::size_t kNeighboursWithTurnsMax = 256;

struct TurnChanges {
  std::vector<Contact*> begin, end;
};

// Whether it is in the queue for a turn.
bool is_waiting(Time now, const Contact& contact);

// `lacking` is whether this peer lacks something itself. `proposed` counts the turns that have yet to be taken up.
TurnChanges plan_turns(Time now, std::vector<Contact*> waiting, std::size_t proposed, const Neighbours& neighbours,
                       const Upload& upload, bool lacking);

}  // namespace kestrel::membership
