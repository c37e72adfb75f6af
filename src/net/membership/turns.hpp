// Lends places as neighbours, in turns, to contacts that lack something.
//
// Who gets data from moment to moment is decided among the neighbours, by serve::Admission. So the aim here is to lend
// somewhat more places than fill the uplink, while all others wait at no cost.
#pragma once

#include "net/membership/neighbours.hpp"

namespace kestrel::membership {

// A peer takes on so many neighbours for each child, whatever the limits, so that children soon fill a fast uplink.
constexpr std::size_t kPlacesForEachChild = 3;

// Whether it is in the queue for a turn.
bool is_waiting(Time now, const Contact& contact);

class Turns {
 public:
  struct Changes {
    std::vector<Contact*> begin, end;
  };

  // `proposed` counts the turns that have yet to be taken up. `lacking` is whether this peer lacks something itself.
  Changes plan(Time now, std::vector<Contact*> waiting, std::size_t proposed, const Neighbours& neighbours,
               const Upload& upload, bool lacking);

 private:
  Time full_at_ = kLongAgo;
};

}  // namespace kestrel::membership
