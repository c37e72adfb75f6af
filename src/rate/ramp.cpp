#include "rate/ramp.hpp"

#include "rate/tuning.hpp"

namespace kestrel::rate {

void Ramp::update(const Reading& reading, bool binding, bool empty) {
  arrivals_ = arrivals_ * std::exp(-reading.elapsed / (reading.round_trip + 0.2)) + reading.fresh.all.received;
  arrivals_peak_ = std::max(arrivals_peak_, arrivals_);
  arrivals_total_ += reading.fresh.all.received;
  const double link = reading.link == 0                                                  ? opening_
                      : reading.jittery || (end_ == End::uplink && reading.through == 0) ? reading.link_median
                                                                                         : reading.link;
  if (!empty) {
    idle_rounds_ = 0;
  } else if (binding && reading.through > 0.93 * capacity_ && capacity_ >= link) {
    idle_rounds_ += reading.elapsed / reading.round;
    carried_ = std::max(carried_, reading.through);
  }
  const double gain =
      std::clamp(reading.spaced() ? kStartGainPerRoundTrip * reading.round_trip : 0, kStartGainMin, kStartGainMax);
  // An uplink hears of its arrivals later.
  const double proven = (end_ == End::uplink ? 2 : 1) * gain * arrivals_peak_ * kPacketBytes;
  capacity_ = std::min(std::max(proven, opening_), std::max({link, reading.through, carried_}));
}

double Ramp::rate() const { return capacity_ * (1.05 + std::min(kStartGrowth * idle_rounds_ * idle_rounds_, 1.5)); }

bool Ramp::under_way() const { return arrivals_total_ >= kOpeningPackets; }

}  // namespace kestrel::rate
