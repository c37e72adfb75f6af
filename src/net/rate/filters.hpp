// The units of rate control, and two small tools that its parts share.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "core/base/time.hpp"

namespace kestrel::rate {

// Rates are in bytes a second of whole IP packets, before any are lost. Delays are in seconds.
constexpr double kPacketBytes = 1434;  // a typical data packet: the unit in which thin links are judged
constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// Moves `average` towards `sample` as a first-order filter does in `elapsed` seconds.
inline void smooth(double& average, double sample, double elapsed, double time_constant) {
  average += (sample - average) * elapsed / (elapsed + time_constant);
}

// Credit that accrues at a rate, up to a depth. It may go into debt.
class Bucket {
 public:
  // Returns whether credit was lost because the bucket was full.
  bool fill(Time now, double rate, double depth) {
    credit_ += rate * to_seconds(now - std::exchange(filled_at_, now));
    const bool spilled = credit_ > depth;
    credit_ = std::min(credit_, depth);
    return spilled;
  }
  void spend(double bytes) { credit_ -= bytes; }
  [[nodiscard]] double credit() const { return credit_; }
  // When it will hold that much. That is in the past if it does now.
  [[nodiscard]] Time ready_at(double rate, double credit = 0) const {
    return credit_ >= credit ? filled_at_ : filled_at_ + from_seconds((credit - credit_) / rate) + 1us;
  }

 private:
  double credit_ = 0;
  Time filled_at_ = kLongAgo;
};

}  // namespace kestrel::rate
