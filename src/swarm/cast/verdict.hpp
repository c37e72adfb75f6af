// Whether a cast pays, from what a probe has found.
#pragma once

#include "core/base/time.hpp"
#include "swarm/cast/settings.hpp"

namespace kestrel::cast {

// Of the middling member. Rates are useful bytes a second, and zero if unknown.
struct Finding {
  std::size_t members = 0;  // that hear the group and lack the version
  bool keeps_up = false, fresh = false, narrow = false;
  bool resumed = false;  // a cast has lately run on this LAN
  bool relayed = false;  // the caster is still fetching
  Duration tested{};
  double unicast = 0, carried = 0;  // what it gets now, and what all get together
  double cast = 0, direct = 0;      // of a train to the group and one to a member, with the channel to itself
  double survival = 1;
  double rival = 0;
  double beacon = 0, beacon_link = 0;  // as in Dozing

  // What all the members together would get without a cast.
  [[nodiscard]] double without_cast() const;
};

// `promise` is what a cast would give each member. Returns Obstacle::none if it should begin.
Obstacle judge(Scope scope, const Finding& found, double promise);
// Whether a cast would pay if unicast proved no faster than it has been so far.
bool may_yet_pay(Scope scope, Finding found);

}  // namespace kestrel::cast
