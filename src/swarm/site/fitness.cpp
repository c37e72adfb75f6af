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
constexpr int kSettling = 2, kWorthChange = 3, kFedMemory = 5, kMemory = 40;

}  // namespace

void Fitness::review(Time now, const Reading& reading, double elapsed) {
  const double patience = to_seconds(reading.patience);
  if (std::exchange(gateway_, reading.gateway) != gateway_) {
    since_ = now;
    // A cap that it comes near loses it the election before it can be seen to lag.
    const bool gave_way = lags_ || recalled_ || kJobCost * reading.cap_used > kFullLoad;
    delivered_ = gave_way && !gateway_ ? rate_ : 0;
    changes_ += delivered_ > 0 ? 1 : 0;
    recalled_ = std::exchange(missed_, false);
    held_ = 0;
    lags_ = false;
  }
  const double tenure = to_seconds(now - since_) / patience;
  const bool remembers = tenure < kMemory * std::max(1, changes_ * changes_);
  rate::smooth(rate_, reading.rate, elapsed, patience / 3);
  rate::smooth(load_, reading.load, elapsed, patience / 3);  // sooner than held_, in case all are short
  const bool worth_change = reading.bytes_left > kWorthChange * patience * rate_;
  if (reading.load > kFullLoad || reading.behind || !worth_change) full_at_ = now;
  if (gateway_) {
    // A successor that does about as well as the last one shows that the members are equals. One that was
    // missed has seen what the others can do.
    const bool knows_others = (recalled_ || 2 * fed_ > rate_) && remembers;
    const double speeding_up = 1 - std::exp(-kSettling * tenure);
    const double possible = tenure > 0 ? speeding_up * (knows_others ? std::min(fed_, reading.link) : reading.link) : 0;
    rate::smooth(held_, reading.load > kFullLoad && reading.rate < kFarLess * possible ? 1 : 0, elapsed, patience);
    lags_ = held_ > (lags_ ? 0.25 : 0.5) && worth_change;
    return;
  }
  rate::smooth(fed_, reading.fed, elapsed, reading.fed > fed_ ? patience : kFedMemory * patience);
  // What it gets says little of the site's rate until it has had room for a while.
  rate::smooth(held_, now - full_at_ > reading.patience && reading.rate < kFarLess * delivered_ ? 1 : 0, elapsed,
               patience);
  missed_ = tenure > kSettling && held_ > 0.5;
  lags_ = (kJobCost * load_ > kFullLoad || (delivered_ > 0 && remembers)) && !missed_;
}

}  // namespace kestrel::site
