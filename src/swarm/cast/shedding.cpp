#include "swarm/cast/shedding.hpp"

#include <cmath>
#include <numbers>

namespace kestrel::cast {
namespace {

constexpr Duration kPassedAfter = 200ms;
constexpr double kDroppedShare = 0.01;
constexpr double kMargin = 0.97;
constexpr double kTakenShareMin = 0.15;  // a member that took nothing would leave the cast
constexpr double kGrowthStrained = 1.003, kGrowth = 1.06;
constexpr double kCreditSeconds = 0.6, kDropCost = 0.3;

// Any run of segments is spread evenly from 0 to 1.
double lot_of(std::uint32_t segment) { return std::fmod(segment * std::numbers::phi, 1); }

}  // namespace

void Shedding::review(Time now, const Load& load) {
  const Duration elapsed = now - std::exchange(since_, now);
  const double heard = std::exchange(heard_, 0) / to_seconds(elapsed);
  const double taken = std::exchange(taken_, 0) / to_seconds(elapsed);
  const double dropped = static_cast<double>(load.drops - std::exchange(drops_, load.drops)) / to_seconds(elapsed);
  std::erase_if(shed_, [&](const auto& entry) { return now - entry.second > kPassedAfter; });
  if (elapsed > 2 * kPeriod || heard == 0) return;
  // A stall also fills the socket, so one period says little.
  rate::smooth(taking_, taken, to_seconds(elapsed), kCreditSeconds);
  if (load.strained && dropped > kDroppedShare * heard) {
    limit_ = std::max(std::min(limit_, kMargin * std::max(taking_, taken)), kTakenShareMin * (heard + dropped));
    // The limit alone would take seconds to bite, and leave each segment of those short.
    credit_.spend(kDropCost * dropped * to_seconds(elapsed));
  } else {
    limit_ *= load.strained ? kGrowthStrained : kGrowth;
    if (!load.strained && limit_ > 4 * heard) limit_ = rate::kUnlimited;
  }
}

bool Shedding::takes(Time now, std::uint32_t segment, bool open) {
  ++heard_;
  if (std::isfinite(limit_)) {
    const double depth = kCreditSeconds * limit_;
    credit_.fill(now, limit_, depth);
    if (!open && (shed_.contains(segment) || credit_.credit() < lot_of(segment) * depth))
      return shed_[segment] = now, false;
    if (credit_.credit() > 0) credit_.spend(1);
  }
  ++taken_;
  return true;
}

}  // namespace kestrel::cast
