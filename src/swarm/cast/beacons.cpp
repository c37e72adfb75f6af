#include "swarm/cast/beacons.hpp"

namespace kestrel::cast {
namespace {

// Beacons come at least 100 time units of 1,024 us apart. A sender's own gaps and a stalled receiver are irregular.
constexpr Duration kSilenceMin = 8ms, kPeriodMin = 90ms, kPeriodMax = 1100ms, kTolerance = 6ms;
constexpr std::size_t kPeriodsKept = 24, kAlikeMin = 4;
constexpr double kTimedGapMax = 8;  // more packets than that may never have been on the air
constexpr double kPacketKept = 0.998, kOverflowMin = 32;
constexpr int kMissedMax = 5;
constexpr std::uint32_t kBurstMax = 144;  // Linux keeps 128 packets for a beacon

}  // namespace

// A packet that was sent soon after the one before it, and yet comes long after it, has waited for a beacon. But a
// caster that knows of them pauses for each burst, and then only unicast shows that its packets wait.
void BeaconFinder::add(Time now, std::uint32_t counter, rate::Stamp sent, std::optional<Duration> longer) {
  ++in_burst_;
  const Duration silence = now - std::exchange(heard_at_, now);
  const Duration held = silence - rate::ahead(sent, std::exchange(sent_, sent)) * rate::kStampUnit;
  const std::uint32_t last = std::exchange(last_, std::max(last_, counter));
  const double missing = counter > last ? counter - last : 0;
  if (silence < kSilenceMin && missing <= kTimedGapMax) {
    packets_ = kPacketKept * packets_ + missing;
    seconds_ = kPacketKept * seconds_ + to_seconds(silence);
  }
  // Packets that this member alone has lost were no silence on the channel.
  const Duration idle = silence - from_seconds(missing * seconds_ / std::max(packets_, 1.0));
  // Both are negative if the caster overflows the buffer at more than the channel's rate.
  const Duration waited = !longer ? std::chrono::abs(held) : 2 * *longer > silence ? silence : held;
  const Duration sign = std::min(std::chrono::abs(idle), waited);
  // At just that rate, the overflow shows only as a run of losses that comes regularly.
  const bool is_due = period() == 0s || std::chrono::abs(now - beacon_at_ - period_) < kTolerance;
  if (silence < kSilenceMin || (sign < kSilenceMin && !(is_due && missing >= kOverflowMin))) return;
  const Duration period = now - std::exchange(beacon_at_, now);
  // A stall at either end also makes a silence. If more came before it than a beacon lets go, that is a vote for none.
  const Duration vote = std::exchange(in_burst_, 0) > kBurstMax ? 0s : period;
  if (period > kPeriodMax) return;
  burst_ = std::min(period - silence, period_ * 3 / 4);
  // Two that were mostly silence are no chance.
  for (std::size_t weight = 2 * sign > period ? kAlikeMin / 2 : 1; weight > 0; --weight) periods_.push_back(vote);
  while (periods_.size() > kPeriodsKept) periods_.pop_front();
  const auto [common, alike] = commonest(periods_);
  period_ = alike >= kAlikeMin && (period_ > 0s ? 5 : 3) * alike >= periods_.size() ? common : 0s;
}

std::pair<Duration, std::size_t> commonest(const std::deque<Duration>& periods) {
  Duration sum{};
  Duration::rep most = 0;
  for (const Duration one : periods) {
    Duration its_sum{};
    Duration::rep alike = 0;
    for (const Duration other : periods) {
      if (std::chrono::abs(other - one) < kTolerance) its_sum += other, ++alike;
    }
    if (alike > most) most = alike, sum = its_sum;
  }
  return {sum / std::max<Duration::rep>(most, 1), most};
}

Duration BeaconFinder::period() const {
  return period_ >= kPeriodMin && heard_at_ - beacon_at_ < kMissedMax * period_ ? period_ : Duration{};
}

}  // namespace kestrel::cast
