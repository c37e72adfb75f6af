// The standing queue that a budget aims at: long enough to keep the link busy, and short enough to fit.
#pragma once

#include "rate/filters.hpp"

namespace kestrel::rate {

class QueueTarget {
 public:
  struct Reading {
    double elapsed, rounds;  // since the last one, in seconds and in lags
    double queue, noise;
    double packet_time;
    bool spilling;  // the budget's own traffic overflows the queue
    double loss;
    double capacity;
  };
  void update(const Reading& reading);

  [[nodiscard]] double value() const { return noise_ + above_noise_; }
  [[nodiscard]] double above_noise() const { return above_noise_; }
  // The longest queue seen lately.
  [[nodiscard]] double peak() const { return peak_; }

 private:
  static constexpr double kUsual = 0.015;
  double noise_ = 0, above_noise_ = kUsual, peak_ = 0;
  double scale_ = 1;  // shrinks while the queue overflows
  double since_overflow_ = kUnlimited;
  double capacity_before_ = 0;  // when the queue was last taken for a deep one
};

}  // namespace kestrel::rate
