#include "swarm/serve/admission.hpp"

namespace kestrel::serve {
namespace {

constexpr std::uint32_t kChildrenMin = 4, kChildrenMax = 24;
// Spreading an uplink thinner than this only makes every segment late.
constexpr double kChildRateMin = 450e3;
// But an uplink that is many times its children's links needs more. It takes so many for each link that it could fill,
// or the last to get a place would finish alone.
constexpr double kChildrenForEachLink = 3;
constexpr Duration kTenure = 15s;     // after which a child makes way, if others are being refused
constexpr Duration kTenureMax = 25s;  // even in the middle of a segment
// Those that can fetch elsewhere still need a way in for what only this peer has.
constexpr std::uint32_t kIndependentMin = 1, kPlacesForEachIndependent = 4;
// A peer that has processor time to spare takes twice the children in this time, which is how long it takes to notice.
constexpr double kDoublingSeconds = 0.5, kHalvingSeconds = 5;
constexpr double kAffordableMin = 128, kFilledShare = 0.75;
// A child gets in, and another makes way for it, if its claim is so many times as strong.
constexpr double kOutbid = 3;
// With less, a child would take its parent for dead. Beside a first copy, a second one has that part of its weight.
constexpr double kWeightMin = 0.1, kSecondCopyWeight = 0.2;
constexpr Duration kScarceLasts = 2s;       // since grants and the budget swing
constexpr double kCarrierSecondsMin = 0.4;  // of work, under which its place is given away
constexpr double kCarrierArrivals = 0.85;   // the least that must reach it, for each packet that reaches the best one

// Where uplinks are the limit, the fleet ends soonest if all end together. Parents differ severalfold, so the claim
// must rise steeply for a peer with poor ones to keep up.
double claim_of(const Child& child) {
  const double root = (child.need + 0.1) * (child.need + 0.1);
  return root * root;
}

// Or the lowest, if there are too few.
double nth_highest(std::vector<double>& values, std::size_t n) {
  const auto nth = values.begin() + static_cast<std::ptrdiff_t>(std::min(n, values.size() - 1));
  std::ranges::nth_element(values, nth, std::greater{});
  return *nth;
}

}  // namespace

void Admission::Load::add(const Child& child) {
  if (!child.admitted()) return;
  ++children;
  first_admitted_at = std::min(first_admitted_at, child.admitted_at);
  if (child.feedback().sample.link > 0) links.push_back(child.feedback().sample.link);
  if (child.uplink > 0) uplinks.push_back(child.uplink);
  independent += child.dependent ? 0 : 1;
  granted += child.path().streamed() ? 0 : child.feedback().grant;
  claims.push_back(claim_of(child));
  claim_max = std::max(claim_max, claim_of(child));
  if (!child.takes_first_copy()) return;
  carriers_backlogs.push_back(child.first_copy_backlog());
  // One that is short of processor time is not waiting for this uplink.
  carriers_granted += child.drained || child.weak ? 0 : child.feedback().grant;
  carriers_uplink_max = std::max(carriers_uplink_max, child.uplink);
  carriers_loss_min = std::min(carriers_loss_min, child.feedback().loss.share);
}

bool Admission::update_due(Time now) const { return now - updated_at_ >= rate::upkeep_gap(children()); }

void Admission::update(Time now, const site::Sides<Load>& loads) {
  const double elapsed = std::min(to_seconds(now - std::exchange(updated_at_, now)), kDoublingSeconds);
  // If it cannot fill the grants that it has, more children would only cost it more for each byte, and memory.
  const bool lags = weak_ && through() < kFilledShare * (loads.far.granted + loads.near.granted);
  const double all = loads.far.children + loads.near.children;
  affordable_ =
      std::max(kAffordableMin,
               std::min(affordable_ * std::exp2(elapsed / (lags ? -kHalvingSeconds : kDoublingSeconds)), 2 * all));
  for (const bool near : {false, true}) {
    Side& side = sides_[near];
    const Load& load = side.load = loads[near];
    const double rate = usable_rate(near);
    // Members that each got less than enters their site would all lack the same, and have nothing for each other. They
    // all ask at once, before any has timed its link and knows what to grant.
    const double entering = near ? entering_ : 0;
    const bool rush = entering > 0 && load.links.size() < load.children;
    const bool oversold = rush || load.granted > (is_limiting(near) ? 1 : 2) * rate;
    side.places = std::clamp<double>(rate / std::max(kChildRateMin, entering), kChildrenMin, kChildrenMax);
    const auto lasts = [&](double backlog) { return backlog > kCarrierSecondsMin * rate / side.places; };
    side.carriers = static_cast<double>(std::ranges::count_if(load.carriers_backlogs, lasts));
    const bool carried = load.carriers_granted > rate;
    // A budget that has met no queue has yet to grow.
    const bool ramping = !side.outlet.full() && rate == side.outlet.rate();
    if (carried && is_limiting(near) && !ramping) side.scarce_at = now;
    side.scarce = now - side.scarce_at < kScarceLasts && !load.carriers_backlogs.empty();
    // The median, since one child whose packets arrive in clumps seems to have a link of gigabytes.
    if (std::vector<double>& links = side.load.links; !side.scarce && !links.empty())
      side.places = std::max(side.places, kChildrenForEachLink * rate / nth_highest(links, links.size() / 2));
    // To send some children more than they can pass on does nothing for those who are turned away.
    if (std::vector<double>& uplinks = side.load.uplinks; !uplinks.empty())
      side.places = std::max(side.places, rate / nth_highest(uplinks, uplinks.size() / 2));
    if (all >= affordable_) side.places = std::max<double>(kChildrenMin, affordable_ * load.children / all);
    std::vector<double>& claims = side.load.claims;
    const double best = load.children < kChildrenMax ? std::max<double>(side.places, load.children) : side.places;
    side.bar = claims.empty() ? rate::kUnlimited : nth_highest(claims, static_cast<std::size_t>(best) - 1);
    side.full = side.scarce ? side.carriers >= side.places && (carried || is_limiting(near))
                            : oversold && load.children >= side.places;
    side.full |= (strained_ && load.children > 0) || all >= affordable_;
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
         side.awaited_at > child.admitted_at + tenure / 2;
}

bool Admission::admit(Time now, Child& child) {
  const Load& load = sides_[child.near].load;
  if (strained_ && load.children > 1 && child.admitted_at != load.first_admitted_at) return false;
  const std::uint32_t independent = load.independent + (child.admitted() ? 0 : 1);
  if (queue_ && !child.near && !child.dependent && is_limiting(child.near) &&
      independent > std::max(kIndependentMin, load.children / kPlacesForEachIndependent))
    return false;
  if (child.admitted()) return keeps_place(now, child);
  if (!shuts_out(child)) {
    child.admitted_at = now;
    return true;
  }
  Side& side = sides_[child.near];
  side.refused_at = now;
  if (!side.scarce || !child.relayed) side.awaited_at = now;
  return false;
}

bool Admission::keeps_place(Time now, const Child& child) const {
  const Side& side = sides_[child.near];
  const Load& load = side.load;
  if (has_had(kTenure, now, child) || is_poor_carrier(child)) return false;
  // With few carriers, each segment is whole sooner.
  if (side.scarce) {
    const bool others_fill = load.carriers_granted - child.feedback().grant > 1.5 * usable_rate(child.near);
    return !child.relayed || side.carriers <= side.places || !others_fill;
  }
  const bool crowded =
      side.full && (is_limiting(child.near) || children() > affordable_) && load.children >= side.places + 1;
  const bool weakest = claim_of(child) < 1.2 * side.bar && kOutbid * claim_of(child) < load.claim_max;
  return !crowded || !weakest;
}

// The fleet would wait for its uplink instead of this one, or for what is lost on the way to it.
bool Admission::is_poor_carrier(const Child& child) const {
  const Side& side = sides_[child.near];
  if (!side.scarce || !child.relayed || side.carriers < 2) return false;
  return child.uplink < std::min(side.load.carriers_uplink_max / 3, usable_rate(child.near)) ||
         1 - child.feedback().loss.share < kCarrierArrivals * (1 - side.load.carriers_loss_min);
}

bool Admission::shuts_out(const Child& child) const {
  const Side& side = sides_[child.near];
  const bool outbids = !strained_ && claim_of(child) > kOutbid * side.bar;
  return (side.full && !outbids) || is_poor_carrier(child);
}

double Admission::weight(const Child& child) const {
  if (child.takes_first_copy()) return 1;
  const Load& load = sides_[child.near].load;
  const double claim = claim_of(child);
  return std::max(claim / std::max(claim, load.claim_max), kWeightMin) *
         (child.relayed && !load.carriers_backlogs.empty() ? kSecondCopyWeight : 1);
}

bool Admission::overstays(Time now, const Child& child) const { return has_had(kTenureMax, now, child); }

double Admission::child_rate(bool near) const {
  const Side& side = sides_[near];
  const double rate = usable_rate(near);
  // A budget grows only as far as it is used, so it says little of what is left until the link or a cap binds.
  const double sharers =
      side.outlet.full() || rate < side.outlet.rate() ? side.load.children : std::min(side.load.children, 1U);
  return std::max(rate / (sharers + 1), rate - side.load.granted);
}

}  // namespace kestrel::serve
