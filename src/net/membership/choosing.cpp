// How Membership chooses neighbours: whom it dials, and from whom it parts.
#include "net/membership/limits.hpp"

namespace kestrel::membership {
namespace {

constexpr std::size_t kFirstTarget = 20;  // each of these connections counts at both its ends
constexpr std::size_t kFarOfGateway = 14, kFarOfSupplied = 7, kFarOfSheltered = 1;
constexpr unsigned kRefusalsMax = 8;     // after which a lonely peer insists
constexpr std::size_t kUnprovenMax = 6;  // neighbours that were said to be near and have not proved so
// Under way at once. A site may be one channel, which all its members would otherwise fill with handshakes.
constexpr std::size_t kNearDialsMax = 3;
constexpr Duration kRttPerNearDial = 60ms;              // more, for namesakes that are too far away to share one
constexpr unsigned kEagerAsks = 150, kStrayAsks = 600;  // in a row: until it first hears of others, and later
constexpr std::size_t kExploreDials = 2, kInsistAtOnce = 4;

constexpr Duration kStandingTime = 500ms;  // by when the rest of the peer has said whether it needs a new neighbour
constexpr Duration kExploreGap = 15s, kEagerAskGap = 200ms;

}  // namespace

bool Membership::can_spare(Time now, const Neighbour& neighbour, Tally tally) {
  return neighbour.is_idle(now) && tally.side(neighbour.near()) > kShares.side(neighbour.near());
}

// Each step brings review_at_ forward to when it next has something to do.
void Membership::review(Time now) {
  if (post_ == Post::gateway) keep_gate(now);
  const Tally tally = neighbours_.tally(now);
  if (tally.total() >= kTarget && tally.far >= kShares.far) refusals_ = 0;
  directory_.forget_old(now);
  dialler_.set_access(access());
  const Time settled_at = now < settled_at_ ? settled_at_ : kNever;
  for (const link::Address& newcomer : std::exchange(newcomers_, {})) dialler_.dial(now, newcomer, {}, true);
  explore(now, tally);
  review_at_ =
      std::min({now + review_gap(), settled_at, explore_.due(), post_ == Post::gateway ? insist_.due() : kNever});
  if (!resting_ && allowance_.has_credit(now)) fill(now, tally);
  if (!resting_) thin(now, tally);
  // A labelled peer that has met no other member may find them only through a first contact.
  dialler_.retry(now, {.alone = tally.total() + others_.live == 0,
                       .lonely = is_lonely(now) || (!site_.empty() && tally.near == 0),
                       .starved = need_ == Need::starved && post_ != Post::sheltered,
                       .resting = resting_});
  review_at_ = std::min(review_at_, dialler_.due(now));
}

void Membership::insist_on_first_contacts(Time now) {
  for (const link::Address& address : dialler_.first_contacts(kInsistAtOnce)) {
    insist(now, address, {.gap_max = 250ms, .note = kInsists});
  }
}

void Membership::keep_gate(Time now) {
  // The first contacts are often the sources, and may have passed this peer on while it was one of a crowd.
  if (insist_.fire(now, kQuietGap, random_) && !supplied_) insist_on_first_contacts(now);
  const auto is_idle = [&](const Neighbour& n) {
    return n.near() && !n.standing.trading && now >= n.since + kStandingTime;
  };
  while (neighbours_.tally(now).near > kNearOfGatewayMax) {
    const Neighbour* idle = neighbours_.pick(random_, is_idle);
    if (idle == nullptr) return;
    part(now, *idle->contact);
  }
}

// Until a member of its site has proved to be near, a dial of one may cross the link too.
bool Membership::affords_dial(Time now) const {
  const Tally tally = neighbours_.tally_by_distance(now), hopeful = dialler_.unanswered(now);
  return affordable_ == kLimit || tally.far + hopeful.far + (tally.near == 0 ? hopeful.near : 0) < affordable_;
}

bool Membership::overspent(Time now) const {
  return affordable_ < kLimit && neighbours_.tally_by_distance(now).far >= 2 * affordable_;
}

Membership::Aim Membership::aim(Time now) const {
  const bool settled = now >= settled_at_, refused = refusals_ >= kRefusalsMax;
  const std::size_t target = settled ? kTarget : kFirstTarget;
  const std::size_t near = Tally::shares_of(target).near;
  if (on_cast_ && post_ != Post::gateway)
    return {.sides = {(awaits_key_ ? neighbours_.tally(now).near : 0) + kOnCastMin, 0},
            .total = awaits_key_ ? neighbours_.all().size() + kOnCastMin : kOnCastMin};
  // The few peers that it can dial are full, and it is in enough of their queues.
  if (access() == Access::closed && others_.kept >= kKeptMax) return {.sides = {near, 0}, .total = 0};
  // One that has been turned away stays in touch all the same, and more dials would only load its site's link.
  if (post_ == Post::sheltered)
    return {.sides = {near, settled && others_.live == 0 ? kFarOfSheltered : 0}, .total = 0};
  // The teams of a region would otherwise fill its link with their handshakes.
  if (post_ == Post::gateway && !short_) return {.sides = {near, refused ? kFarMin : kFarOfSupplied}, .total = 0};
  // A site that holds most of the fleet would swamp the peers outside it, and learns so from their refusals.
  if (refused) return {.sides = {near, kFarMin}, .total = target};
  return {.sides = {near, post_ == Post::gateway ? kFarOfGateway : target - near}, .total = target};
}

// Dials spares while either side of the site's edge is short, and asks for more when they run out.
void Membership::fill(Time now, Tally tally) {
  const Aim wanted = aim(now);
  const Tally expected = dial_spares(now, tally, wanted);
  const bool affords = affords_dial(now), has_site = neighbours_.tally_by_distance(now).near > 0;
  const bool uninformed = !informed_ && unanswered_asks_ < kEagerAsks;
  const bool mateless = !site_.empty() && expected.near == 0 && now >= settled_at_ && uninformed;
  const bool too_few = (affords || mateless) && (expected.total() < wanted.total || expected.far < wanted.sides.far);
  const bool too_few_near = (affords || has_site) && tally.near > 0 && expected.near < wanted.sides.near;
  if ((!too_few && !too_few_near) || expected.total() >= tally.total() + kDialsAtOnce) return;
  // More long shots are of no use to a peer whose dials all fail.
  const bool in_vain = dialler_.has_spares() && dialler_.fails_often() && access() != Access::closed;
  // Over many lossy hops, most asks or their answers are lost.
  const bool unheard = (mateless || tally.total() < kFarMin) && !dialler_.has_spares() && uninformed;
  // The first answer may have named nobody within reach. So a peer that is all but alone repeats the later asks too.
  const bool stray = need_ != Need::none && !on_cast_ && tally.total() < kFarMin && unanswered_asks_ > 0 &&
                     unanswered_asks_ < kStrayAsks;
  if (ask_.fire(now, unheard || stray ? kEagerAskGap : kQuietGap, random_) && (!in_vain || stray))
    ask_for_peers(now, !too_few);
  review_at_ = std::min(review_at_, ask_.due());
}

void Membership::ask_for_peers(Time now, bool only_near) {
  std::vector<const Contact*> candidates;
  for (const Neighbour& neighbour : neighbours_.all()) {
    if (!only_near || neighbour.near()) candidates.push_back(neighbour.contact);
  }
  if (!only_near && is_lonely(now)) {
    std::ranges::copy_if(contacts_.all(), std::back_inserter(candidates),
                         [](const Contact* contact) { return !contact->neighbour && contact->remote->dialled; });
  }
  // Over many lossy hops, the only neighbour seems silent most of the time.
  const auto silent = [&](const Contact* contact) { return is_silent(now, *contact->remote); };
  if (need_ == Need::none || !std::ranges::all_of(candidates, silent)) std::erase_if(candidates, silent);
  if (candidates.empty()) return;
  tell(now, *candidates[random_.below(candidates.size())], Gossip::Kind::ask);
  ++unanswered_asks_;
}

Tally Membership::dial_spares(Time now, Tally tally, Aim wanted) {
  const bool insists = (tally.total() < kTooFew || tally.far < kFarMin) && refusals_ >= kRefusalsMax;
  const Tally hopeful = dialler_.hopeful(now);
  Tally expected{tally.near + hopeful.near, tally.far + hopeful.far};
  std::size_t unproven =
      std::ranges::count_if(neighbours_.all(), [](const Neighbour& n) { return n.said_near && !n.near(); });
  if (site_.empty()) unproven += hopeful.near;
  const bool has_site = neighbours_.tally_by_distance(now).near > 0;
  Duration closest = Duration::max();
  for (const Neighbour& n : neighbours_.all()) closest = n.near() ? std::min(closest, n.remote().rtt) : closest;
  const std::size_t near_dials_max = kNearDialsMax + (tally.near == 0 ? 0 : tally.near / 3 + closest / kRttPerNearDial);
  const auto dial = [&](bool near) {
    if (expected.total() >= tally.total() + kDialsAtOnce) return false;
    if (near && expected.near >= tally.near + near_dials_max) return false;
    // However thin its link seems, one member of its site could spare it all the rest.
    const bool first_mate = near && !site_.empty() && expected.near == 0 && now >= settled_at_;
    if (!(near && has_site) && !first_mate && !affords_dial(now)) return false;
    const std::size_t limit = near || post_ == Post::gateway ? kLimit : kFull;
    // Without a label, a full peer cannot tell that a caller is of its own site.
    const bool unlabelled_mate = near && has_site && site_.empty() && expected.near < kTooFew;
    if (expected.total() >= limit || !dialler_.dial_spare(now, near, insists || unlabelled_mate ? kInsists : 0))
      return false;
    expected.add(near);
    if (near && site_.empty()) ++unproven;
    return true;
  };
  for (;;) {
    const bool awaits_near = expected.near >= tally.near + near_dials_max && expected.near < wanted.sides.near;
    const bool short_in_all = expected.total() < wanted.total && !awaits_near;
    // On a full channel nobody can prove near, and each further dial keeps it full.
    const std::size_t hoped = expected.near + (on_cast_ && !awaits_key_ ? unproven : 0);
    if (hoped < wanted.sides.near && unproven < kUnprovenMax && dial(true)) continue;
    // It will need few outsiders if these turn out to be its site.
    if (!site_.empty() && tally.near == 0 && expected.near > 0 && now < settled_at_) return expected;
    if ((expected.far < wanted.sides.far || short_in_all) && dial(false)) continue;
    if (post_ == Post::alone && short_in_all && dial(true)) continue;
    return expected;
  }
}

void Membership::thin(Time now, Tally tally) {
  if (overspent(now)) {
    const auto is_spare = [&](const Neighbour& n) { return n.is_idle(now) && !n.standing.near; };
    if (const Neighbour* spare = neighbours_.pick(random_, is_spare)) return part(now, *spare->contact);
  }
  if (tally.total() <= kPlenty) return;
  if (thin_.fire(now, kQuietGap, random_)) {
    const Neighbour* spare = neighbours_.pick(random_, [&](const Neighbour& n) { return can_spare(now, n, tally); });
    if (spare != nullptr) tell(now, *spare->contact, Gossip::Kind::part);
  }
  review_at_ = std::min(review_at_, thin_.due());
}

// While starved, trades idle neighbours for new ones. A crowd leaves that to its gateway.
void Membership::explore(Time now, Tally tally) {
  if (need_ != Need::starved || (on_cast_ && post_ != Post::gateway)) {
    explore_ = Backoff(kExploreGapFirst);
    return;
  }
  if (explore_.due() == kNever) explore_.restart(now);
  if (!explore_.fire(now, kExploreGap, random_)) return;
  const Neighbour* idle = neighbours_.pick(random_, [&](const Neighbour& n) { return can_spare(now, n, tally); });
  if (idle != nullptr && tally.total() > kPlenty) part(now, *idle->contact);
  for (std::size_t i = 0; i < kExploreDials && tally.total() < kFull && !overspent(now); ++i) {
    if (post_ == Post::sheltered || !dialler_.dial_spare(now, false, 0)) dialler_.dial_spare(now, true, 0);
  }
  // Those who depend on this peer and ask for nothing may be the only holders.
  std::vector<Contact*> holders = contacts_.all();
  std::erase_if(holders,
                [](const Contact* c) { return c->neighbour || !c->theirs.keeps || c->theirs.need != Need::none; });
  keep_random(holders, kExploreDials, random_);
  for (Contact* holder : holders) propose(now, *holder);
  if (!neighbours_.all().empty()) ask_for_peers(now, false);
}

}  // namespace kestrel::membership
