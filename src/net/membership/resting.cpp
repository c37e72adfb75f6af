// How Membership rests. A peer with nothing to fetch or serve keeps two *lifelines*, and takes on one more of another
// peer's. Its other neighbours lie dormant at no cost, and are there again the moment that either end has work.
#include "net/membership/limits.hpp"

namespace kestrel::membership {
namespace {

constexpr Duration kRestAfter = 6s, kKeepaliveLate = 500ms;
// Three connections with a keepalive each way are two thirds of 50 MB a month.
constexpr std::size_t kOwnLifelines = 2, kLifelinesMax = 3;
// Further out than this, a peer makes a first contact its lifeline. So news and statuses cross few laptops, and a
// first contact still carries only a small part of the fleet.
constexpr std::uint32_t kHopsMax = 5;
constexpr Duration kWayInWaitMin = 4s, kWayInSpread = 40s, kWayInGapMax = 10min;
constexpr unsigned kDetoursMax = 3;  // a fleet whose first contacts are all off has no way in

bool is_dormant(const Contact& contact) { return contact.remote->vigil == link::Vigil::dormant; }

// A NAT has forgotten a dormant connection, unless both ends wake together.
bool can_wake_alone(const Contact& contact, bool near) {
  return near || contact.theirs.access == Access::open || contact.theirs.access == Access::unknown;
}

bool has_work(const Contact& contact, const Terms& terms) { return !terms.rests && (contact.neighbour || terms.keeps); }

}  // namespace

void Membership::set_activity(Time now, const Activity& activity) {
  activity_ = activity;
  const bool alone = others_.awake == 0;
  if (activity.busy || alone || (upload_.children > 0 && !resting_) || busy_at_ == kNever) busy_at_ = now;
  if (std::exchange(resting_, now - busy_at_ >= kRestAfter) == resting_) return;
  way_in_ = {};
  review_at_ = tend_at_ = now;
  if (!resting_) dialler_.on_woken();
}

Membership::Lifelines Membership::choose_lifelines(Time now) {
  struct Candidate {
    Contact* contact;
    bool first;
  };
  std::vector<Candidate> candidates;
  for (Contact* contact : contacts_.all()) {
    const bool first = dialler_.is_first_contact(contact->remote->address);
    if (is_silent(now, *contact->remote) || !(first || contact->neighbour || contact->own.keeps)) continue;
    if (!is_dormant(*contact) || first || can_wake_alone(*contact, neighbours_.find(contact->id)->standing.near))
      candidates.push_back({contact, first});
  }
  // Both ends rank by the salt, so that they often choose each other. What a peer kept while busy is no choice yet.
  std::ranges::sort(candidates, {}, [&](const Candidate& each) {
    const Contact& contact = *each.contact;
    return std::tuple(contact.theirs.full, contact.id != way_in_.detour, !each.first,
                      !(contact.own.keeps && contact.own.rests), contact.remote->salt);
  });
  // A whole site can go dark at once, so one lifeline leads out of it. The other spares the site's link.
  for (const bool inside : {true, false}) {
    const auto best = std::ranges::find_if(candidates, [&](const Candidate& each) {
      return !each.contact->theirs.full && has_own_label(*each.contact->remote) == inside;
    });
    if (best != candidates.end()) std::rotate(candidates.begin(), best, best + 1);
  }
  Lifelines lifelines;
  for (const auto& [contact, first] : candidates) {
    if (lifelines.own.size() >= kOwnLifelines && !(first && activity_.is_first_contact)) continue;
    lifelines.own.insert(contact->id);
    lifelines.to_first_contact |= first;
    lifelines.welcome += contact->theirs.full ? 0 : 1;
  }

  std::vector<Contact*> guests = contacts_.all();
  std::erase_if(guests, [&](const Contact* contact) {
    return !contact->theirs.keeps || !contact->theirs.rests || lifelines.own.contains(contact->id) ||
           is_silent(now, *contact->remote);
  });
  lifelines.count = lifelines.own.size() + guests.size();
  if (activity_.is_first_contact) return lifelines;
  std::ranges::sort(guests, {},
                    [](const Contact* contact) { return std::pair(contact->own.full, contact->remote->salt); });
  for (std::size_t i = kLifelinesMax - lifelines.own.size(); i < guests.size(); ++i)
    lifelines.refused.insert(guests[i]->id);
  return lifelines;
}

// One missing keepalive is chance. When all are missing, this peer's NAT may have forgotten it.
void Membership::check_lifelines(Time now, const Lifelines& lifelines) {
  Time heard_at = kLongAgo;
  for (const Contact* contact : contacts_.all()) heard_at = std::max(heard_at, contact->remote->heard_at);
  const Time due = heard_at + link::kKeepaliveGap + kKeepaliveLate;
  if (now < due) {
    tend_at_ = std::min(tend_at_, due);
    return;
  }
  for (const link::ConnectionId id : lifelines.own) {
    if (contacts_.find(id)->remote->unanswered_since == kNever) endpoint_.check(now, id);
  }
}

void Membership::find_way_in(Time now, const Lifelines& lifelines) {
  const bool cut_off = !activity_.hops, far = cut_off || *activity_.hops > kHopsMax;
  // A publisher is in touch with itself, which says nothing of the rest.
  const bool needs_contact =
      lifelines.to_first_contact
          ? activity_.is_first_contact || lifelines.welcome < kOwnLifelines
          : far || *activity_.hops == 0 || lifelines.welcome < kOwnLifelines || activity_.is_first_contact;
  if (!cut_off) way_in_.detours = 0;
  if (!needs_contact && !cut_off) {
    way_in_.at = kNever;
    return;
  }
  // At random, because each one that goes brings those around it nearer.
  if (way_in_.at == kNever) way_in_.at = now + kWayInWaitMin + Duration(random_.below(kWayInSpread.count()));
  if (now < way_in_.at) {
    tend_at_ = std::min(tend_at_, way_in_.at);
    return;
  }
  way_in_.gap = std::clamp(2 * way_in_.gap, kWayInSpread, kWayInGapMax);
  way_in_.at = now + way_in_.gap;
  if (needs_contact) dialler_.dial_lifeline(now, activity_.is_first_contact);
  if (!cut_off || lifelines.to_first_contact || way_in_.detours == kDetoursMax) return;
  const Neighbour* outsider =
      neighbours_.pick(random_, [](const Neighbour& n) { return is_dormant(*n.contact) && !n.standing.near; });
  if (outsider == nullptr) return;
  ++way_in_.detours;
  way_in_.detour = outsider->contact->id;
  tend_soon();
}

void Membership::set_vigil(Time now, Contact& contact, std::size_t lifelines) {
  using link::Vigil;
  Vigil vigil = Vigil::active;
  if (has_work(contact, contact.own) || has_work(contact, contact.theirs)) {
    if (!contact.neighbour && !contact.own.keeps) vigil = Vigil::passive;
  } else if (contact.own.keeps || contact.theirs.keeps || surroundings_.carries_status(contact.id)) {
    vigil = contact.own.keeps && lifelines == 1 ? Vigil::sole : Vigil::quiet;
  } else if (contact.neighbour && contacts_.has_heard(contact)) {
    vigil = Vigil::dormant;
  }
  const bool was_dormant = is_dormant(contact);
  endpoint_.set_vigil(now, contact.id, vigil);
  if (is_dormant(contact) != was_dormant) surroundings_.on_dormant(now, contact.id, !was_dormant);
}

// Some of them have long gone, and nothing else would ever show it.
void Membership::evict_dormant(Time now) {
  const auto all = neighbours_.all();
  const auto oldest = std::ranges::min_element(
      all, {}, [](const Neighbour& n) { return is_dormant(*n.contact) ? n.remote().heard_at : kNever; });
  if (oldest != all.end() && is_dormant(*oldest->contact)) close(now, *oldest->contact);
}

}  // namespace kestrel::membership
