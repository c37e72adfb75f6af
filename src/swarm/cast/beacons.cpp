#include "swarm/cast/beacons.hpp"

namespace kestrel::cast {
namespace {

// Beacons come at least 100 time units of 1,024 us apart. A sender's own gaps and a stalled receiver are irregular.
constexpr Duration kSilenceMin = 8ms, kPeriodMin = 90ms, kPeriodMax = 1100ms, kTolerance = 6ms;
constexpr std::size_t kPeriodsKept = 24;
constexpr int kAlikeMin = 4, kMissedMax = 5;

}  // namespace

// A packet that was sent soon after the one before it, and yet comes long after it, has waited for a beacon.
void BeaconFinder::add(Time now, rate::Stamp sent) {
  const Duration silence = now - std::exchange(heard_at_, now);
  const Duration held = silence - rate::ahead(sent, std::exchange(sent_, sent)) * rate::kStampUnit;
  if (silence < kSilenceMin || held < kSilenceMin) return;
  const Duration period = now - std::exchange(beacon_at_, now);
  if (period > kPeriodMax) return;
  burst_ = std::min(period - silence, period_ * 3 / 4);
  // One that was mostly silence is no chance.
  for (int weight = 2 * held > period ? kAlikeMin : 1; weight > 0; --weight) periods_.push_back(period);
  while (periods_.size() > kPeriodsKept) periods_.pop_front();
  period_ = most_common();
}

Duration BeaconFinder::most_common() const {
  Duration sum{};
  Duration::rep most = 0;
  for (const Duration one : periods_) {
    Duration its_sum{};
    Duration::rep alike = 0;
    for (const Duration other : periods_) {
      if (std::chrono::abs(other - one) < kTolerance) its_sum += other, ++alike;
    }
    if (alike > most) most = alike, sum = its_sum;
  }
  if (most < kAlikeMin || 3 * most < std::ssize(periods_)) return {};
  return sum / most;
}

Duration BeaconFinder::period() const {
  return period_ >= kPeriodMin && heard_at_ - beacon_at_ < kMissedMax * period_ ? period_ : Duration{};
}

}  // namespace kestrel::cast
