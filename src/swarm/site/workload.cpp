#include "swarm/site/workload.hpp"

#include "net/rate/filters.hpp"
#include "net/rate/tuning.hpp"

namespace kestrel::site {
namespace {

using wire::Help;

// Of what the uplink carries. Members serve outsiders only once the shared uplink has proved wide: on a thin one, each
// would keep a queue of its own.
constexpr double kBusyShare = 0.55, kServingShare = 0.4, kKeptShare = 0.3, kHopelessShare = 4;
constexpr double kWaitingShare = 0.15;  // of the time, in which a cast has more to send than it can
constexpr double kTimedMin = 0.6;       // of the memory
constexpr double kMemorySeconds = 0.4, kUplinkMemorySeconds = 30;

}  // namespace

void Workload::review(const Reading& reading, double elapsed) {
  // Other traffic spreads batches out, so the best of late counts. But a host that is busy for a moment bunches them,
  // so that is the best of their mean times.
  if (reading.uplink > 0) {
    rate::smooth(seconds_per_byte_, 1 / reading.uplink, elapsed, kMemorySeconds);
    rate::smooth(timed_, 1, elapsed, kMemorySeconds);
  }
  uplink_ = std::max(timed_ > kTimedMin ? timed_ / seconds_per_byte_ : 0,
                     uplink_ * std::exp(-elapsed / kUplinkMemorySeconds));
  for (const bool near : {false, true}) {
    const double bytes = reading.served[near] - std::exchange(served_[near], reading.served[near]);
    rate::smooth(serving_[near], bytes / elapsed, elapsed, kMemorySeconds);
    const std::uint64_t packets = reading.useful[near] - std::exchange(useful_[near], reading.useful[near]);
    rate::smooth(intake_[near], static_cast<double>(packets) * rate::kPacketBytes / elapsed, elapsed, kMemorySeconds);
  }
  rate::smooth(cast_waits_, reading.cast_waits ? 1 : 0, elapsed, kMemorySeconds);
  help_ = reading.cast == InCast::none ? help_for_unicast(reading) : help_for_cast(reading);
}

Help Workload::help_for_unicast(const Reading& reading) const {
  // A rival that has not heard of the help may lead the list for a moment.
  const Help given = help_ == Help::relieving ? reading.given : std::max(reading.given, help_);
  const double carries = uplink_ * (1 - reading.loss);
  // On a channel that the members share, fetching that much leaves no room to send that much, and deputies gain
  // nothing.
  const bool full = uplink_ > 0 && std::min(intake_.far, serving_.near) + serving_.far > kBusyShare * carries;
  // With help, this peer's own part says nothing. What counts then is how fast the site is fed.
  const bool busy = given == Help::none ? full : intake_.far + intake_.near > kKeptShare * carries;
  const bool serves_much = given == Help::serving || serving_.far > kServingShare * carries;
  // Members then need copies of their own, and what a deputy had claimed would only be slow to leave it.
  const bool hopeless = intake_.far > kHopelessShare * carries;
  return !busy || hopeless ? Help::none : serves_much ? Help::serving : Help::fetching;
}

// A cast yields to unicast, so all that the caster serves is taken from the whole site.
Help Workload::help_for_cast(const Reading& reading) const {
  const bool pressed = cast_waits_ > kWaitingShare && serving_.far > kKeptShare * intake_.far;
  return reading.cast == InCast::casts && (pressed || help_ == Help::relieving) ? Help::relieving : Help::none;
}

}  // namespace kestrel::site
