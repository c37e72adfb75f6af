// Finds the period of an access point's beacons, for which multicast waits while any station dozes.
#pragma once

#include <deque>
#include <optional>

#include "net/rate/loss.hpp"
#include "net/rate/path.hpp"

namespace kestrel::cast {

// The mean of the largest set of periods that are alike, and the size of that set.
std::pair<Duration, std::size_t> commonest(const std::deque<Duration>& periods);

class BeaconFinder {
 public:
  // Takes each multicast packet's arrival, with its counter and the caster's stamp. It has taken `longer` than
  // unicast does, if that is known.
  void add(Time now, std::uint32_t counter, rate::Stamp sent, std::optional<Duration> longer);
  // Zero if multicast does not wait.
  [[nodiscard]] Duration period() const;
  [[nodiscard]] Time beacon_at() const { return beacon_at_; }
  // The bytes a second at which a beacon's packets follow each other, or zero.
  [[nodiscard]] double link() const {
    return period() > 0s && seconds_ > 0 ? packets_ * rate::kPacketBytes / seconds_ : 0;
  }
  // Whether the latest beacon's packets are probably still filling the channel.
  [[nodiscard]] bool is_bursting(Time now) const { return period() > 0s && now < beacon_at_ + burst_; }

 private:
  Time heard_at_ = kLongAgo, beacon_at_ = kLongAgo;
  rate::Stamp sent_ = 0;
  std::uint32_t last_ = 0;            // the highest counter
  std::uint32_t in_burst_ = 0;        // packets heard since the latest beacon
  double packets_ = 0, seconds_ = 0;  // outside silences, fading
  std::deque<Duration> periods_;
  Duration period_{}, burst_{};
};

}  // namespace kestrel::cast
