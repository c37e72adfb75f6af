#include "cast/sensor.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kSampleTime = 35ms, kBasePeriod = 15s, kFlowLasts = 250ms;
constexpr std::uint32_t kSamplePackets = 8;
constexpr std::size_t kSamples = 4;
constexpr Counter kOvertakingMax = 4096;

}  // namespace

void Sensor::add(Time now, Counter counter, const DataHeader& header, double bytes) {
  const auto transit = static_cast<rate::Stamp>(rate::stamp_of(now) - header.stamp);
  if (heard_ == 0) first_ = end_ = counter, least_ = {transit, transit}, sampled_at_ = now;
  if (counter < first_ || end_ - std::min(end_, counter) > kOvertakingMax) return;  // a replay
  if (now - period_began_ >= kBasePeriod) least_ = {transit, least_[0]}, period_began_ = now;
  if (rate::ahead(transit, least_[0]) < 0) least_[0] = transit;

  if (now - heard_at_ > kFlowLasts) {
    samples_.clear();
    meter_.take(now, rate::Meter::Reader::sender);
    sampled_at_ = now;
    heard_when_sampled_ = heard_;
  }
  if (now - sampled_at_ >= kSampleTime && heard_ - heard_when_sampled_ >= kSamplePackets) {
    if (const rate::Sample sample = meter_.take(now, rate::Meter::Reader::sender); sample.anchor)
      samples_.push_back(sample);
    if (samples_.size() > kSamples) samples_.pop_front();
    sampled_at_ = now;
    heard_when_sampled_ = heard_;
  }
  meter_.add(now, {static_cast<std::uint16_t>(counter - first_), header.stamp, header.half}, bytes);
  ++heard_;
  heard_at_ = now;
  end_ = std::max(end_, counter + 1);
}

void Sensor::on_end(Counter end) {
  // An end far beyond the caster's own was forged.
  if (has_heard() && end >= first_ && (end > end_ || end_ - end > kOvertakingMax)) end_ = end;
}

Timing Sensor::timing(Time now) {
  return {end_ - first_, heard_, meter_.take(now, rate::Meter::Reader::receiver).link};
}

std::optional<Stretch> Sensor::stretch(Time now) const {
  if (samples_.size() < 2 || now - heard_at_ > kFlowLasts / 2) return std::nullopt;
  const rate::Anchor &older = *samples_.front().anchor, &newer = *samples_.back().anchor;
  return Stretch{.first = static_cast<std::uint16_t>(older.sequence + first_),
                 .packets = static_cast<std::uint16_t>(std::max(0, rate::ahead(newer.sequence, older.sequence))),
                 .sending = rate::seconds_between(older.sent, newer.sent),
                 .arriving = rate::seconds_between(older.arrived, newer.arrived),
                 .queue = rate::seconds_between(base(), newer.transit()),
                 .counts = samples_.back().totals.since(samples_.front().totals)};
}

}  // namespace kestrel::cast
