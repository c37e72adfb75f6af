// Holds a peer's unicast back while a cast is being set up.
//
// A crowd's unicast can fill a channel so that no probe gets through, nor the key. So every peer stops fetching from
// that side when it hears a caster's call, or a cast whose key it awaits. Nothing proves either until the key has come,
// so a hush is brief and seldom.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace kestrel::cast {

class Hush {
 public:
  // It lasts about `longest` at most at a time, and takes at most a tenth of the time in the long run.
  explicit Hush(Duration longest) : longest_(longest) {}

  void extend(Time now, Duration by) {
    const Time from = std::max(now, until_);
    paid_at_ = std::max(paid_at_, now);
    const Duration more = std::min(now + by - from, longest_ - (paid_at_ - now) / kRestRatio);
    if (more < std::min(by / 2, now + by - from) || more <= 0s) return;
    until_ = from + more;
    paid_at_ += kRestRatio * more;
  }
  [[nodiscard]] Time until() const { return until_; }

 private:
  static constexpr int kRestRatio = 10;

  Duration longest_;
  Time until_ = kLongAgo;
  Time paid_at_ = kLongAgo;  // by when the time since will have made up for it
};

}  // namespace kestrel::cast
