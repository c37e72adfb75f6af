#include "swarm/cast/sensor.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kSampleTime = 35ms, kFlowLasts = 250ms;
constexpr Duration kBasePeriod = 15s;  // older transits are forgotten, since clocks drift
constexpr std::uint32_t kSamplePackets = 8;
constexpr std::size_t kSamples = 4;
constexpr double kDirectWaitMax = 0.03;  // so that the few which meet a beacon's burst do not make the mean
constexpr int kBeaconsToSettle = 7;
constexpr Counter kOvertakingMax = 4096;

}  // namespace

void LeastTransit::add(Time now, rate::Stamp transit, Duration period) {
  if (now - began_at_ >= period) {
    least_ = {transit, now - began_at_ < 2 * period ? least_[0] : transit};
    began_at_ = now;
  }
  if (rate::ahead(transit, least_[0]) < 0) least_[0] = transit;
}

void Sensor::add(Time now, Counter counter, const DataHeader& header, double bytes) {
  const auto transit = static_cast<rate::Stamp>(rate::stamp_of(now) - header.stamp);
  if (is_direct(counter)) {
    if (heard_ > 0) direct_base_.add(now, base_.get(), kBasePeriod);  // which may be from before a queue stood
    direct_base_.add(now, transit, kBasePeriod);
    direct_waits_ += std::min(rate::seconds_between(direct_base_.get(), transit), kDirectWaitMax);
    ++direct_heard_;
    return;
  }
  if (heard_ == 0) first_ = end_ = newest_ = counter, began_at_ = sampled_at_ = heard_at_ = now;
  if (counter < first_ || end_ - std::min(end_, counter) > kOvertakingMax) return;  // a replay
  base_.add(now, transit, kBasePeriod);
  const Duration longer = rate::ahead(transit, direct_base_.get()) * rate::kStampUnit;
  beacons_.add(now, counter, header.stamp, direct_heard_ > 0 ? std::optional(longer) : std::nullopt);

  const bool resumes = now - heard_at_ > kFlowLasts && now - heard_at_ > 2 * beacons_.period();
  if (resumes || (now - sampled_at_ >= kSampleTime && heard_ - heard_when_sampled_ >= kSamplePackets)) take_sample(now);
  if (resumes) samples_.clear();
  meter_.add(now, {static_cast<std::uint16_t>(counter - first_), header.stamp, header.half}, bytes);
  // Until the caster knows of the beacons, it overflows their buffer.
  if (now < began_at_ + kBeaconsToSettle * beacons_.period()) losses_ = {};
  if (heard_ > 0) losses_.add(counter - std::min(counter, newest_));
  ++heard_;
  heard_at_ = now;
  newest_ = std::max(newest_, counter);
  end_ = std::max(end_, counter + 1);
}

void Sensor::take_sample(Time now) {
  const rate::Sample sample = meter_.take(now, rate::Meter::Reader::sender);
  if (sample.anchor) samples_.push_back(sample);
  if (samples_.size() > kSamples) samples_.pop_front();
  sampled_at_ = now;
  heard_when_sampled_ = heard_;
}

void Sensor::on_end(Counter end) {
  if (heard_ == 0) first_ = end_ = end;
  // An end far beyond the caster's own was forged.
  if (end < first_ || (end <= end_ && end_ - end <= kOvertakingMax)) return;
  end_ = end;
  newest_ = std::min(newest_, end);
}

Direct Sensor::take_direct() {
  if (direct_heard_ - direct_told_ < kSamplePackets) return {direct_heard_};
  return {direct_heard_,
          std::exchange(direct_waits_, 0) / (direct_heard_ - std::exchange(direct_told_, direct_heard_))};
}

std::optional<Stretch> Sensor::stretch(Time now) const {
  const Duration beacon = beacons_.period();
  if (samples_.size() < 2 || now - heard_at_ > kFlowLasts / 2 + beacon) return std::nullopt;
  const rate::Anchor &older = *samples_.front().anchor, &newer = *samples_.back().anchor;
  return Stretch{.first = static_cast<std::uint16_t>(older.sequence + first_),
                 .packets = static_cast<std::uint16_t>(std::max(0, rate::ahead(newer.sequence, older.sequence))),
                 .sending = rate::seconds_between(older.sent, newer.sent),
                 .arriving = rate::seconds_between(older.arrived, newer.arrived),
                 .queue = rate::seconds_between(base_.get(), newer.transit()),
                 .beacon = to_seconds(beacon),
                 .since_beacon = beacon > 0s ? to_seconds(now - beacons_.beacon_at()) : 0,
                 .link = link(),
                 .counts = samples_.back().totals.since(samples_.front().totals)};
}

}  // namespace kestrel::cast
