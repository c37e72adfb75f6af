#include "swarm/fetch/hops.hpp"

#include "core/base/random.hpp"

namespace kestrel::fetch {
namespace {

using rate::kUnlimited;
using wire::Way;

constexpr Duration kReviewEvery = 40ms;
// Smaller differences show no link.
constexpr double kDelayStep = 0.005, kLossStep = 0.06;
constexpr double kNoiseShare = 0.05;   // of a round trip, which time slots and queues can add to its least
constexpr double kLocalDelay = 0.025;  // only within this may links be too short to show, so that loss must tell
constexpr double kBlurMax = 0.05;
constexpr double kDeviations = 2.5;        // of a measured loss, that may be chance
constexpr double kMeasuredPackets = 24;    // that must have come over a path
constexpr double kSpurShare = 0.5;         // a relay is off the way by less than this much of either part of it
constexpr double kGainMin = 1.25;          // in rate, that is worth a second copy across a link
constexpr double kRateStep = 1.15;         // that neighbours are told of
constexpr double kBacklogSeconds = 1.5;    // and two segments
constexpr double kTrickleShare = 1 / 16.;  // of what a relay says that it can get
constexpr Duration kMeasureEvery = 2s, kPingAfter = 250ms, kSilentAfter = 1500ms, kPatience = 2s;
constexpr Duration kScoutGapFirst = 20s;
constexpr double kScoutBytesMin = 1e6;  // still to fetch. With less, scouting would cost too much
constexpr double kRoom = 1.5;           // times this peer's rate, that a relay must promise if it is to do without help
constexpr double kStarvedShare = 0.33;  // of the path from a relay. One that gets less is looked past at once
constexpr double kDetourLoss = 0.42;    // a third less arrives
constexpr double kUsualParents = 3;
constexpr double kEqualRatio = 1.5;  // of round trips
constexpr int kEqualsMin = 6;
constexpr Duration kCrowdedLasts = 3s, kBacklogLasts = 20s;
// Seconds for which the sources have filled the way in: after which further holders get no requests, after which they
// lose those that they have, and the most that are remembered.
constexpr double kFullSeen = 0.5, kFullSure = 2, kFullMemory = 8;
constexpr double kFilledShare = 0.7;  // of the rate of their batches

// A measured length, and how far out it may be.
struct Length {
  double value = kUnlimited, doubt = 0;
};

double delay_of(const Parent& parent) { return to_seconds(parent.path().rtt_best()); }

// A source, or a mirror so close to one that a long path's round trip cannot tell them apart.
bool is_at_source(const Parent& parent, const Way& its) { return its.delay <= kNoiseShare * delay_of(parent); }

bool is_as_near(const Parent& parent, const Parent& as) {
  return delay_of(parent) < (1 + 2 * kNoiseShare) * delay_of(as);
}

bool is_measured(const Parent& parent) { return parent.inflow.counts().received >= kMeasuredPackets; }

Length loss_of(const Parent& parent) {
  if (!is_measured(parent)) return {};
  const rate::Counts& counts = parent.inflow.counts();
  const double lost = std::max(0.0, counts.settled - counts.received);
  const rate::Loss loss{(lost + 1) / (counts.settled + 2), (lost + 1) / (counts.gaps + 1)};
  return {std::log1p(lost / counts.received), kDeviations * loss.deviation(counts.settled) / counts.received};
}

// How much nearer the first is. Zero unless that is beyond doubt.
double clear_loss_lead(const Parent& nearer, const Parent& further) {
  if (!is_measured(nearer) || !is_measured(further)) return 0;
  const Length near = loss_of(nearer), far = loss_of(further);
  const double lead = far.value - near.value;
  return lead > std::max(kLossStep, std::hypot(near.doubt, far.doubt)) ? lead : 0;
}

// Whether the holder is further than the source, and much less of what it sends arrives, or is likely to.
bool is_detour(const Parent& holder, const Way& its, const Parent& source) {
  if (delay_of(holder) <= delay_of(source) + kDelayStep) return false;
  if (is_measured(holder) && is_measured(source)) return clear_loss_lead(source, holder) > kDetourLoss;
  return its.loss > kDetourLoss;
}

// Three peers' paths meet at one point. Whether that is close to the middle peer, and far from both ends.
bool lies_between(double to_middle, double middle_to_end, double to_end, double step) {
  const double spur = std::max(0.0, to_middle + middle_to_end - to_end) / 2;
  const double shorter_part = std::min(to_middle, middle_to_end) - spur;
  return spur < kSpurShare * shorter_part && to_end - std::max(to_middle, middle_to_end) > step;
}

// A holder is so much further than a relay from this peer, and from the source. Those are equal if it branches off at
// the relay.
Role role_of(double from_here, double from_source, double step) {
  if (from_here <= step || from_source > 1.25 * from_here + step / 2) return Role::other;
  return from_source < 0.75 * from_here - 2 * step ? Role::beyond : Role::beside;
}

// What would arrive over the path if nothing else used it.
double width_of(const Parent& parent) {
  if (!is_measured(parent) || parent.inflow.link() == 0) return kUnlimited;
  return parent.inflow.link() * std::exp(-loss_of(parent).value);
}

bool holds_backlog(const Offer& offer, const assemble::Assembly& assembly, double rate) {
  const Bitmap &wanted = assembly.segments.unopened(), &held = offer.marks[wire::Mark::held];
  double segments = 2 + kBacklogSeconds * rate / assembly.segment_bytes_mean();
  for (std::uint32_t at = wanted.find(true); at < wanted.size() && segments >= 0;) {
    segments -= std::popcount(wanted.word(at / 64) & held.word(at / 64));
    at = wanted.find(true, held.find(true, (at / 64 + 1) * 64));
  }
  return segments < 0;
}

void ping(Time now, wire::Neighbour& neighbour, Duration gap) {
  if (now - neighbour.reported_at() < gap) return;
  if (!neighbour.notes().unconfirmed()) neighbour.tell(wire::PingNote{});
  neighbour.report_soon(1);
}

bool differs(double one, double other, double step) { return one != other && std::abs(one - other) > step; }

}  // namespace

void Hops::review(Time now, const View& view) {
  if (now - reviewed_at_ < kReviewEvery && view.assembly.useful_packets > 0) return;
  const double elapsed = std::min(1.0, to_seconds(now - std::exchange(reviewed_at_, now)));
  Holders holders;
  for (Parent& parent : view.parents) {
    Offer* offer = parent.offers.find(view.assembly.head.id());
    if (offer == nullptr) continue;
    holders.push_back({&parent, offer});
    offer->role = Role::other;
    offer->further = false;
  }
  measure_distances(holders);
  for (const Holder& holder : holders) weigh(now, elapsed, view, holder, holders);
  watch_way_in(now, elapsed, holders);
  place_the_rest(holders);
  spare_equals(holders);
  scout(now, view, holders);
  for (const Holder& holder : holders) {
    // A queue may have made it seem further away than it is, and nothing else would measure it again.
    const Duration age = now - (began_at_ = std::min(began_at_, now));
    if (holder.parent->passed_over || holder.offer->in_reserve)
      ping(now, *holder.parent->neighbour, std::max(kMeasureEvery, age / 3));
    if (holder.offer->role != Role::beyond) continue;
    view.requests.end(*holder.parent, [&](const OpenRequest& request) {
      const assemble::Piece& piece = *request.piece;
      return piece.slot() == view.assembly.slot && !piece.is_page() && request.id != holder.parent->scout;
    });
  }
  publish(view, holders);
}

void Hops::weigh(Time now, double elapsed, const View& view, const Holder& holder, const Holders& all) const {
  const auto& [parent, offer] = holder;
  // On a link that is itself very thin, a packet's wait hides more than a relay's lead could show.
  const double blur = 2 * rate::kPacketBytes / view.downlink.link_rate().by_spacing();
  const bool blurred = blur > kBlurMax && offer->way.delay > 0 && own_.delay < offer->way.delay + blur;
  const bool in_reach = !blurred && (view.goes_outside || parent->near) && !view.assembly.on_cast[parent->near];
  const std::optional<Branches> found = in_reach ? branches_at(holder, all) : std::nullopt;
  if (!found || (parent->near && found->beyond.empty() && found->beside.empty())) {
    offer->relaying = {};
    return;
  }
  const Branches& branches = *found;
  watch(now, elapsed, view, holder, branches.beyond);
  if (!serves(now, holder, branches.beyond)) return;
  const auto assign = [](const Holder& to, Role role) { to.offer->role = std::max(to.offer->role, role); };
  assign(holder, Role::relay);
  for (const Holder& other : branches.beyond) assign(other, Role::beyond);
  // A source also seems crowded when it takes a queue on this side for its own, which a detour would only lengthen.
  if (offer->way.delay == 0 && now - offer->relaying.full_at > kCrowdedLasts) {
    for (const Holder& other : all) {
      if (other.parent->near == parent->near && is_detour(*other.parent, other.offer->way, *parent))
        assign(other, Role::beside);
    }
  }
  const auto mark_further = [&](const Holder& other) {
    other.offer->further |= holder.offer->way.delay == 0 && !is_as_near(*other.parent, *holder.parent);
  };
  std::ranges::for_each(branches.beside, mark_further);
  for (const Holder& other : branches.behind) {
    if (other.offer->way.delay == kUnlimited) mark_further(other);
  }
  if (now - offer->relaying.crowded_at < kCrowdedLasts) return;
  for (const Holder& other : branches.beside) assign(other, Role::beside);
  // While this peer keeps up with the relay, nobody behind that has anything to add.
  if (offer->way.delay == 0 || now - offer->relaying.backlog_at < kBacklogLasts) return;
  for (const Holder& other : branches.behind) assign(other, Role::beside);
}

// A source seems full whenever it takes a queue on this side for its own, and a peer that shares its way in seems to
// have room. A detour then only loads a thin uplink. Sources also promise room that they lack, so this goes by what
// arrives.
void Hops::watch_way_in(Time now, double elapsed, const Holders& holders) {
  double supply = 0, link = 0;
  bool promised = false, granted = false, admitted = false;
  std::vector<double> queues;  // that the further holders' reports have met
  for (const auto& [parent, offer] : holders) {
    const auto queue = parent->path().report_queue(now);
    if (queue && offer->further && offer->way.delay > 0) queues.push_back(*queue);
    if (offer->way.delay > 0 || offer->role != Role::relay) continue;
    promised |= offer->relaying.promises_room;
    admitted |= parent->active() || now >= parent->busy_until;
    link = std::max(link, parent->inflow.link());
    if (!parent->active()) continue;
    supply += parent->inflow.through();
    granted |= parent->inflow.expected() >= parent->inflow.grant();
  }
  std::ranges::sort(queues);
  const double queue = queues.empty() ? 0 : queues[(queues.size() - 1) / 2];
  const bool filled = (link > 0 && supply > kFilledShare * link) || queue > rate::kFlowQueue;
  const bool full = (promised && filled) || (granted && queue > rate::kTargetMax);
  full_seconds_ = admitted ? std::clamp(full_seconds_ + (full ? elapsed : -elapsed), 0.0, kFullMemory) : 0;
  if (full_seconds_ <= kFullSeen) return;
  for (const auto& [parent, offer] : holders) {
    if (offer->further && offer->way.delay > 0)
      offer->role = std::max(offer->role, full_seconds_ > kFullSure ? Role::beyond : Role::beside);
  }
}

bool Hops::supplies(Time now, const Parent& parent, const Offer& offer) {
  const Relaying& seen = offer.relaying;
  if (offer.way.delay == 0) return offer.role == Role::relay && now - seen.crowded_at > kCrowdedLasts;
  // One that has nothing yet is most likely waiting for a place at the source, which its own crowd must not take.
  return offer.role == Role::relay ||
         (seen.since != kNever && !seen.backlog && now - parent.remote().heard_at < kSilentAfter);
}

Way Hops::way(const assemble::Assembly& assembly) const {
  if (assembly.is_source()) return assembly.holds_all() ? Way{0, 0, kUnlimited} : Way{};
  // One that has finished keeps its place, for those behind it.
  return {way_.delay, way_.loss,
          assembly.wanting()     ? way_.rate
          : assembly.holds_all() ? kUnlimited
                                 : 0,
          way_.relay_delay};
}

// A sum by way of some neighbour makes that one seem to be on the way. So it stands in for the delay only where a queue
// has made the direct way seem longer still.
void Hops::measure_distances(const Holders& holders) {
  double surest = kUnlimited;
  for (const auto& [parent, offer] : holders) {
    if (offer->way.delay == 0 || parent->near || own_.delay != kUnlimited)
      own_.delay = std::min(own_.delay, offer->way.delay + delay_of(*parent));
    const Length loss = loss_of(*parent);
    if (offer->way.loss + loss.value + loss.doubt >= surest) continue;
    own_.loss = offer->way.loss + loss.value;
    surest = own_.loss + loss.doubt;
  }
}

bool Hops::is_upstream(const Holder& holder) const {
  const Way& way = holder.offer->way;
  if (differs(way.delay, own_.delay, kDelayStep)) return way.delay < own_.delay;
  return way.loss < own_.loss - kLossStep;
}

bool Hops::is_on_way(const Holder& holder, const Holders& all, Measure measure) const {
  const auto& [parent, offer] = holder;
  if (measure == Measure::delay)
    return own_.delay != kUnlimited && lies_between(delay_of(*parent), offer->way.delay, own_.delay, kDelayStep);
  // Loss shows only where data has flowed, so any holder nearer to the source stands in for that.
  return is_measured(*parent) && std::ranges::any_of(all, [&](const Holder& end) {
           if (holder.offer->way.loss <= end.offer->way.loss + kLossStep) return false;
           const double between = holder.offer->way.loss - end.offer->way.loss;
           return end.parent->near == holder.parent->near && delay_of(*holder.parent) < kLocalDelay &&
                  clear_loss_lead(*holder.parent, *end.parent) > 0 &&
                  lies_between(loss_of(*holder.parent).value, between, loss_of(*end.parent).value, kLossStep);
         });
}

std::optional<Hops::Branches> Hops::branches_at(const Holder& relay, const Holders& all) const {
  Branches branches;
  const Way& way = relay.offer->way;
  if (way.rate == 0 || !is_upstream(relay)) return std::nullopt;
  const bool is_source = is_at_source(*relay.parent, way);
  const bool by_delay = is_source || is_on_way(relay, all, Measure::delay);
  const bool by_loss = is_on_way(relay, all, Measure::loss);
  if (!by_delay && !by_loss) return std::nullopt;
  for (const Holder& other : all) {
    if (other.parent->near != relay.parent->near) continue;
    const Way& its = other.offer->way;
    if (is_source && is_as_near(*other.parent, *relay.parent) && is_at_source(*other.parent, its)) continue;
    Role role = Role::other;
    if (by_delay) {
      // One that does not know its distance is taken to be as far out as this peer.
      role = role_of(delay_of(*other.parent) - delay_of(*relay.parent),
                     (its.delay == kUnlimited ? own_.delay : its.delay) - way.delay, kDelayStep);
    }
    if (by_loss)
      role = std::max(role, role_of(clear_loss_lead(*relay.parent, *other.parent), its.loss - way.loss, kLossStep));
    if (role == Role::other && by_delay && delay_of(*other.parent) > delay_of(*relay.parent) + kDelayStep)
      branches.behind.push_back(other);
    if (role == Role::other) continue;
    (role == Role::beyond && !is_source ? branches.beyond : branches.beside).push_back(other);
  }
  return branches;
}

void Hops::place_the_rest(const Holders& holders) {
  // How far from the source its way parts from this peer's.
  const auto fork_of = [&](const Holder& of) { return (own_.delay + of.offer->way.delay - delay_of(*of.parent)) / 2; };
  std::optional<double> last_relay;
  own_.relay_delay = 0;
  for (const Holder& holder : holders) {
    if (holder.offer->role != Role::relay || holder.parent->near || holder.offer->way.delay == kUnlimited) continue;
    last_relay = std::max(last_relay.value_or(0), fork_of(holder));
    own_.relay_delay = std::max(own_.relay_delay, holder.offer->way.delay);
  }
  for (const Holder& holder : holders) {
    const auto& [parent, offer] = holder;
    const double fork = std::max(0.0, fork_of(holder));
    if (offer->role != Role::other || parent->near || fork == kUnlimited) continue;
    if (fork > last_relay.value_or(0) + kDelayStep / 2) offer->role = Role::sibling;
    // Its own relay has all that it has, and is nearer.
    if (last_relay && offer->way.relay_delay > fork + kDelayStep + delay_of(*parent) / 8) offer->role = Role::beside;
  }
}

// In a flat fleet, a peer that has timed the source through a queue takes its nearest neighbour for a relay, and the
// queues of the rest for links. It would be held to that one's pace. Links seldom put so many at nearly one distance.
void Hops::spare_equals(const Holders& holders) {
  double nearest = kUnlimited;
  for (const auto& [parent, offer] : holders) {
    if (offer->role == Role::relay && !parent->near && offer->way.delay > 0)
      nearest = std::min(nearest, delay_of(*parent));
  }
  const auto is_equal = [&](const Holder& holder) {
    return holder.offer->passed_over() && holder.offer->way.rate > 0 &&
           delay_of(*holder.parent) < kEqualRatio * nearest;
  };
  if (nearest == kUnlimited || std::ranges::count_if(holders, is_equal) < kEqualsMin) return;
  for (const Holder& holder : holders) {
    if (is_equal(holder)) holder.offer->role = Role::other;
  }
}

Duration Hops::patience() const { return kPatience + from_seconds(3 * std::min(own_.delay, 1.0)); }

void Hops::watch(Time now, double elapsed, const View& view, const Holder& relay, const Holders& past) const {
  const Parent& parent = *relay.parent;
  Relaying& seen = relay.offer->relaying;
  if (seen.since == kNever) seen.since = seen.fed_at = now;
  double supply = 0;
  for (const Parent& other : view.parents) {
    if (!other.active() || std::ranges::count(past, &other, &Holder::parent) > 0) continue;
    supply += other.inflow.through() * (is_measured(other) ? std::exp(-loss_of(other).value) : 1);
  }
  if (supply > rate::kPacketBytes || view.own_limit < rate::kPacketBytes) seen.fed_at = now;
  rate::smooth(seen.supply, supply, elapsed, 1);
  seen.backlog = holds_backlog(*relay.offer, view.assembly, seen.supply);
  if (seen.backlog) seen.backlog_at = now;
  const bool fills_grant = parent.active() && parent.inflow.fills_grant();
  rate::smooth(seen.shortfall, seen.backlog && !fills_grant ? 1 : 0, elapsed, 1);
  const double taken = parent.active() ? parent.inflow.through() : 0;
  const double share = view.downlink.intake(parent.near).rate() / kUsualParents;
  // Its uplink may have room that its disk or processor cannot fill.
  const bool lags = seen.shortfall > 0.5 && taken < 2 * share && now - seen.since > patience();
  const bool full = parent.promised_rate < kRoom * std::max(taken, share) || now < parent.busy_until;
  if (seen.backlog && (full || lags)) seen.crowded_at = now;
  if (seen.backlog && (now < parent.busy_until || (full && parent.inflow.sender_queues()))) seen.full_at = now;
  seen.promises_room = !full;
  if (relay.offer->way.delay == 0) return;

  // A relay that is waiting for data has nothing to say, and must not be taken for dead.
  if (now - parent.remote().heard_at > kPingAfter) ping(now, *parent.neighbour, kPingAfter / 2);
}

bool Hops::serves(Time now, const Holder& relay, const Holders& past) const {
  const Parent& parent = *relay.parent;
  const Relaying& seen = relay.offer->relaying;
  if (now - std::max(parent.remote().heard_at, seen.since) > kSilentAfter + 2 * parent.path().rtt()) return false;
  if (!parent.reliability.dependable() || now - seen.fed_at > patience()) return false;
  double rate = is_measured(parent) ? width_of(parent) : parent.promised_rate;
  if (!seen.backlog) rate = std::min(rate, relay.offer->way.rate);
  if (!seen.backlog && now - seen.since > 2 * patience()) rate = std::min(rate, seen.supply / kTrickleShare);
  rate = seen.shortfall > 0.5 ? seen.supply : std::max(rate, seen.supply);
  return std::ranges::none_of(past, [&](const Holder& other) {
    if (!is_measured(*other.parent) || other.parent->inflow.link() == 0 || !is_upstream(other)) return false;
    const double surely = width_of(*other.parent) * std::exp(-loss_of(*other.parent).doubt / kDeviations);
    return std::min(surely, other.offer->way.rate) > kGainMin * rate;
  });
}

// A relay's own link may be thinner than the way. That shows only if a little is fetched from the next holder.
void Hops::scout(Time now, const View& view, const Holders& holders) {
  // The nearest of those that promise more than this peer gets.
  const auto rank = [&](const Parent& of) {
    return std::pair(of.promised_rate < view.downlink.through(), delay_of(of));
  };
  const Holder* next = nullptr;
  for (const Holder& holder : holders) {
    const auto& [parent, offer] = holder;
    offer->in_reserve = false;
    const bool shown = parent->inflow.counts().received > scouted_from_ + kScoutPackets;
    if (shown || now - scouted_at_ > patience()) parent->scout.reset();
    if (offer->role != Role::beyond) continue;
    if (offer->way.rate > 0 && is_upstream(holder) && (next == nullptr || rank(*parent) < rank(*next->parent)))
      next = &holder;
  }
  relayed_since_ = next != nullptr ? std::min(relayed_since_, now) : kNever;
  if (next == nullptr) return;
  next->offer->in_reserve = true;
  const bool behind = std::ranges::any_of(holders, [](const Holder& holder) {
    return holder.offer->role == Role::relay && holder.offer->relaying.backlog;
  });
  const bool starves = std::ranges::any_of(holders, [](const Holder& holder) {
    return holder.offer->role == Role::relay && is_measured(*holder.parent) &&
           holder.offer->way.rate < kStarvedShare * width_of(*holder.parent);
  });
  // The last request may have been for too few packets to show anything.
  const Duration gap =
      behind && !is_measured(*next->parent) ? std::min(scout_gap_, std::max(patience(), scout_gap_ / 16)) : scout_gap_;
  if ((!behind && !starves && now - relayed_since_ < patience()) || now - scouted_at_ < gap) return;
  if (static_cast<double>(view.assembly.bytes_to_fetch()) < kScoutBytesMin) return;
  // Of all the peers behind one relay, about one looks past it at a time.
  const auto mates = std::ranges::count_if(holders, [&](const Holder& holder) {
    return !holder.parent->near && !is_upstream(holder) && delay_of(*holder.parent) < delay_of(*next->parent) &&
           own_.delay != kUnlimited && !differs(holder.offer->way.delay, own_.delay, delay_of(*holder.parent) / 2);
  });
  const bool drawn = Random::mix(next->parent->remote().salt + scout_gap_.count()) % (1 + mates * mates / 4) == 0;
  if ((behind || drawn) && (scouted_at_ != kLongAgo || !is_measured(*next->parent)))
    next->parent->scout = next->parent->next_id;
  scouted_from_ = next->parent->inflow.counts().received;
  scouted_at_ = now;
  scout_gap_ = std::max(kScoutGapFirst, 2 * scout_gap_);
}

void Hops::publish(const View& view, const Holders& holders) {
  double widest = 0;
  for (const Holder& holder : holders) {
    if (holder.offer->role == Role::beyond || !holder.parent->active() || !is_measured(*holder.parent)) continue;
    if (is_upstream(holder)) widest = std::max(widest, std::min(width_of(*holder.parent), holder.offer->way.rate));
  }
  if (widest > 0 || own_.rate == 0) own_.rate = widest > 0 ? widest : kUnlimited;
  const double rate = std::max(rate::kPacketBytes, std::min(own_.rate, view.own_limit));
  if (differs(way_.relay_delay, own_.relay_delay, kDelayStep) || differs(way_.delay, own_.delay, kDelayStep / 4) ||
      differs(way_.loss, own_.loss, kLossStep) || differs(std::log(way_.rate), std::log(rate), std::log(kRateStep)))
    way_ = {own_.delay, own_.loss, rate, own_.relay_delay};
}

}  // namespace kestrel::fetch
