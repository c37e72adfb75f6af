#include "serve/admission.hpp"

namespace kestrel::serve {
namespace {

constexpr std::uint32_t kChildrenMin = 4, kChildrenMax = 24;
// Spreading an uplink thinner than this only makes every segment late.
constexpr double kChildRateMin = 450e3;
constexpr Duration kTenure = 15s;  // after which a child makes way, if others are being refused
constexpr Duration kUpdateEvery = 10ms;

}  // namespace

void Admission::Load::add(const Child& child) {
  flows.add(child.feedback, child.path().rtt_min());
  if (!child.admitted()) return;
  ++children;
  granted += child.feedback.grant;
}

bool Admission::update_due(Time now) const { return now - updated_at_ >= kUpdateEvery; }

void Admission::update(Time now, const site::Sides<Load>& loads) {
  const bool due = update_due(now);
  if (due) updated_at_ = now;
  for (const bool near : {false, true}) {
    Side& side = sides_[near];
    const Load& load = side.load = loads[near];
    if (due) side.outlet.update(now, load.flows);
    const double rate = usable_rate(near);
    const bool oversold = load.granted > rate && (side.outlet.saturated() || load.granted > 2 * rate);
    side.full = oversold && load.children >= std::clamp<double>(rate / kChildRateMin, kChildrenMin, kChildrenMax);
  }
}

double Admission::usable_rate(bool near) const {
  return std::min(sides_[near].outlet.rate(), caps_.apply(near) ? caps_.up : rate::kUnlimited);
}

bool Admission::admit(Time now, Child& child) {
  Time& admitted_at = child.admitted_at;
  Side& side = sides_[child.near];
  if (child.admitted()) {
    return !(side.full && now - admitted_at > kTenure && side.refused_at > admitted_at + kTenure / 2);
  }
  (side.full ? side.refused_at : admitted_at) = now;
  return !side.full;
}

double Admission::child_rate(bool near) const {
  const Side& side = sides_[near];
  const double rate = usable_rate(near);
  return std::max(rate / (side.load.children + 1), rate - side.load.granted);
}

}  // namespace kestrel::serve
