#include "net/rate/path.hpp"

#include <cmath>
#include <vector>

#include "net/rate/tuning.hpp"

namespace kestrel::rate {
namespace {

// Two clocks part by up to this share of the time that passes. Cheap crystals stay within a fifth of it.
constexpr double kDriftMax = 500e-6;
// So what a stamp showed of the neighbour's clock is forgotten after this long.
constexpr Duration kClockLife = 10s;
// Stamps wrap, so a pause of seconds can leave a base that is seconds out. No error of a round trip's is this large.
constexpr double kSlipMin = 1;
constexpr Duration kWrapsAfter = 8s, kBacklogLasts = 500ms;
constexpr Duration kYouth = 10s, kWitnessLife = 2s;
// A local round trip is under the first, and has not grown by the second: it is then no longer the same path.
constexpr Duration kLocalRtt = 50ms, kLocalGrowth = 25ms;
constexpr Duration kLocalProofsApart = 100ms;  // so that they are not of one backlog

// Rounding and drift can put an echo just ahead of the clock. One that is far ahead is really over 8 s old.
bool has_wrapped(Stamp echo, Time now) { return static_cast<std::int16_t>(echo - stamp_of(now)) * kStampUnit > 50ms; }

}  // namespace

void Direction::move_to(Time now, Stamp transit) {
  const double rise = seconds_between(std::exchange(transit_, transit), transit);
  const bool known = now - std::exchange(heard_at_, now) < kClockLife;
  const double fall = std::min(0.0, over_any_ + rise);  // of the least
  hidden_ = std::max(0.0, hidden_ + fall), borrowed_ = std::max(0.0, borrowed_ + fall);
  over_any_ = known ? std::max(0.0, over_any_ + rise) : 0;
  over_data_ = known ? over_data_ + rise : -kUnlimited;
}

void Direction::on_report(Time now, Stamp transit, double queue_max) {
  const double drift_max = kDriftMax * to_seconds(now - heard_at_);
  move_to(now, transit);
  const double unexplained = over_any_ - queue_max;
  raise_base(unexplained > kSlipMin ? unexplained : std::clamp(unexplained, 0.0, drift_max));
}

double Direction::on_data(Time now, Stamp transit, double link, bool small) {
  move_to(now, transit);
  if (!small) over_data_ = std::max(0.0, over_data_);
  // Data may never have met an empty queue, where earlier reports did. But a full packet takes longer than a report to
  // cross the link at each end.
  const double seen = std::max({0.0, over_data_, over_any_ - (small ? 1 : 2) * kPacketBytes / link});
  return seen + hidden_ + (now < borrowed_until_ ? borrowed_ : 0);
}

void Path::on_stamp(Time now, Stamp stamp) {
  if (now - std::exchange(heard_at_, now) > kWrapsAfter && first_timed_at_ != kNever) resumed_at_ = now;
  transit_ = static_cast<Stamp>(stamp_of(now) - stamp);
}

void Path::on_report(Time now, Stamp stamp, std::optional<Stamp> echo) {
  on_stamp(now, stamp);
  const Duration sample = age_of(echo.value_or(0), now) + kStampUnit;
  // What has waited through a pause at either end can pass for a very short round trip.
  const bool doubtful = sample < rtt_min_ && now - resumed_at_ < kBacklogLasts + rtt_min_;
  if (!echo || has_wrapped(*echo, now) || doubtful) return inbound.on_report(now, transit_, kUnlimited);
  was_local_ = sample < local_rtt_limit();
  if (was_local_ && now - local_at_ >= kLocalProofsApart) earlier_local_at_ = std::exchange(local_at_, now);
  rtt_min_ = std::min(rtt_min_, rtt_latest_ = sample);
  rtt_best_ = std::min(rtt_best_, sample);
  first_timed_at_ = std::min(first_timed_at_, timed_at_ = now);
  // A pause makes a few samples huge, so the average is quick to fall and slow to rise.
  rtt_ += sample < rtt_ ? (sample - rtt_) / 2 : (std::min(sample, 2 * rtt_ + 50ms) - rtt_) / 8;

  // One direction cannot have more queue than the round trip has.
  const double queue_max = to_seconds(sample - rtt_min_ + 2 * kStampUnit);
  inbound.on_report(now, transit_, queue_max);
  outbound.on_report(now, static_cast<Stamp>(stamp - *echo), queue_max);
  // The round trip's least is older than theirs, and may have met less queue. Which way that was cannot be told.
  const double hidden =
      std::max(0.0, to_seconds(sample - rtt_min_ - 4 * kStampUnit) - inbound.over_any_ - outbound.over_any_) / 2;
  // More than peers keep is more likely a path that has changed since.
  const bool longer = hidden > kTargetMax;
  for (Direction* way : {&inbound, &outbound}) {
    const double delay = way->over_any_ + (longer ? 2 * hidden : 0);
    way->hidden_ = longer ? 0 : hidden;
    way->lasting_ = std::min(delay, std::exchange(way->reported_, delay));
  }
  rtt_ = std::max(rtt_, std::min(lag(inbound), lag(outbound)));
}

// A round already allows for the queues that peers keep, of which each way has two.
Duration Path::lag(const Direction& back) const {
  return rtt_min_ + from_seconds(std::max(0.0, back.lasting_ - 2 * kTargetMax));
}

Duration Path::local_rtt_limit() const { return std::min(kLocalRtt, rtt_best_ + kLocalGrowth); }

bool Path::young(Time now) const { return timed_at_ == now && now - first_timed_at_ < kYouth; }

void Path::compare(Time now, std::span<const Path* const> others) {
  std::vector<const Path*> nearest;
  std::ranges::copy_if(others, std::back_inserter(nearest),
                       [&](const Path* other) { return other != this && now - other->timed_at_ < kWitnessLife; });
  if (nearest.size() < 2) return;
  // Two must agree, since one may have a queue at its own end.
  std::ranges::partial_sort(nearest, nearest.begin() + 2, {}, &Path::rtt_min_);
  const auto queue_of = [](const Path* path) { return path->rtt_latest_ - path->rtt_min_; };
  const Duration unseen = std::min(queue_of(nearest[0]), queue_of(nearest[1])) - queue_of(this);
  const double hidden = std::max(0.0, to_seconds(std::min(unseen, rtt_min_ - nearest[0]->rtt_min_)));
  // It lies the way that theirs does.
  const auto seen = [&](Direction Path::*way) {
    // One that has just been lengthened may lie below its own base.
    return std::max(0.0, std::min((nearest[0]->*way).over_any_, (nearest[1]->*way).over_any_)) + to_seconds(kStampUnit);
  };
  const double inbound_share = seen(&Path::inbound) / (seen(&Path::inbound) + seen(&Path::outbound));
  inbound.borrowed_ = hidden * inbound_share, outbound.borrowed_ = hidden - inbound.borrowed_;
  inbound.borrowed_until_ = outbound.borrowed_until_ = now + kYouth / 2;
}

void Path::lengthen(Direction& direction, double seconds) {
  direction.raise_base(seconds);
  direction.reported_ = direction.lasting_ = 0;
  rtt_min_ += from_seconds(seconds + std::exchange(direction.hidden_, 0));  // the next report corrects any excess
  rtt_ = std::max(rtt_, lag(&direction == &inbound ? outbound : inbound));
}

std::optional<Stamp> Path::echo(Time now) const {
  if (now - heard_at_ >= kClockLife) return std::nullopt;
  return static_cast<Stamp>(stamp_of(now) - transit_);
}

}  // namespace kestrel::rate
