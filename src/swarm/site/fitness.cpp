#include "swarm/site/fitness.hpp"

#include <cmath>
#include <utility>

#include "net/rate/filters.hpp"

namespace kestrel::site {
namespace {

constexpr double kFullLoad = 0.8;
constexpr double kJobCost = 4;    // of a gateway's load, over that of a member at the same rate
constexpr double kFarLess = 0.8;  // of a rate
// In patiences. A change of gateway costs up to half of one.
constexpr int kSettling = 2, kWorthChange = 3, kProbation = 5, kMemory = 40;

}  // namespace

void Fitness::review(Time now, const Reading& reading, double elapsed) {
  const double patience = to_seconds(reading.patience);
  if (std::exchange(gateway_, reading.gateway) != gateway_) {
    since_ = now;
    delivered_ = lags_ && !gateway_ ? rate_ : 0;
    changes_ += delivered_ > 0 ? 1 : 0;
    if (gateway_) held_ = 0, lags_ = missed_ = false;
  }
  const double tenure = to_seconds(now - since_) / patience;
  const bool remembers = tenure < kMemory * std::max(1, changes_ * changes_);
  rate::smooth(rate_, reading.rate, elapsed, patience / 3);
  rate::smooth(load_, reading.load, elapsed, patience / 3);  // sooner than held_, in case all are short
  if (reading.load > kFullLoad) full_at_ = now;
  if (gateway_) {
    // A successor that does about as well as the last one shows that the members are equals.
    const bool has_equals = 2 * fed_ > rate_ && remembers;
    const double speeding_up = 1 - std::exp(-kSettling * tenure);
    const double possible = speeding_up * (has_equals ? std::min(fed_, reading.link) : reading.link);
    rate::smooth(held_, reading.load > kFullLoad && reading.rate < kFarLess * possible ? 1 : 0, elapsed, patience);
    lags_ = held_ > (lags_ ? 0.25 : 0.5) && reading.bytes_left > kWorthChange * patience * rate_;
    return;
  }
  rate::smooth(fed_, reading.fed, elapsed, reading.fed > fed_ ? patience : kProbation * patience);
  // What it gets says little of the site's rate until it has had room for a while.
  missed_ = tenure > kSettling && tenure < kProbation && reading.follows && now - full_at_ > reading.patience &&
            rate_ < kFarLess * delivered_;
  lags_ = (kJobCost * load_ > kFullLoad || (delivered_ > 0 && remembers)) && !missed_;
}

}  // namespace kestrel::site
