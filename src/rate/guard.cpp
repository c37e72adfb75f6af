#include "rate/guard.hpp"

namespace kestrel::rate {
namespace {

constexpr double kCutPerRound = 0.15, kGrowthPerRound = 0.6, kStuckSeconds = 5;

}  // namespace

std::optional<double> Guard::update(double elapsed, const Reading& reading) {
  const double limit = reading.limit, queue = reading.queue.value_or(limit / 2);
  const double rounds = elapsed / (elapsed + reading.lag);
  // A lull in the flow is no measure of the path, so the rate falls only so fast.
  const double floor = std::max(kGrantMin, std::min(rate_, reading.grant) * (1 - rounds));
  over_rounds_ = queue > limit ? over_rounds_ + rounds : 0;
  if (queue > limit) {
    const double cut = (queue - limit) / (2 * (reading.lag + limit)) + kCutPerRound * std::max(0.0, over_rounds_ - 1);
    rate_ = std::max(floor, reading.through * std::max(0.5, 1 - cut));
  } else if (reading.overflowing && reading.queue) {
    rate_ = std::max(floor, 1.05 * reading.through);
  } else if (rate_ > 2 * reading.grant) {
    rate_ = kUnlimited;
  } else {
    rate_ *= 1 + (1 - queue / limit) * kGrowthPerRound * rounds;
  }
  return watch_for_stuck(elapsed, queue, reading);
}

std::optional<double> Guard::watch_for_stuck(double elapsed, double queue, const Reading& reading) {
  const bool yielded = reading.grant < std::max(reading.through_peak / 8, 4 * kGrantMin);
  const bool stuck = yielded && !reading.overflowing && queue > 1.5 * reading.target;
  stuck_queue_ = stuck_seconds_ > 0 ? std::min(stuck_queue_, queue) : queue;
  stuck_seconds_ = stuck ? stuck_seconds_ + std::min(elapsed, kStepMax) : 0;
  if (stuck_seconds_ <= kStuckSeconds) return std::nullopt;
  stuck_seconds_ = 0;
  return stuck_queue_;
}

}  // namespace kestrel::rate
