#include "rate/queue_target.hpp"

#include "rate/loss.hpp"

namespace kestrel::rate {
namespace {

constexpr double kLeast = 0.002;
constexpr double kPeakMemory = 60, kShallowMemory = 20, kScaleRecovery = 15;  // seconds
constexpr double kShrinkPerRound = 0.2, kScaleMin = 0.15;
constexpr double kScaleWhenSure = 0.8;  // about a round of overflow, which chance does not give
constexpr double kCapacityKept = 0.85;  // by a target that suits the queue
constexpr double kDripMin = 0.002, kDripMax = 0.03;

}  // namespace

void QueueTarget::update(const Reading& reading) {
  const auto& [elapsed, rounds, queue, noise, packet_time, overflowing, loss, capacity] = reading;
  peak_ = std::max(queue - noise, peak_ * kPeakMemory / (kPeakMemory + elapsed));
  // Drops too few to count as overflow still starve TCP. They show as slight loss near the longest queue seen.
  const bool spilling = overflowing || (loss > kDripMin && loss < kDripMax && queue > peak_ / 2);
  scale_ *= spilling ? 1 - kShrinkPerRound * std::min(rounds, 1.0) : 1 + elapsed / kScaleRecovery;
  scale_ = std::clamp(scale_, kScaleMin, 1.0);
  if (since_overflow_ >= kShallowMemory) capacity_before_ = capacity;
  since_overflow_ = spilling && scale_ < kScaleWhenSure ? 0 : since_overflow_ + elapsed;
  // A shallow queue that is a third full still keeps its link busy. If aiming at that costs throughput, the delay is
  // that of the senders' own queues, and the overflow was chance. On a clean link it is never chance, and it may be TCP
  // that has taken the throughput.
  if (!spilling && loss > kTcpLossMax && capacity < kCapacityKept * capacity_before_)
    since_overflow_ = kUnlimited, scale_ = 1;
  // A queue that has overflowed has shown its whole depth. One that has not may just never have been filled.
  const double room = since_overflow_ < kShallowMemory ? peak_ / 3 : kUnlimited;
  noise_ = noise;
  above_noise_ = std::max(kLeast + packet_time, scale_ * std::min(room, kUsual + 2 * packet_time));
}

}  // namespace kestrel::rate
