// For how long an urgent version keeps the others off a channel. It earns that time with its packets, so one that
// trickles in leaves nearly all of the channel to the rest.
#pragma once

#include <algorithm>

#include "core/base/time.hpp"
#include "net/rate/loss.hpp"

namespace kestrel::cast {

class Precedence {
 public:
  // The most that it can have in hand: over the round trips from a version's index to its data.
  static constexpr Duration kLongest = 1500ms;

  // So many packets have passed, on a channel of that rate.
  void earn(Time now, std::uint64_t packets, double channel_rate) {
    const double airtime = static_cast<double>(packets) * rate::kPacketBytes / (channel_rate + 1);
    grant(now, from_seconds(std::min(kRoomToGrow * airtime, to_seconds(kLongest))));
  }
  void grant(Time now, Duration time) { until_ = std::min(std::max(until_, now) + time, now + kLongest); }
  [[nodiscard]] bool lasts_until(Time time) const { return time < until_; }

 private:
  static constexpr double kRoomToGrow = 4;

  Time until_ = kLongAgo;
};

}  // namespace kestrel::cast
