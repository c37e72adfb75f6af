#include "serve/admission.hpp"

namespace kestrel::serve {
namespace {

constexpr std::uint32_t kChildrenMin = 4, kChildrenMax = 24;
// Spreading an uplink thinner than this only makes every segment late.
constexpr double kChildRateMin = 450e3;
constexpr Duration kTenure = 15s;     // after which a child makes way, if others are being refused
constexpr Duration kTenureMax = 25s;  // even in the middle of a segment
// Those that can fetch elsewhere still need a way in for what only this peer has.
constexpr std::uint32_t kIndependentMin = 1, kPlacesForEachIndependent = 4;
constexpr double kLastResortRate = 20e3;
constexpr Duration kUpdateEvery = 10ms;

}  // namespace

void Admission::Load::add(const Child& child) {
  if (!child.admitted()) return;
  ++children;
  first_admitted_at = std::min(first_admitted_at, child.admitted_at);
  links += child.feedback().sample.link;
  independent += child.dependent ? 0 : 1;
  granted += child.feedback().grant;
  first_copies += std::ranges::any_of(child.uploads, &Upload::first_copy) ? 1 : 0;
}

bool Admission::update_due(Time now) const { return now - updated_at_ >= kUpdateEvery; }

void Admission::update(Time now, const site::Sides<Load>& loads) {
  updated_at_ = now;
  for (const bool near : {false, true}) {
    Side& side = sides_[near];
    const Load& load = side.load = loads[near];
    const double rate = usable_rate(near);
    const bool oversold = load.granted > (is_limiting(near) ? 1 : 2) * rate;
    side.full = oversold && load.children >= std::clamp<double>(rate / kChildRateMin, kChildrenMin, kChildrenMax);
    side.full |= strained_ && load.children > 0;
    side.scarce = oversold && is_limiting(near) && 2 * load.first_copies > load.children;
  }
}

bool Admission::is_limiting(bool near) const {
  return sides_[near].outlet.saturated() || usable_rate(near) < sides_[near].outlet.rate();
}

double Admission::usable_rate(bool near) const {
  return std::min(sides_[near].outlet.rate(), caps_.apply(near) ? caps_.up : rate::kUnlimited);
}

bool Admission::has_had(Duration tenure, Time now, const Child& child) const {
  const Side& side = sides_[child.near];
  return child.admitted() && side.full && now - child.admitted_at > tenure &&
         side.refused_at > child.admitted_at + tenure / 2;
}

bool Admission::admit(Time now, Child& child) {
  const Load& load = sides_[child.near].load;
  if (strained_ && load.children > 1 && child.admitted_at != load.first_admitted_at) return false;
  const std::uint32_t independent = load.independent + (child.admitted() ? 0 : 1);
  if (queue_ && !child.near && !child.dependent && is_limiting(child.near) &&
      independent > std::max(kIndependentMin, load.children / kPlacesForEachIndependent))
    return false;
  if (child.admitted()) return !has_had(kTenure, now, child);
  Side& side = sides_[child.near];
  (side.full ? side.refused_at : child.admitted_at) = now;
  return !side.full;
}

bool Admission::overstays(Time now, const Child& child) const { return has_had(kTenureMax, now, child); }

double Admission::child_rate(bool near) const {
  const Side& side = sides_[near];
  const double rate = channel_full_ && !near ? std::min(usable_rate(near), kLastResortRate) : usable_rate(near);
  // A budget grows only as far as it is used, so it says little of what is left until the link or a cap binds.
  const double sharers =
      side.outlet.full() || rate < side.outlet.rate() ? side.load.children : std::min(side.load.children, 1U);
  return std::max(rate / (sharers + 1), rate - side.load.granted);
}

}  // namespace kestrel::serve
