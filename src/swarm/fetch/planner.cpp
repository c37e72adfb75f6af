#include "swarm/fetch/planner.hpp"

#include <set>

namespace kestrel::fetch {
namespace {

constexpr std::size_t kRequestsMax = 96;  // of one parent
static_assert(kRequestsMax <= wire::Report::kRequestsMax);
// A parent's requests must outlast the round trip that the next one takes, and the wait for the report that carries
// it. That wait is allowed 20 ms and the time of 100 packets, up to kReportWaitMax, and a run of lost reports.
// Some more packets cover the ends of earlier requests, which wait to be topped up.
constexpr double kRoundTripsAhead = 1.3, kReportWaitMax = 0.15, kPacketsAheadMin = 16;
// What an unfinished holder will deliver is unknown, so this many such requests count as enough, whatever their size.
// A relay's or a sibling's pieces must all come from it in the end, and some of them may stand still.
constexpr double kFollowedMax = 3, kFollowedOfRelayMax = 16;
// Requests turn eager once what is missing would take fewer round trips than this. A longer endgame gained nothing.
constexpr double kEndingRoundTrips = 2;
// While data flows anyway, a peer that has met wrong data does without recoded packets, through which it spreads.
constexpr Duration kFedLasts = 2s;
// A claim is given up if it would take these seconds and so many times as long as the gateway would need.
constexpr double kClaimSeconds = 2, kClaimSlowness = 4;
// A parent whose disk takes so long gets a second request, to read for while it sends the first.
constexpr Duration kSlowRead = 1s;
constexpr double kTrickleRate = 8 * rate::kPacketBytes;
constexpr Duration kListPatience = 20s, kSilentAfter = 5s;
// A redirect holds so long, and only while its gateway is heard: the member may be the next one.
constexpr Duration kRedirectLasts = 3s, kGatewaySilence = 1s;
// A bundle that goes before others has at least so many parents, and keeps the others out for so long.
constexpr std::size_t kUrgentParents = 3;
constexpr Duration kPressureLasts = 1s;

std::uint64_t priority_of(const BlobChooser& chooser) { return chooser.assembly().urgency(); }

// Plain bytes cost more, so they are not fetched while a holder on the same side can send all of the version packed.
bool has_packer(const Parents& parents, bool near, const bundle::VersionId& version) {
  return std::ranges::any_of(parents, [&](const Parent& parent) {
    const Offer* offer = parent.near == near ? parent.packed_offer(version) : nullptr;
    return offer != nullptr && offer->whole();
  });
}

// Whether a parent on that side is still fetching too, and has far more of the version.
bool trails_a_relay(const Parents& parents, bool near, const assemble::Assembly& assembly) {
  const std::uint32_t held = assembly.segments.marks()[wire::Mark::held].count();
  return std::ranges::any_of(parents, [&](const Parent& parent) {
    const Offer* offer = parent.near == near && parent.active() ? parent.packed_offer(assembly.head.id()) : nullptr;
    return offer != nullptr && !offer->whole() && offer->marks[wire::Mark::held].count() > 2 * (held + 1);
  });
}

// A member of another site stands in for its gateway only until that serves this peer. Two would crowd their uplink.
bool is_left_to_gateway(Time now, const Parents& parents, const Parent& member, const Offer& offer) {
  if (member.near || member.redirect.heard_at < now - kRedirectLasts || offer.whole()) return false;
  if (member.redirect.at_once) return true;
  return std::ranges::any_of(parents, [&](const Parent& other) {
    return &other != &member && other.remote().id == member.redirect.gateway &&
           now - other.remote().heard_at < kGatewaySilence &&
           std::ranges::count(other.requests, offer.version, &OpenRequest::version) > 0;
  });
}

}  // namespace

PlanOutcome Planner::plan(Time now, Parents& parents, Transfers& transfers, const site::Policy& policy, bool strained) {
  Round round{now, parents, transfers, policy, strained};
  for (Parent& parent : parents) parent.reliability.set_shunned(reputation_.shuns(now, parent.remote().id));
  for (const catalogue::Version* version : wanted_versions()) prepare(round, *version);
  for (Parent& parent : parents) {
    if (parent.active() && ((policy.closed && !parent.near) || parent.neighbour->is_barred(parent.near)))
      requests_.end_all(parent);
  }
  if (round.choosers.empty()) return round.outcome;
  room_ = assembler_.room();
  plan_side(round, true);
  policy.reach == site::Reach::inside ? release_slow_claims(parents) : plan_side(round, false);
  if (round.helped) requests_.end_overtaken(parents);
  for (Parent& parent : parents) {
    if (!parent.active() || parent.redirect.heard_at == kLongAgo) continue;
    requests_.end(parent, [&](const OpenRequest& request) {
      const Offer* offer = parent.offers.find(request.version);
      return offer != nullptr && is_left_to_gateway(now, parents, parent, *offer);
    });
  }
  return round.outcome;
}

// Those of one priority take turns to be first, so that a small bundle does not wait for a large one.
std::vector<const catalogue::Version*> Planner::wanted_versions() {
  std::vector<const catalogue::Version*> wanted;
  for (const catalogue::Version& version : catalogue_.versions()) {
    const assemble::Assembly& assembly = assembler_.at(version.slot);
    if (assembly.wanting() || (assembly.also_inside && assembly.lacking() && assembly.takes_data()))
      wanted.push_back(&version);
  }
  if (wanted.size() < 2) return wanted;
  std::ranges::rotate(wanted, wanted.begin() + static_cast<std::ptrdiff_t>(random_.below(wanted.size())));
  std::ranges::stable_sort(wanted, std::greater{}, [&](const auto* it) { return assembler_.at(it->slot).urgency(); });
  return wanted;
}

void Planner::prepare(Round& round, const catalogue::Version& version) {
  const assemble::Assembly& assembly = assembler_.at(version.slot);
  assembler_.open_ahead(round.now, version.slot);
  Transfer& transfer = round.transfers.at(version.slot);
  if (assembly.fetches_lists) review_lists(round, assembly, transfer);
  transfer.ending = is_ending(assembly, round.parents);
  const bool ignores_claims = round.policy.reach == site::Reach::one_copy && transfer.claims.distrusted(round.now);
  const site::Reach reach = ignores_claims ? site::Reach::anywhere : round.policy.reach;
  // Its own stripe may be just what nobody can get.
  const site::Stripe stripe = round.now - assembly.gained_at < kFedLasts ? round.policy.stripe : site::Stripe{};
  const BlobChooser::View view{assembly, round.parents, requests_.attempts(), version.stage, transfer.fed_at,
                               reach,    stripe};
  BlobChooser& chooser = round.choosers.emplace_back(round.now, view, random_);
  transfer.claims.review(round.now, assembly.gained_at,
                         [&] { return round.policy.has_inside && chooser.awaited_inside() > 0; });
  round.outcome.behind_site |= is_behind_site(round, chooser);
}

// Only a peer that holds a segment can make its list of chunks, so a swarm that must recode a segment has none to give.
// A list is done without only once the segment has long been on offer and nothing has come. An outage does not count.
void Planner::review_lists(const Round& round, const assemble::Assembly& assembly, Transfer& transfer) {
  const auto held_up = [&](const auto& entry) {
    return entry.second->recalling() && std::ranges::any_of(round.parents, [&](const Parent& parent) {
             const Offer* offer = parent.offers.find(assembly.head.id());
             if (offer == nullptr || parent.remote().unanswered_since < round.now - kSilentAfter) return false;
             return offer->marks[wire::Mark::started].test(entry.first) ||
                    (offer->holds(entry.first) && round.now >= parent.busy_until);
           });
  };
  if (std::ranges::none_of(assembly.pieces, held_up)) {
    transfer.offered_since = kNever;
    return;
  }
  transfer.offered_since = std::max(std::min(transfer.offered_since, round.now), assembly.gained_at);
  if (round.now - transfer.offered_since < kListPatience) return;
  transfer.offered_since = kNever;
  for (const auto& entry : assembly.pieces) {
    if (held_up(entry)) assembler_.do_without_list(*entry.second);
  }
}

bool Planner::is_ending(const assemble::Assembly& assembly, const Parents& parents) const {
  if (assembly.segments.unopened().count() > 0) return false;
  double missing = 0, rtt = 0;
  for (const auto& [segment, piece] : assembly.pieces) missing += piece->missing();
  for (const Parent& parent : parents) {
    if (parent.active()) rtt = std::max(rtt, to_seconds(parent.path().rtt() + parent.path().lateness() / 16));
  }
  const double capacity = std::max(downlink_.intake(true).capacity(), downlink_.intake(false).capacity());
  return missing * rate::kPacketBytes < kEndingRoundTrips * (rtt + rate::kFeedbackDelay) * capacity;
}

bool Planner::is_behind_site(const Round& round, BlobChooser& chooser) const {
  if (!round.policy.shares_link || !room_.for_whole || chooser.assembly().on_cast.near) return false;
  // A downlink that seems full is less likely to gain from outsiders.
  const double seconds = round.now - parent_choosers_.near.full_at() > 3s ? 3 : 8;
  const double segment_bytes = chooser.assembly().segment_bytes_mean();
  const bool gateway = round.policy.gateway;
  // At the end the link is idle, and even one segment that only a slow member holds keeps the whole site waiting. So
  // does one that such a member has claimed, if it only trickles in.
  const bool link_idle = gateway && chooser.assembly().segments.unopened().count() == 0;
  const bool has_fetched = chooser.assembly().useful_packets > 0;
  if (gateway && has_fetched && downlink_.through() < kTrickleRate && chooser.awaited_inside() > 0) {
    if (std::ranges::none_of(round.parents, [](const Parent& p) { return !p.near && p.active(); })) return true;
  }
  const double backlog = chooser.backlog_inside(gateway) * segment_bytes;
  return backlog > std::max(link_idle ? 0 : 2 * segment_bytes, seconds * downlink_.through());
}

// A member that no longer fetches for its site finishes what it has claimed, unless the site would wait for that.
void Planner::release_slow_claims(Parents& parents) {
  const double site_rate = downlink_.intake(true).through() / rate::kPacketBytes;
  for (Parent& parent : parents) {
    if (parent.near || !parent.active()) continue;
    requests_.end(parent, [&](const OpenRequest& request) {
      return (request.seconds_left - kClaimSeconds) * site_rate > kClaimSlowness * request.piece->missing();
    });
  }
}

// Each uplink has parents of its own, however much further they seem.
void Planner::plan_side(Round& round, bool near) {
  std::set<link::Way> others;
  for (Parent& parent : round.parents) {
    if (parent.near == near && parent.uplink() != 0) others.insert(parent.uplink());
    if (parent.out_of_ids() && parent.near == near && !parent.active()) parent.neighbour->close(round.now);
  }
  std::erase_if(uplink_choosers_,
                [&](const auto& it) { return it.first.first == near && !others.contains(it.first.second); });
  plan_uplink(round, near, 0);
  for (const link::Way uplink : others) plan_uplink(round, near, uplink);
}

void Planner::plan_uplink(Round& round, bool near, link::Way uplink) {
  const bool indexing = std::ranges::count(round.choosers, wire::Stage::head, &BlobChooser::stage) > 0;
  const auto holds_all = [&](const Parent& parent) {
    return std::ranges::all_of(round.choosers, [&](const BlobChooser& chooser) {
      const Offer* offer = parent.offers.find(chooser.assembly().head.id());
      return offer != nullptr && offer->whole();
    });
  };
  const ParentChooser::Choice choice =
      (uplink == 0 ? parent_choosers_[near] : uplink_choosers_.try_emplace({near, uplink}, near).first->second)
          .choose(round.now, {round.parents, downlink_.intake(near, uplink),
                              near || uplink != 0 ? rate::kUnlimited : downlink_.link_rate().by_spacing(),
                              round.policy.has_inside, indexing, holds_all, uplink});
  std::size_t recruits = choice.recruits;
  for (std::span<BlobChooser> left = round.choosers; !left.empty(); left = left.subspan(round.tier.size())) {
    round.priority = priority_of(left.front());
    round.tier = left.first(std::ranges::count(left, round.priority, priority_of));
    for (const link::ConnectionId connection : choice.siblings) top_up(round, round.parents.at(connection));
    if (choice.sibling_recruits > 0) recruit(round, choice.idle_siblings, choice.sibling_recruits);
    for (const link::ConnectionId connection : choice.kept) top_up(round, round.parents.at(connection));
    const bool urgent = round.tier.size() < left.size();
    // The downlink may be full of less urgent data, and would then call for no more parents.
    const auto serves = [&](const Parent& parent) { return parent.near == near && parent.serves(round.priority); };
    const std::size_t lacking =
        urgent ? kUrgentParents - std::min<std::size_t>(kUrgentParents, std::ranges::count_if(round.parents, serves))
               : 0;
    if (recruits + lacking > 0)
      recruits -= std::min(recruits, recruit(round, choice.idle, std::max(recruits, lacking)));
    if (!urgent || !presses(round, near)) continue;
    for (Parent& parent : round.parents) {
      if (parent.near == near) end_less_urgent(round, parent);
    }
    return;
  }
}

// Less urgent bundles get only what the tier cannot use: it would lately have taken more, had the downlink had room.
bool Planner::presses(const Round& round, bool near) {
  const auto wants_more = [&](const Parent& parent) {
    const rate::Inflow& inflow = parent.inflow;
    return parent.near == near && parent.serves(round.priority) && inflow.through() > 0 &&
           inflow.expected() >= inflow.grant();
  };
  Pressure& pressure = pressures_[near];
  if (downlink_.intake(near).saturated() && std::ranges::any_of(round.parents, wants_more))
    pressure = {round.priority, round.now + kPressureLasts};
  return pressure.priority == round.priority && round.now < pressure.until;
}

void Planner::end_less_urgent(const Round& round, Parent& parent) {
  requests_.end(parent, [&](const OpenRequest& request) { return request.priority < round.priority; });
}

void Planner::top_up(Round& round, Parent& parent) {
  if (parent.active() && parent.requests.front().priority > round.priority) return;
  const auto gives = [&](Work work) {
    return (!parent.serves(round.priority) || needs_work(parent, work)) && give(round, parent, work);
  };
  for (bool gave = true; gave;) gave = std::ranges::any_of(kWorks, gives);
}

std::size_t Planner::recruit(Round& round, std::span<const link::ConnectionId> idle, std::size_t count) {
  const std::vector<link::ConnectionId> order = recruiting_order(idle, round.parents, random_);
  std::size_t recruited = 0;
  for (const Work work : kWorks) {
    for (const link::ConnectionId connection : order) {
      Parent& parent = round.parents.at(connection);
      if (!parent.active() && give(round, parent, work) && ++recruited == count) return count;
    }
  }
  return recruited;
}

bool Planner::needs_work(const Parent& parent, Work work) const {
  if (parent.requests.size() >= kRequestsMax || parent.out_of_ids()) return false;
  if (work == Work::whole && parent.requests.size() == 1 && parent.reading_at > parent.delivered_at + kSlowRead)
    return true;
  const rate::Intake& intake = downlink_.intake(parent.near, parent.uplink());
  // A grant is only an offer, so the rate counts just so far beyond what the parent has delivered.
  const double hoped_for = std::min(intake.rate() / 4, parent.promised_rate);
  const double proven = (2 * parent.inflow.through() + hoped_for) / rate::kPacketBytes;
  const double rate = std::min(parent.goodput(intake.loss()), proven);
  const double report_wait = std::min(kReportWaitMax, 0.02 + 100 / rate);
  const double lost_reports = rate::lost_report_seconds(intake.loss().burstiness());
  const double seconds_ahead = kRoundTripsAhead * to_seconds(parent.path().rtt()) + report_wait + lost_reports +
                               to_seconds(parent.path().lateness()) / 4;
  const double enough =
      rate * seconds_ahead + kPacketsAheadMin + (parent.path().streamed() ? parent.inflow.overtaken() : 0);
  // Inside a site, a few pieces that reach the gateway slowly must not hold up what it already has.
  const bool on_way = parent.relay || parent.sibling;
  const bool ignores_followed = work == Work::whole && (parent.near || on_way);
  const double followed_max = on_way ? kFollowedOfRelayMax : kFollowedMax;
  const double of_followed_max = ignores_followed ? 0 : enough / followed_max + 0.01;  // more, in case of rounding

  double backlog = 0;
  for (const OpenRequest& request : parent.requests) {
    const double missing = request.piece->missing() * request.share;
    backlog += parent.serves_whole(request) ? missing : std::min(missing, of_followed_max);
  }
  return backlog < enough;
}

std::optional<Pick> Planner::pick(Time now, BlobChooser& chooser, Parent& parent, const Offer& offer, Work work) {
  const bool fed = now - chooser.assembly().gained_at < kFedLasts;
  if (fed && work == Work::unfinished && assembler_.wary(now)) return std::nullopt;
  if (parent.reliability.shunned() && (now < reputation_.rests_until(parent.remote().id) || !chooser.last_resort()))
    return std::nullopt;
  // Until a spoilt segment is explained, the relays that had a part in it get no more to spoil.
  const auto suspects_it = [&](const auto& entry) { return entry.second->suspects(parent.remote().id); };
  if (fed && !offer.whole() && std::ranges::any_of(chooser.assembly().pieces, suspects_it)) return std::nullopt;
  if (chooser.assembly().on_cast[parent.near])
    return work == Work::whole ? chooser.whole_piece(parent, offer, false) : std::nullopt;
  if (offer.passed_over() && parent.scout != parent.next_id) return chooser.page(parent, offer);
  switch (work) {
    case Work::whole:
      if (auto piece = chooser.whole_piece(parent, offer, room_.for_whole)) return piece;
      return room_.for_whole ? chooser.whole_segment(parent, offer) : std::nullopt;
    case Work::unfinished:
      if (!assembler_.recodes() || offer.marks[wire::Mark::started].count() == 0) return std::nullopt;
      if (!reputation_.takes_recoded(now, parent.remote().id)) return std::nullopt;
      // It can recode a segment only in the symbols in which it gets it.
      return chooser.unfinished(parent, offer,
                                room_.for_unfinished && parent.gets_narrow == is_narrow(parent, chooser.parents()));
    case Work::straggler:
      return chooser.straggler(parent, offer);
  }
  return std::nullopt;
}

// Along a line of relays, the next one's request then arrives with the first packets, not a round trip after them.
// Where there is a choice of holders that does not pay. Once for each segment, or two peers could follow each other for
// ever.
void Planner::foretell(Round& round, BlobChooser& chooser, const Parent& parent, const assemble::Piece& piece) {
  if (piece.is_page() || !assembler_.recodes() || !chooser.sole_holder(parent)) return;
  if (round.transfers.at(piece.slot()).foretold.set(*piece.segment())) assembler_.offer(piece);
}

bool Planner::give(Round& round, Parent& parent, Work work) {
  if (parent.neighbour->is_barred(parent.near)) return false;
  for (BlobChooser& chooser : round.tier) {
    const Offer* offer = parent.offers.find(chooser.assembly().head.id());
    if (is_left_to_cast(chooser.assembly(), parent) || !(parent.near || chooser.assembly().wanting())) continue;
    if (offer == nullptr || (offer->only_plain && has_packer(round.parents, parent.near, offer->version))) continue;
    if (is_left_to_gateway(round.now, round.parents, parent, *offer)) continue;
    // What it took from a complete holder, it would be too slow to pass on. That uplink is left to those who can.
    if (round.strained && offer->whole() && trails_a_relay(round.parents, parent.near, chooser.assembly())) continue;
    auto chosen = pick(round.now, chooser, parent, *offer, work);
    if (!chosen) continue;
    if (!chosen->piece) {
      chosen->piece = assembler_.open_segment(round.now, chooser.assembly().slot, chosen->segment,
                                              {offer->only_plain, is_narrow(parent, round.parents)});
      room_ = assembler_.room();
      if (chosen->piece->recalling()) continue;
    }
    round.helped |= work == Work::straggler;
    round.outcome.went_outside |= !parent.near;
    foretell(round, chooser, parent, *chosen->piece);
    requests_.make(round.now, parent, std::move(chosen->piece), chosen->mode);
    if (!parent.serves(round.priority)) end_less_urgent(round, parent);
    return true;
  }
  return false;
}

}  // namespace kestrel::fetch
