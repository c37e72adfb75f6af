#include "swarm/site/workload.hpp"

#include "net/rate/filters.hpp"

namespace kestrel::site {
namespace {

// Of what the uplink carries. Deputies serve outsiders only once the shared uplink has proved wide: on a thin one, each
// would keep a queue of its own.
constexpr double kBusyShare = 0.55, kServingShare = 0.4, kKeptShare = 0.3, kHopelessShare = 4;
constexpr double kUplinkMemorySeconds = 30;

}  // namespace

void Workload::review(const Reading& reading, double elapsed) {
  using wire::Help;
  // Other traffic spreads batches out, so the best of late counts.
  uplink_ = std::max(reading.uplink, uplink_ * std::exp(-elapsed / kUplinkMemorySeconds));
  for (const bool near : {false, true}) {
    const double bytes = reading.served[near] - std::exchange(served_[near], reading.served[near]);
    rate::smooth(serving_[near], bytes / elapsed, elapsed, 1);
  }
  const double carries = uplink_ * (1 - reading.loss);
  // On a channel that the members share, fetching that much leaves no room to send that much, and deputies gain
  // nothing.
  const bool full = uplink_ > 0 && std::min(reading.intake.far, serving_.near) + serving_.far > kBusyShare * carries;
  // With help, this peer's own part says nothing. What counts then is how fast the site is fed.
  const bool busy =
      reading.given == Help::none ? full : reading.intake.far + reading.intake.near > kKeptShare * carries;
  const bool serves_much = reading.given == Help::serving || serving_.far > kServingShare * carries;
  // Members then need copies of their own, and what a deputy had claimed would only be slow to leave it.
  const bool hopeless = reading.intake.far > kHopelessShare * carries;
  help_ = !busy || hopeless ? Help::none : serves_much ? Help::serving : Help::fetching;
}

}  // namespace kestrel::site
