#include "net/rate/ramp.hpp"

#include "net/rate/tuning.hpp"

namespace kestrel::rate {

void Ramp::update(const Reading& reading, bool binding, bool empty) {
  const double memory = reading.round_trip + 0.2;
  arrivals_ = arrivals_ * std::exp(-reading.elapsed / memory) + reading.fresh.all.received;
  arrivals_peak_ = std::max(arrivals_peak_, arrivals_);
  arrivals_total_ += reading.fresh.all.received;
  double link = reading.link == 0                                                  ? opening_
                : reading.jittery || (end_ == End::uplink && reading.through == 0) ? reading.link_median
                                                                                   : reading.link;
  constexpr double kLongRoundTrip = 0.2;  // with a shorter one, growing costs less than the risk of a flood
  const bool bold = end_ == End::uplink && reading.round_trip > kLongRoundTrip;
  if (bold && reading.jittery && reading.link > 0) link *= kJitterHides;
  if (!empty) {
    idle_rounds_ = 0;
  } else if (binding && reading.through > 0.93 * capacity_ && capacity_ >= link) {
    idle_rounds_ += reading.elapsed / reading.round;
    carried_ = std::max(carried_, reading.through);
  }
  const double gain = reading.spaced() ? std::min(kLeapGainPerRoundTrip * reading.round_trip, kLeapGainMax) : 0;
  const double leap = std::min(gain * arrivals_peak_, kLeapPackets / memory);
  // An uplink hears of its arrivals later.
  const double proven =
      (end_ == End::uplink ? 2 : 1) * std::max(leap, kStartFactor * arrivals_peak_ / memory) * kPacketBytes;
  capacity_ = std::min(std::max(proven, opening_), std::max({link, reading.through, carried_}));
}

double Ramp::rate() const {
  const double growth = kStartGrowth * idle_rounds_ + (end_ == End::uplink ? kUplinkGrowth : 0);
  return capacity_ * (1.05 + std::min(growth * idle_rounds_, 1.5));
}

bool Ramp::under_way() const { return arrivals_total_ >= kOpeningPackets; }

}  // namespace kestrel::rate
