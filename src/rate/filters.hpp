// Small estimators shared by the meters and budgets.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/time.hpp"

namespace kestrel::rate {

// Rates are in bytes a second of whole IP packets, before any are lost. Delays are in seconds.
constexpr double kPacketBytes = 1210;  // a typical data packet: the unit in which thin links are judged
constexpr double kStepMax = 0.1;       // a longer time between updates is a rest, and counts as this
constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// Moves `average` towards `sample` as a first-order filter does in `elapsed` seconds.
inline void smooth(double& average, double sample, double elapsed, double time_constant) {
  average += (sample - average) * elapsed / (elapsed + time_constant);
}

// The least of the latest few delays. Jitter and late wake-ups only ever add delay, so what is left is the queue.
class RecentMinimum {
 public:
  void add(Time now, double sample) {
    if (now - latest_ > kStaleAfter) current_ = previous_ = kUnlimited, count_ = 0;
    if (count_ >= kSamplesMin && now - began_ >= kSpanMin) {
      previous_ = std::exchange(current_, kUnlimited);
      previous_count_ = std::exchange(count_, 0);
    }
    if (count_++ == 0) began_ = now;
    current_ = std::min(current_, sample);
    latest_ = now;
  }
  [[nodiscard]] bool known(Time now) const { return now - latest_ <= kStaleAfter; }
  // Whether traffic at `rate` would still be renewing it.
  [[nodiscard]] bool fresh(Time now, double rate) const {
    return known(now) && to_seconds(now - latest_) < 0.03 + 4 * kPacketBytes / rate;
  }
  [[nodiscard]] double value() const { return std::min(current_, previous_); }
  // How much of the value may still be jitter.
  [[nodiscard]] double noise(double jitter) const {
    return 3.5 * jitter / std::sqrt(std::max(1, count_ + previous_count_));
  }

 private:
  static constexpr int kSamplesMin = 3;
  static constexpr Duration kSpanMin = 15ms, kStaleAfter = 500ms;
  double current_ = kUnlimited, previous_ = kUnlimited;
  int count_ = 0, previous_count_ = 0;
  Time began_ = kLongAgo, latest_ = kLongAgo;
};

// Bytes a second, smoothed over a dozen packets or more.
class Throughput {
 public:
  void add(double bytes) { pending_ += bytes; }
  // `expected` is the rate that was allowed, which says how long a dozen packets take.
  void update(double elapsed, double expected) {
    smooth(value_, std::exchange(pending_, 0) / elapsed, elapsed, std::clamp(12 * kPacketBytes / expected, 0.03, 0.5));
  }
  [[nodiscard]] double value() const { return value_; }

 private:
  double pending_ = 0, value_ = 0;
};

// Bytes a second where losses come in runs. A run's bytes are counted only at its end, so they are spread over the
// silence before them. Otherwise each run would read as a pause and then a surge.
class SteadyThroughput {
 public:
  void add(double bytes) { pending_ += bytes; }
  void update(double elapsed, double time_constant) {
    silence_ = std::min(silence_ + elapsed, kSilenceMax);
    if (pending_ <= 0) return;
    smooth(value_, std::exchange(pending_, 0) / silence_, silence_, time_constant);
    silence_ = 0;
  }
  [[nodiscard]] double value() const { return value_; }

 private:
  static constexpr double kSilenceMax = 3;
  double pending_ = 0, silence_ = 0, value_ = 0;
};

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
  [[nodiscard]] Time reaches(double credit, double rate) const {
    return filled_at_ + from_seconds(std::max(0.0, credit - credit_) / rate) + 1us;
  }

 private:
  double credit_ = 0;
  Time filled_at_ = kLongAgo;
};

}  // namespace kestrel::rate
