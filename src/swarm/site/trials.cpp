#include "swarm/site/trials.hpp"

#include <algorithm>

namespace kestrel::site {
namespace {

constexpr double kGainMin = 1.4;          // in rate, that is worth a second copy across the link
constexpr double kInsideShareMin = 0.25;  // a site that gives less is not about to feed this peer
constexpr Duration kPauseFirst = 10s;
constexpr int kPatiencesAfterRelapse = 4;

}  // namespace

bool Trials::review(Time now, const Reading& reading) {
  if (now < due_) return false;
  if (trying_) {
    judge(now, reading);
    return false;
  }
  if (!reading.behind || reading.most < kGainMin * reading.through) return false;
  if (!helped_ || now - due_ >= reading.patience) return true;
  // It caught up by a trial and soon fell behind again. Its rate has not settled, so the old one stays the yardstick.
  keeps_on_for_ = std::max(kPatiencesAfterRelapse * reading.patience, 2 * keeps_on_for_);
  keeps_on_until_ = now + keeps_on_for_;
  trying_ = true;
  due_ = now + reading.patience;
  return false;
}

void Trials::start(Time now, const Reading& reading) {
  // A former gateway is about to lose what still comes from outside, so that is no yardstick.
  through_before_ = reading.gateway ? reading.through : reading.inside;
  keeps_on_for_ = 0s;
  keeps_on_until_ = now;
  trying_ = true;
  due_ = now + reading.patience;
}

// A member that has caught up stops, sooner or later. The site may be able to feed it by then, and if so its copies
// only slow the gateway.
void Trials::judge(Time now, const Reading& reading) {
  helped_ = reading.through > kGainMin * through_before_;
  if (helped_ && reading.inside < kInsideShareMin * reading.through)
    keeps_on_until_ = std::max(keeps_on_until_, now + reading.patience);
  trying_ = helped_ && (reading.behind || (now < keeps_on_until_ && !reading.gateway));
  if (reading.behind) pause_ = helped_ || reading.gateway ? 0s : std::max(kPauseFirst, 2 * pause_);
  due_ = now + (trying_ ? reading.patience : reading.behind ? pause_ : 0s);
}

}  // namespace kestrel::site
