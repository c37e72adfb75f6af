// The limit that overflow leaves on a link whose queue is too short to steer by. It begins just under the estimate,
// lingers there, and then climbs away until the link overflows again or the limit lapses.
#pragma once

#include "rate/tuning.hpp"

namespace kestrel::rate {

class Ceiling {
 public:
  // The link took only that share of its packets, which comes to `estimate`.
  void set(double estimate, double share) {
    // One overflow may have been chance. Each further one makes the limit last longer.
    trust_ = stands() ? std::min(2 * trust_, 1.0) : kFirstTrust;
    estimate_ = estimate, excess_ = 1 - share, age_ = 0;
  }
  void age(double seconds, double packets) {
    if (!stands()) return;
    age_ += std::max(seconds / kRegrowTime, packets / kRegrowPackets) / trust_;
    if (factor() > 3) lift();
  }
  void lift() { estimate_ = kUnlimited; }

  [[nodiscard]] bool stands() const { return estimate_ < kUnlimited; }
  [[nodiscard]] double rate() const { return estimate_ * factor(); }

 private:
  // A deep cut is a rough estimate, and is left sooner.
  [[nodiscard]] double factor() const { return 1 + 0.05 * std::pow(age_ - 1, 3) + 0.6 * excess_ * age_; }

  double estimate_ = kUnlimited, excess_ = 0, trust_ = 1, age_ = 0;
};

}  // namespace kestrel::rate
