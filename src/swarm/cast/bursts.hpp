// When an access point lets go of the multicast that it has kept for its beacon, as a caster reckons it.
//
// Each burst fills the channel's queue, and what is sent meanwhile is dropped. That goes for the caster's next packets
// too, on their way to the access point. So it sends only between the bursts.
#pragma once

#include <deque>

#include "core/base/time.hpp"

namespace kestrel::cast {

class Bursts {
 public:
  // A period of zero says that there are none.
  void set(Duration period, Duration length) { period_ = period, length_ = length; }
  // A member has heard one begin at that time, or a little before.
  void on_began(Time at);

  // When the present burst ends, or `now`.
  [[nodiscard]] Time free_at(Time now) const;
  [[nodiscard]] Duration length() const { return period_ > 0s ? length_ : 0s; }
  // How much faster than its mean a sender must go between them.
  [[nodiscard]] double haste() const { return period_ > 0s ? 1 / (1 - to_seconds(length_) / to_seconds(period_)) : 1; }

 private:
  Duration period_{}, length_{};
  std::deque<Time> heard_;
  Time began_at_ = kLongAgo;
};

}  // namespace kestrel::cast
