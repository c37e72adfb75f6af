// Finds the period of an access point's beacons, for which multicast waits while any station dozes.
#pragma once

#include <deque>

#include "rate/path.hpp"

namespace kestrel::cast {

class BeaconFinder {
 public:
  // Takes each multicast packet's arrival, and the caster's stamp on it.
  void add(Time now, rate::Stamp sent);
  // Zero if multicast does not wait.
  [[nodiscard]] Duration period() const;

 private:
  [[nodiscard]] Duration most_common() const;

  Time heard_at_ = kLongAgo, beacon_at_ = kLongAgo;
  rate::Stamp sent_ = 0;
  std::deque<Duration> periods_;
  Duration period_{};
};

}  // namespace kestrel::cast
