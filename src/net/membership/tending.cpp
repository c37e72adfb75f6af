// How Membership tends the contacts that are not neighbours: which it keeps, which it closes, and whose turn it is.
#include <bit>

#include "net/membership/limits.hpp"

namespace kestrel::membership {
namespace {

constexpr Duration kTendGap = 100ms;
// Most newcomers soon find neighbours, and then need neither news nor a turn from a peer that turned them away.
constexpr Duration kKeepAfter = 1s;  // and two round trips
// Meanwhile it can introduce them. The end that was dialled waits longer, so that it surely hears if it is kept.
constexpr Duration kDiallerLingers = 3s, kResponderLingers = 10s;  // and four round trips
constexpr std::size_t kShedDownTo = 6;
constexpr Duration kCrowdLasts = 2s;
constexpr Duration kRestateGap = 4s;  // and four round trips, for terms that can wait

constexpr Duration kTurnsRestateGap = 1500ms;  // while what remains decides its place in a queue

bool is_urgent(const Terms& said, const Terms& terms) {
  const bool need_began_or_ended = (said.need == Need::none) != (terms.need == Need::none);
  const bool rest_changed =
      terms.rests != said.rests || terms.full != said.full || (terms.rests && terms.keeps != said.keeps);
  return rest_changed || terms.access != said.access || terms.inside != said.inside ||
         (terms.keeps && (!said.keeps || need_began_or_ended));
}

}  // namespace

// A label proves nothing here, since a whole fleet may share one.
bool Membership::is_lonely(Time now) const {
  if (quiet_) return false;
  const Tally tally = neighbours_.tally_by_distance(now);
  if (post_ == Post::sheltered || (post_ == Post::gateway && supplied_)) return tally.far == 0;
  return tally.total() < std::min(kTooFew, affordable_ / 2) || tally.far < std::min(kFarMin, affordable_ / 2);
}

Duration Membership::review_gap() const { return is_still() && others_.awake > 1 ? kStillReviewGap : kReviewGap; }

void Membership::tend_soon() { tend_at_ = std::min(tend_at_, tended_at_ + kTendGap); }

// Each step brings tend_at_ forward to when it next has something to do.
void Membership::tend(Time now) {
  tended_at_ = now;
  tend_at_ = kNever;
  const bool had_company = others_.live > 0;
  state_terms(now, neighbours_.tally_by_distance(now));
  close_unneeded(now);
  give_turns(now);
  if (contacts_.size() > 0) tend_at_ = std::min(tend_at_, now + review_gap());
  if (had_company != (others_.live > 0)) review_at_ = now;
}

void Membership::state_terms(Time now, Tally tally) {
  const bool sheltered = post_ == Post::sheltered;
  // A starved peer stays with its first contacts however many neighbours it has, since those may have nothing either.
  const bool lonely = is_lonely(now), starved = need_ == Need::starved && !sheltered;
  const std::size_t kept_max = !lonely ? 0 : sheltered ? 1 : kKeptMax;
  const std::size_t audience = tally.near + others_.waiting + (access() == Access::closed || lonely ? 0 : tally.far);
  const Need need = sheltered ? Need::none : need_;
  const Lifelines lifelines = resting_ ? choose_lifelines(now) : Lifelines{};
  std::vector<Contact*> contacts = contacts_.all();
  std::ranges::stable_partition(contacts, [](const Contact* contact) { return contact->own.keeps; });
  takes_turns_ = need != Need::none && (takes_turns_ || others_.asking > 0);
  others_ = {};
  for (Contact* contact : contacts) {
    const link::Remote& remote = *contact->remote;
    const bool live = !is_silent(now, remote);
    const Neighbour* neighbour = contact->neighbour ? neighbours_.find(contact->id) : nullptr;
    const bool is_first =
        remote.dialled && !sheltered && (lonely || starved) && dialler_.is_first_contact(remote.address);
    // A gateway would only have to part from it again.
    const bool is_surplus = post_ == Post::gateway && 2 * tally.near > kNearOfGatewayMax && has_own_label(remote);
    // A silent one is kept as well, since the outage may end, but it does not count.
    bool keeps = is_first ||
                 (neighbour != nullptr ? lonely && !neighbour->standing.near : others_.kept < kept_max && !is_surplus);
    const bool rests = resting_;
    if (rests) keeps = !live || lifelines.own.contains(contact->id);
    if (!live) keeps = keeps && contact->own.keeps;
    if (const Time from = contact->connected_at + kKeepAfter + 2 * remote.rtt; keeps && !rests && now < from) {
      keeps = false;
      tend_at_ = std::min(tend_at_, std::max(from, now + kTendGap));
    }
    const Need asked = keeps && (lonely || starved) ? need : Need::none;
    Terms terms{.round = contact->own.round,
                .access = access_for(*contact),
                .keeps = keeps,
                .need = asked,
                .audience = static_cast<std::uint8_t>(asked == Need::none ? 0 : std::bit_width(audience)),
                .remaining = asked != Need::none && takes_turns_ ? remaining_ : std::uint8_t{0},
                .inside = inside_for(*contact),
                // A first contact does not tell its whole crowd each time that it has work.
                .rests = neighbour != nullptr || keeps ? rests : contact->own.rests,
                .full = resting_ && lifelines.refused.contains(contact->id)};
    // Staying full keeps a peer that has moved on from coming back.
    if (rests && !keeps) terms.full |= contact->own.full;
    const bool stays_dormant = remote.vigil == link::Vigil::dormant && rests && !keeps;
    if (!stays_dormant && (is_urgent(contact->own, terms) ||
                           now > contact->said_at + (takes_turns_ ? kTurnsRestateGap : kRestateGap) + 4 * remote.rtt))
      contacts_.say(now, *contact, terms);
    if (keeps) make_lasting(now, *contact);
    set_vigil(now, *contact, lifelines.count);
    const bool awake = live && remote.vigil != link::Vigil::dormant;
    others_.awake += awake ? 1 : 0;
    others_.working += awake && !remote.is_quiet() ? 1 : 0;
    if (neighbour != nullptr || !live) continue;
    ++others_.live;
    others_.kept += keeps ? 1 : 0;
    others_.asking += asked != Need::none ? 1 : 0;
    others_.waiting += is_waiting(now, *contact) ? 1 : 0;
  }
  if (!resting_) return;
  check_lifelines(now, lifelines);
  find_way_in(now, lifelines);
}

void Membership::close_unneeded(Time now) {
  for (Contact* contact : contacts_.all()) {
    if (contact->neighbour || contact->own.keeps || contact->theirs.keeps) continue;
    const link::Remote& remote = *contact->remote;
    const Time ends_at = contact->since + (remote.dialled ? kDiallerLingers : kResponderLingers) + 4 * remote.rtt;
    if (now >= ends_at && !surroundings_.carries_status(contact->id)) close(now, *contact);
  }
}

void Membership::give_turns(Time now) {
  std::vector<Contact*> waiting;
  std::size_t proposed = 0;
  for (Contact* contact : contacts_.all()) {
    if (is_waiting(now, *contact)) waiting.push_back(contact);
    if (contact->proposed() && now < contact->since + kKeepAfter + 2 * contact->remote->rtt) ++proposed;
  }
  const bool short_of_credit =
      now < crowded_at_ + kCrowdLasts && allowance_.is_first_copy() && !allowance_.has_credit(now);
  if (!waiting.empty() || short_of_credit) tend_soon();
  const Turns::Changes changes =
      turns_.plan(now, std::move(waiting), proposed, neighbours_, upload_, need_ != Need::none);
  for (Contact* contact : changes.end) part(now, *contact);
  for (Contact* contact : changes.begin) {
    if (!short_of_credit || neighbours_.all().size() + proposed++ < kShedDownTo) propose(now, *contact);
  }

  // Even an idle neighbour costs reports, which a thin uplink cannot afford.
  const auto is_spare = [&](const Neighbour& n) {
    return n.is_idle(now) && !n.standing.near && n.remote().vigil != link::Vigil::dormant &&
           (short_of_credit || n.contact->theirs.need == Need::none);
  };
  const std::size_t most = std::max<std::size_t>(kLimit, kPlacesForEachChild * upload_.children);
  while (neighbours_.all().size() > (short_of_credit ? kShedDownTo : most)) {
    const Neighbour* idle = neighbours_.pick(random_, is_spare);
    if (idle == nullptr) return;
    part(now, *idle->contact);
    if (short_of_credit) return;
  }
}

}  // namespace kestrel::membership
