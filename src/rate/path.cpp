#include "rate/path.hpp"

namespace kestrel::rate {
namespace {

// Two clocks part by up to this share of the time that passes. Cheap crystals stay within a fifth of it.
constexpr double kDriftMax = 500e-6;
// A local round trip is under the first, and has not grown by the second: it is then no longer the same path.
constexpr Duration kLocalRtt = 50ms, kLocalGrowth = 25ms;
constexpr Duration kLocalProofsApart = 100ms;  // so that they are not of one backlog

// Rounding and drift can put an echo just ahead of the clock. One that is far ahead is really over 8 s old.
bool has_wrapped(Stamp echo, Time now) { return static_cast<std::int16_t>(echo - stamp_of(now)) * kStampUnit > 50ms; }

}  // namespace

int Path::note_transit(Time now, Stamp stamp) {
  transit_ = static_cast<Stamp>(stamp_of(now) - stamp);
  if (!knows_clock(now)) transit_base_ = transit_, data_excess_min_ = INT16_MAX;
  heard_at_ = now;
  const int excess = static_cast<std::int16_t>(transit_ - transit_base_);
  if (excess >= 0) return excess;
  transit_base_ = transit_;
  data_excess_min_ = std::min(data_excess_min_ - excess, int{INT16_MAX});
  return 0;
}

void Path::on_report(Time now, Stamp stamp, std::optional<Stamp> echo) {
  const Duration silence = std::min(now - heard_at_, kClockLife);
  const int excess = note_transit(now, stamp);
  report_excess_ = excess;
  if (!echo || has_wrapped(*echo, now)) return;
  const Duration sample = age_of(*echo, now) + kStampUnit;
  was_local_ = sample < local_rtt_limit();
  if (was_local_ && now - local_at_ >= kLocalProofsApart) earlier_local_at_ = std::exchange(local_at_, now);
  rtt_min_ = std::min(rtt_min_, sample);
  // A pause makes a few samples huge, so the average is quick to fall and slow to rise.
  rtt_ += sample < rtt_ ? (sample - rtt_) / 2 : (std::min(sample, 2 * rtt_ + 50ms) - rtt_) / 8;

  // One direction cannot have more queue than the round trip has. Any more is the two clocks drifting apart.
  const auto drift = excess - (sample - rtt_min_) / kStampUnit - 2;
  const auto possible = 1 + from_seconds(kDriftMax * to_seconds(silence)) / kStampUnit;
  if (drift > 0) transit_base_ = static_cast<Stamp>(transit_base_ + std::min(drift, possible));
}

double Path::on_data(Time now, Stamp stamp, double rate) {
  const double unit = to_seconds(kStampUnit);
  const int excess = note_transit(now, stamp);
  if (samples_ > 0)
    jitter_ += (std::min(std::abs(excess - data_excess_) * unit, 4 * jitter_ + 0.01) - jitter_) / samples_;
  samples_ = std::min(samples_ + 1, 32);
  data_excess_ = excess;
  data_excess_min_ = std::min(data_excess_min_, excess);
  // The base may come from a small message. A full packet takes longer to cross each link even with no queue.

  const double crossing = std::min(data_excess_min_ * unit, kPacketBytes / std::max(rate, 1.0));
  return excess * unit - crossing;
}

Duration Path::local_rtt_limit() const { return std::min(kLocalRtt, rtt_min_ + kLocalGrowth); }

void Path::accept_as_base(double seconds) {
  const Duration shift = from_seconds(seconds);
  transit_base_ = static_cast<Stamp>(transit_base_ + shift / kStampUnit);
  data_excess_min_ = 0;
  rtt_min_ = std::min(rtt_, rtt_min_ + shift);
}

std::optional<Stamp> Path::echo(Time now) const {
  if (!knows_clock(now)) return std::nullopt;
  return static_cast<Stamp>(stamp_of(now) - transit_);
}

}  // namespace kestrel::rate
