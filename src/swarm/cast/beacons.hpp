// Finds the period of an access point's beacons, for which multicast waits while any station dozes.
#pragma once

#include <deque>

#include "net/rate/path.hpp"

namespace kestrel::cast {

class BeaconFinder {
 public:
  // Takes each multicast packet's arrival, and the caster's stamp on it.
  void add(Time now, rate::Stamp sent);
  // Zero if multicast does not wait.
  [[nodiscard]] Duration period() const;
  [[nodiscard]] Time beacon_at() const { return beacon_at_; }
  // Whether the latest beacon's packets are probably still filling the channel.
  [[nodiscard]] bool is_bursting(Time now) const { return period() > 0s && now < beacon_at_ + burst_; }

 private:
  [[nodiscard]] Duration most_common() const;

  Time heard_at_ = kLongAgo, beacon_at_ = kLongAgo;
  rate::Stamp sent_ = 0;
  std::deque<Duration> periods_;
  Duration period_{}, burst_{};
};

}  // namespace kestrel::cast
