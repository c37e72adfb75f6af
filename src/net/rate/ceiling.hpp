// The limit that overflow leaves on a link whose queue is too short to steer by. It begins just under the estimate,
// lingers there, and then climbs away until the link overflows again or the limit lapses.
#pragma once

#include "net/rate/tuning.hpp"

namespace kestrel::rate {

class Ceiling {
 public:
  // One overflow may have been chance. Each further one at about the same rate makes the limit last longer.
  void set(double estimate) {
    if (trust_ >= 1) estimate = std::max(estimate, std::sqrt(estimate * estimate_));
    const double change = std::abs(std::log(estimate_ / estimate));
    trust_ = std::clamp(std::min(kTrustGain * trust_, kTrustChange / change), kTrustFirst, kTrustMax);
    estimate_ = estimate, age_ = 0;
  }
  void lower(double estimate) { estimate_ = std::min(estimate_, estimate); }
  void age(double seconds, double packets) {
    if (!stands()) return;
    const double trust = age_ > kPassed ? std::min(trust_, kTrustPassed) : trust_;
    age_ += std::max(seconds / kRegrowTime / std::min(trust, kTrustInTime), packets / kRegrowPackets / trust);
  }
  void lift() { *this = {}; }

  [[nodiscard]] bool stands() const { return age_ < kLapsed; }
  [[nodiscard]] double rate() const { return stands() ? estimate_ * (1 + 0.05 * std::pow(age_ - 1, 3)) : kUnlimited; }

 private:
  static constexpr double kPassed = 2.2;  // at a tenth over the estimate
  static constexpr double kLapsed = 4.5;  // at three times the estimate

  double estimate_ = 0, trust_ = 0, age_ = kLapsed;
};

}  // namespace kestrel::rate
