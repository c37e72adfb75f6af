#include "swarm/cast/direct_lane.hpp"

namespace kestrel::cast {
namespace {

// Unicast that keeps a longer queue, such as the gateway's own, goes first.
constexpr double kQueueGoal = 0.008, kPeriodsToSettle = 8;
constexpr double kShareMin = 0.05, kShareMax = 1.5;  // since the room is only a guess
constexpr double kBucketSeconds = 0.006, kBatchSeconds = 0.003;

}  // namespace

void DirectLane::on_queue(Time now, double queue, Duration period) {
  const double periods = std::min(1.0, to_seconds(now - std::exchange(steered_at_, now)) / to_seconds(period));
  const double step =
      queue < kQueueGoal ? 0.015 : -std::min(0.15, 0.01 + 2 * queue / to_seconds(period) / kPeriodsToSettle);
  share_ = std::clamp(share_ * std::exp(step * periods), kShareMin, kShareMax);
}

Time DirectLane::ready_at(Time now, const Bursts& bursts) {
  if (rate() <= 0) return kNever;
  const double peak = rate() * bursts.haste();
  bucket_.fill(now, peak, kBucketSeconds * peak);
  return std::max(bursts.free_at(now), bucket_.credit() >= 0 ? now : bucket_.ready_at(peak, kBatchSeconds * peak));
}

}  // namespace kestrel::cast
