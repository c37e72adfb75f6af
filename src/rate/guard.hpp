// Holds one flow back from a bottleneck that neither of its ends shares with their other flows.
#pragma once

#include <optional>

#include "rate/filters.hpp"

namespace kestrel::rate {

constexpr double kGrantMin = 4 * kPacketBytes;

class Guard {
 public:
  struct Reading {
    std::optional<double> queue;  // the flow's own, if it is running
    double limit;                 // the queue at which to step in
    double target;                // the receiver's
    double through, through_peak, grant, lag;
    bool overflowing;
  };
  // Returns a delay that has stayed however far the flow yielded, and so belongs to the path.
  std::optional<double> update(double elapsed, const Reading& reading);

  [[nodiscard]] double rate() const { return rate_; }

 private:
  std::optional<double> watch_for_stuck(double elapsed, double queue, const Reading& reading);

  double rate_ = kUnlimited;
  double over_rounds_ = 0, stuck_seconds_ = 0, stuck_queue_ = 0;
};

}  // namespace kestrel::rate
