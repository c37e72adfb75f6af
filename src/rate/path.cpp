#include "rate/path.hpp"

namespace kestrel::rate {
namespace {

// Two clocks part by up to this share of the time that passes. Cheap crystals stay within a fifth of it.
constexpr double kDriftMax = 500e-6;
// So what a stamp showed of the neighbour's clock is forgotten after this long.
constexpr Duration kClockLife = 10s;

}  // namespace

void Direction::move_to(Time now, Stamp transit) {
  const double rise = seconds_between(std::exchange(transit_, transit), transit);
  const bool known = now - std::exchange(heard_at_, now) < kClockLife;
  over_any_ = known ? std::max(0.0, over_any_ + rise) : 0;
  over_data_ = known ? over_data_ + rise : -kUnlimited;
}

void Direction::on_report(Time now, Stamp transit, double queue_max) {
  const double drift_max = kDriftMax * to_seconds(now - heard_at_);
  move_to(now, transit);
  raise_base(std::clamp(over_any_ - queue_max, 0.0, drift_max));
}

double Direction::on_data(Time now, Stamp transit, double link) {
  move_to(now, transit);
  over_data_ = std::max(0.0, over_data_);
  // Data may never have met an empty queue, where earlier reports did. But a full packet takes longer than a report to
  // cross the link at each end.
  return std::max(over_data_, over_any_ - 2 * kPacketBytes / link);
}

void Path::on_report(Time now, Stamp stamp, std::optional<Stamp> echo) {
  on_stamp(now, stamp);
  if (!echo) return inbound.on_report(now, transit_, kUnlimited);
  const Duration sample = age_of(*echo, now) + kStampUnit;
  rtt_min_ = std::min(rtt_min_, sample);
  // A pause makes a few samples huge, so the average is quick to fall and slow to rise.
  rtt_ += sample < rtt_ ? (sample - rtt_) / 2 : (std::min(sample, 2 * rtt_ + 50ms) - rtt_) / 8;

  // One direction cannot have more queue than the round trip has.
  const double queue_max = to_seconds(sample - rtt_min_ + 2 * kStampUnit);
  inbound.on_report(now, transit_, queue_max);
  outbound.on_report(now, static_cast<Stamp>(stamp - *echo), queue_max);
}

void Path::lengthen(Direction& direction, double seconds) {
  direction.raise_base(seconds);
  rtt_min_ = std::min(rtt_, rtt_min_ + from_seconds(seconds));
}

std::optional<Stamp> Path::echo(Time now) const {
  if (now - heard_at_ >= kClockLife) return std::nullopt;
  return static_cast<Stamp>(stamp_of(now) - transit_);
}

}  // namespace kestrel::rate
