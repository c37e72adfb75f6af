// Holds a peer's unicast back while a cast is being set up.
//
// Trains need the channel to themselves, and a crowd's unicast can keep a key from coming. Any member can call for a
// hush, so it lasts a few seconds at most, and takes at most a tenth of the time in the long run.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/time.hpp"

namespace kestrel::cast {

class Hush {
 public:
  void extend(Time now, Duration by) {
    const Time from = std::max(now, until_);
    paid_at_ = std::max(paid_at_, now);
    const Duration more = std::min(now + by - from, kLongest - (paid_at_ - now) / kRestRatio);
    if (more < std::min(by / 2, now + by - from) || more <= 0s) return;
    until_ = from + more;
    paid_at_ += kRestRatio * more;
  }
  void end(Time now) {
    if (now < until_) paid_at_ -= kRestRatio * (std::exchange(until_, now) - now);
  }
  [[nodiscard]] Time until() const { return until_; }

 private:
  static constexpr int kRestRatio = 10;
  static constexpr Duration kLongest = 8s;

  Time until_ = kLongAgo;
  Time paid_at_ = kLongAgo;  // by when the time since will have made up for it
};

}  // namespace kestrel::cast
