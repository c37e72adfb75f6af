#include "membership/membership.hpp"

#include <utility>

namespace kestrel::membership {
namespace {

constexpr Tally kShares = Tally::shares_of(Membership::kTarget);
// Even when full. It is more than the share inside, or the last members of a busy site would find no room there.
constexpr Tally kAlwaysTaken{.near = 27, .far = kShares.far};
constexpr std::size_t kFirstTarget = 20;  // each of these connections counts at both its ends
constexpr std::size_t kPlenty = 36;       // above this it offers to part, which keeps room for newcomers everywhere
constexpr std::size_t kTooFew = 12;       // below this, after kRefusalsMax, it insists
constexpr std::size_t kFarMin = 4, kFarMax = 36, kFarOfGateway = 14, kFarOfSheltered = 1;
constexpr std::size_t kNearOfGatewayMax = 28;  // or a large site would leave it no room for outsiders
constexpr unsigned kRefusalsMax = 8;
constexpr std::size_t kUnprovenMax = 6;  // neighbours that were said to be near and have not proved so
constexpr std::size_t kExploreDials = 2, kBridgeDials = 4;

constexpr Duration kSettleTime = 500ms;    // and three round trips
constexpr Duration kTrialTime = 3s;        // a new neighbour's time to show that it is of use
constexpr Duration kStandingTime = 500ms;  // by when the rest of the peer has said whether it needs a new neighbour
constexpr Duration kReviewGap = 3s;
constexpr Duration kIntroductionGap = 25ms;
constexpr Duration kReferralGapFirst = 50ms, kReferralGapLast = 400ms;
constexpr Duration kQuietGap = 60s;  // between asks, or offers to part, that change nothing
constexpr Duration kExploreGap = 15s;
constexpr Duration kAsleepTime = 60s;  // a connection so long unheard did not end by choice
constexpr std::uint8_t kAnnouncements = 3;

bool can_spare(Time now, const Neighbours::Entry& neighbour, Tally tally) {
  return !neighbour.standing.trading && now >= neighbour.since + kTrialTime &&
         tally.side(neighbour.near()) > kShares.side(neighbour.near());
}

}  // namespace

Membership::Membership(link::Endpoint& endpoint, std::string site, std::uint64_t seed)
    : endpoint_(endpoint), site_(std::move(site)), random_(seed), dialler_(endpoint, neighbours_, random_.next()) {
  site_.resize(std::min(site_.size(), link::kSiteBytesMax));
}

void Membership::set_contacts(Time now, std::vector<link::Address> contacts) {
  dialler_.set_contacts(now, std::move(contacts));
  review_at_ = now;
}

std::vector<link::Address> Membership::worth_saving() const {
  std::vector<link::Address> addresses;
  for (const Neighbour& neighbour : neighbours_.all()) addresses.push_back(neighbour.remote->address);
  std::ranges::sort(addresses);
  return addresses;
}

void Membership::add_saved(Time now, const std::vector<link::Address>& addresses) {
  for (const link::Address& address : std::span(addresses).first(std::min(addresses.size(), kLimit))) {
    if (dialler_.dial(now, address)) dialler_.add_missing(now, address);
  }
  review_at_ = now;
}

void Membership::add_nearby(const link::Address& address) {
  dialler_.add_spare(address, true);
  review_at_ = kLongAgo;
}

bool Membership::has_own_label(const link::Remote& remote) const { return !site_.empty() && remote.site == site_; }

bool Membership::on_connected(Time now, link::ConnectionId connection) {
  const link::Remote& remote = endpoint_.remote(connection);
  const Dialler::Origin origin = dialler_.on_connected(now, remote);
  if (const auto shunned = shunned_.find(remote.id); shunned != shunned_.end() && now < shunned->second) {
    endpoint_.close(now, connection);
    return false;
  }
  if (!make_room(now, remote, has_own_label(remote))) {
    visitors_.insert(connection);
    refer(now, {connection, kReferralGapFirst});
    guests_.add(now, remote.address, locality_of(remote));
    return false;
  }
  settled_at_ = std::min(settled_at_, now + kSettleTime + 3 * remote.rtt);
  Neighbour& neighbour = neighbours_.add({.id = connection,
                                          .remote = &remote,
                                          .locality = locality_of(remote),
                                          .since = now,
                                          .same_label = has_own_label(remote),
                                          .said_near = origin.said_near,
                                          .reachable = remote.dialled,
                                          .invited = !remote.dialled && origin.dialled_lately,
                                          .bridge = origin.missing && now > settled_at_});
  if (!remote.dialled) introduce(now, neighbour);
  if ((remote.note & kFirstContact) != 0) guests_.add(now, remote.address, neighbour.locality);
  ask_.restart(now);
  thin_.restart(now);
  review_at_ = now;
  return true;
}

bool Membership::make_room(Time now, const link::Remote& remote, bool near) {
  const Tally tally = neighbours_.tally(now);
  const bool pressing = remote.dialled || (remote.note & kInsists) != 0 || tally.side(near) < kAlwaysTaken.side(near);
  const bool crowds_out_site = !site_.empty() && !near && tally.far >= kFarMax;
  const bool crowds_gateway = post_ == Post::gateway && near && tally.near >= kNearOfGatewayMax;
  if ((tally.total() >= kFull || crowds_out_site || crowds_gateway) && !pressing) return false;
  if (neighbours_.all().size() < kLimit) return true;
  const Neighbour* least = neighbours_.pick(random_, [&](const Neighbour& n) { return is_silent(now, *n.remote); });
  if (least == nullptr) least = neighbours_.pick(random_, [&](const Neighbour& n) { return can_spare(now, n, tally); });
  if (least != nullptr) drop(now, least->id);
  return least != nullptr;
}

// Sends one of several copies of a referral. The visitor closes the connection when one arrives.
void Membership::refer(Time now, Farewell farewell) {
  if (!visitors_.contains(farewell.visitor)) return;
  if (farewell.gap > kReferralGapLast) return endpoint_.close(now, farewell.visitor);
  const link::Remote& remote = endpoint_.remote(farewell.visitor);
  Gossip gossip = neighbours_.introductions(now, remote, has_own_label(remote), guests_, random_);
  gossip.kind = Gossip::Kind::referral;
  endpoint_.send(now, farewell.visitor, gossip.encode());
  farewells_.emplace(now + farewell.gap, Farewell{farewell.visitor, 2 * farewell.gap});
}

void Membership::introduce(Time now, Neighbour& neighbour) {
  if (now < neighbour.told_at + kIntroductionGap) return;
  neighbour.told_at = now;
  const Gossip gossip = neighbours_.introductions(now, *neighbour.remote, neighbour.near(), guests_, random_);
  endpoint_.send(now, neighbour.id, gossip.encode());
}

void Membership::tell(Time now, const Neighbour& neighbour, Gossip::Kind kind) {
  endpoint_.send(now, neighbour.id, Gossip{.kind = kind}.encode());
}

void Membership::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const auto gossip = Gossip::parse(message);
  Neighbour* neighbour = neighbours_.find(connection);
  if (!gossip || neighbour == nullptr) return;
  switch (gossip->kind) {
    case Gossip::Kind::ask:
      return introduce(now, *neighbour);
    case Gossip::Kind::addresses:
      return learn(now, *neighbour, *gossip);
    case Gossip::Kind::referral:
      ++refusals_;
      learn(now, *neighbour, *gossip);
      return drop(now, connection);
    case Gossip::Kind::part:
      if (const Tally tally = neighbours_.tally(now); tally.total() > kTarget && can_spare(now, *neighbour, tally)) {
        drop(now, connection);
      }
      return;
    case Gossip::Kind::reachable:
    case Gossip::Kind::invited:
      neighbour->reachable = gossip->kind == Gossip::Kind::reachable;
      return;
  }
}

void Membership::learn(Time now, Neighbour& teller, const Gossip& gossip) {
  // Through a bridge it dials a few even with enough neighbours, so that the two parts of a split fleet knit together.
  std::size_t extra_dials = std::exchange(teller.bridge, false) ? kBridgeDials : 0;
  for (const auto* list : {&gossip.near, &gossip.far}) {
    for (const link::Address& address : *list) {
      if (!address.is_unicast() || (address.is_loopback() && !teller.remote->address.is_loopback())) continue;
      if (extra_dials > 0 && dialler_.dial(now, address)) --extra_dials;
      dialler_.add_spare(address, list == &gossip.near);
    }
  }
  review_at_ = now;
}

// The neighbour stops counting at once, though on_closed comes later.
void Membership::drop(Time now, link::ConnectionId connection) {
  endpoint_.close(now, connection);
  on_closed(now, connection);
}

void Membership::on_closed(Time now, link::ConnectionId connection) {
  visitors_.erase(connection);
  if (!neighbours_.remove(connection)) return;
  const link::Remote& remote = endpoint_.remote(connection);
  if (is_silent(now, remote) || now > remote.heard_at + kAsleepTime) dialler_.add_missing(now, remote.address);
  ask_.restart(now);
  thin_.restart(now);
  review_at_ = now;
}

void Membership::set_standing(link::ConnectionId connection, Standing standing) {
  Neighbour* neighbour = neighbours_.find(connection);
  if (neighbour == nullptr) return;
  if (standing.near != neighbour->standing.near) review_at_ = kLongAgo;
  neighbour->standing = standing;
}

void Membership::set_post(Time now, Post post) {
  if (std::exchange(post_, post) == post) return;
  if (post == Post::gateway) {
    dialler_.insist_on_contacts(now);
    insist_.restart(now);
    ask_.restart(now);
  }
  review_at_ = now;
}

void Membership::set_starved(bool starved) { starved_ = starved; }

void Membership::seek(Time now, const link::PeerId& peer, const link::Address& address) {
  const auto is_it = [&](const Neighbour& neighbour) { return neighbour.remote->id == peer; };
  if (std::ranges::none_of(neighbours_.all(), is_it)) dialler_.dial(now, address, {.note = kInsists});
  if (post_ != Post::alone) return;
  // Among sites, most of its neighbours serve no outsiders and the rest do so through thin links. So it needs its
  // contacts as much as a gateway does.
  if (insist_.due() == kNever) insist_.restart(now);
  if (insist_.fire(now, kQuietGap, random_)) dialler_.insist_on_contacts(now);
}

void Membership::shun(Time now, const link::PeerId& peer, Time until) {
  shunned_[peer] = until;
  while (const Neighbour* neighbour =
             neighbours_.pick(random_, [&](const Neighbour& n) { return n.remote->id == peer; })) {
    drop(now, neighbour->id);
  }
}

Time Membership::poll(Time now) {
  while (!farewells_.empty() && farewells_.begin()->first <= now) {
    refer(now, farewells_.extract(farewells_.begin()).mapped());
  }
  if (now >= review_at_) review(now);
  return std::min({review_at_, farewells_.empty() ? kNever : farewells_.begin()->first, endpoint_.due()});
}

// Each step brings review_at_ forward to when it next has something to do.
void Membership::review(Time now) {
  if (post_ == Post::gateway) keep_gate(now);
  const Tally tally = neighbours_.tally(now);
  if (tally.total() >= kTarget && tally.far >= kShares.far) refusals_ = 0;
  std::erase_if(shunned_, [&](const auto& entry) { return now >= entry.second; });
  guests_.forget_old(now);
  review_at_ = std::min(now + kReviewGap, now < settled_at_ ? settled_at_ : kNever);
  if (post_ == Post::gateway) review_at_ = std::min(review_at_, insist_.due());
  explore(now, tally);
  fill(now, tally);
  thin(now, tally);
  announce_reachable(now);
  dialler_.retry(now, tally.total() == 0, starved_ && post_ != Post::sheltered);
  review_at_ = std::min(review_at_, dialler_.due(now));
}

void Membership::keep_gate(Time now) {
  // The contacts are often the sources, and may have passed this peer on while it was one of a crowd.
  if (insist_.fire(now, kQuietGap, random_)) dialler_.insist_on_contacts(now);
  const auto is_idle = [&](const Neighbour& n) {
    return n.near() && !n.standing.trading && now >= n.since + kStandingTime;
  };
  while (neighbours_.tally(now).near > kNearOfGatewayMax) {
    const Neighbour* idle = neighbours_.pick(random_, is_idle);
    if (idle == nullptr) return;
    drop(now, idle->id);
  }
}

Membership::Aim Membership::aim(Time now) const {
  const bool settled = now >= settled_at_, refused = refusals_ >= kRefusalsMax;
  const std::size_t target = settled ? kTarget : kFirstTarget;
  const std::size_t near = Tally::shares_of(target).near;
  if (post_ == Post::sheltered) return {.sides = {near, settled ? kFarOfSheltered : 0}, .total = 0};
  // A site that holds most of the fleet would swamp the peers outside it, and learns so from their refusals.
  if (refused) return {.sides = {near, kFarMin}, .total = target};
  return {.sides = {near, post_ == Post::gateway ? kFarOfGateway : target - near}, .total = target};
}

// Dials spares while either side of the site's edge is short, and asks for more when they run out.
void Membership::fill(Time now, Tally tally) {
  const Aim wanted = aim(now);
  const Tally expected = dial_spares(now, tally, wanted);
  const bool too_few = expected.total() < wanted.total || expected.far < wanted.sides.far;
  const bool too_few_near = tally.near > 0 && expected.near < wanted.sides.near;
  if (!too_few && !too_few_near) return;
  if (ask_.fire(now, kQuietGap, random_)) {
    const Neighbour* asked = neighbours_.pick(
        random_, [&](const Neighbour& n) { return !is_silent(now, *n.remote) && (too_few || n.near()); });
    if (asked != nullptr) tell(now, *asked, Gossip::Kind::ask);
  }
  review_at_ = std::min(review_at_, ask_.due());
}

Tally Membership::dial_spares(Time now, Tally tally, Aim wanted) {
  const bool insists = (tally.total() < kTooFew || tally.far < kFarMin) && refusals_ >= kRefusalsMax;
  const Tally hopeful = dialler_.hopeful(now);
  Tally expected{tally.near + hopeful.near, tally.far + hopeful.far};
  std::size_t unproven =
      std::ranges::count_if(neighbours_.all(), [](const Neighbour& n) { return n.said_near && !n.near(); });
  if (site_.empty()) unproven += hopeful.near;
  const auto dial = [&](bool near) {
    const std::size_t limit = near || post_ == Post::gateway ? kLimit : kFull;
    if (expected.total() >= limit || !dialler_.dial_spare(now, near, insists ? kInsists : 0)) return false;
    expected.add(near);
    if (near && site_.empty()) ++unproven;
    return true;
  };
  for (;;) {
    const bool short_in_all = expected.total() < wanted.total;
    if (expected.near < wanted.sides.near && unproven < kUnprovenMax && dial(true)) continue;
    if ((expected.far < wanted.sides.far || short_in_all) && dial(false)) continue;
    if (post_ == Post::alone && short_in_all && dial(true)) continue;
    return expected;
  }
}

void Membership::thin(Time now, Tally tally) {
  if (tally.total() <= kPlenty) return;
  if (thin_.fire(now, kQuietGap, random_)) {
    const Neighbour* spare = neighbours_.pick(random_, [&](const Neighbour& n) { return can_spare(now, n, tally); });
    if (spare != nullptr) tell(now, *spare, Gossip::Kind::part);
  }
  review_at_ = std::min(review_at_, thin_.due());
}

// While starved, trades idle neighbours for new ones.
void Membership::explore(Time now, Tally tally) {
  if (!starved_) {
    explore_ = Backoff(kExploreGapFirst);
    return;
  }
  if (explore_.due() == kNever) explore_.restart(now);
  if (explore_.fire(now, kExploreGap, random_)) {
    const Neighbour* idle = neighbours_.pick(random_, [&](const Neighbour& n) { return can_spare(now, n, tally); });
    if (idle != nullptr && tally.total() > kPlenty) drop(now, idle->id);
    for (std::size_t i = 0; i < kExploreDials && tally.total() < kFull; ++i) {
      if (post_ == Post::sheltered || !dialler_.dial_spare(now, false, 0)) dialler_.dial_spare(now, true, 0);
    }
    if (const Neighbour* asked = neighbours_.pick(random_, [](const Neighbour&) { return true; })) {
      tell(now, *asked, Gossip::Kind::ask);
    }
  }
  review_at_ = std::min(review_at_, explore_.due());
}

// A neighbour takes this peer to be reachable if it dialled it, and to be behind a NAT if not. This corrects it.
void Membership::announce_reachable(Time now) {
  if (now < announce_at_ || now - kTrialTime < settled_at_) return;
  announce_at_ = now + kReviewGap;
  const auto called_from_outside = [&](const Neighbour& n) {
    return !n.remote->dialled && !n.invited && !n.near() && now >= n.since + kTrialTime;
  };
  const bool reachable = std::ranges::count_if(neighbours_.all(), called_from_outside) >= 2;
  for (Neighbour& neighbour : neighbours_.all()) {
    if (!(reachable ? neighbour.remote->dialled : neighbour.invited) || neighbour.announcements == kAnnouncements)
      continue;
    ++neighbour.announcements;
    tell(now, neighbour, reachable ? Gossip::Kind::reachable : Gossip::Kind::invited);
  }
}

}  // namespace kestrel::membership
