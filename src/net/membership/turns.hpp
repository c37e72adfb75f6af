// Lends places as neighbours, in turns, to contacts that lack something.
//
// Who gets data from moment to moment is decided among the neighbours, by serve::Admission. So the aim here is to lend
// somewhat more places than fill the uplink, while all others wait at no cost.
#pragma once

#include "net/membership/neighbours.hpp"

namespace kestrel::membership {

// Whether it is in the queue for a turn.
bool is_waiting(Time now, const Contact& contact);

class Turns {
 public:
  static constexpr std::size_t kNeighboursMax = 256;

  struct Changes {
    std::vector<Contact*> begin, end;
  };

  // `proposed` counts the turns that have yet to be taken up. `lacking` is whether this peer lacks something itself.
  Changes plan(Time now, std::vector<Contact*> waiting, std::size_t proposed, const Neighbours& neighbours,
               const Upload& upload, bool lacking);

 private:
  // Returns whether one more child would add to what the uplink delivers.
  bool measure(Time now, std::size_t lent, const Upload& upload);

  // These two fade, so that they follow a link that changes.
  double too_few_ = 0;  // the most places that were lent while the uplink had room
  double peak_ = 0;     // the most that it has delivered, in bytes a second
  Time measured_at_ = kLongAgo, full_at_ = kLongAgo;
};

}  // namespace kestrel::membership
