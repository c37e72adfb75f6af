// What Membership does about one contact: its arrival, its messages, and its becoming a neighbour.
#include "net/membership/membership.hpp"

#include "net/link/hello.hpp"

#include <cassert>
#include <cmath>

#include "net/membership/limits.hpp"

namespace kestrel::membership {
namespace {

// Even when full. It is more than the share inside, or the last members of a busy site would find no room there.
constexpr Tally kAlwaysTaken{.near = 27, .far = kShares.far};
constexpr std::size_t kFarMax = 36;
constexpr std::size_t kAffordableForBridgeDial = 20, kAdvisedDials = 4;
// A link affords the square root of its rate over this: 5 neighbours at 100 kbit/s, 15 at 1 Mbit/s and 32 at 4. To meet
// one takes about 7 kB.
constexpr double kNeighbourRate = 500;
constexpr std::size_t kAffordableMin = 4;
// A holder is worth dialling if it gives so many times the present rate, and soon makes up for the handshake.
constexpr double kWorthMoving = 1.5, kHandshakeRate = 2000;
constexpr std::size_t kSavedMax = 128, kHeardNearbyMax = 4096, kGreeters = 4;

constexpr Duration kSettleTime = 500ms;  // and three round trips
constexpr Duration kInsistGapMax = 4s, kHungerGapMax = 4s;
constexpr Duration kPeersGap = 25ms, kPeersGapInDebt = 10s, kAskedAgainWithin = 10s;
constexpr int kPeersCopies = 4;
constexpr Duration kWaitMin = 150ms, kWaitMax = 60s;  // that a deferral asks for

// A member cannot have this peer dial a group, or a port on this machine that is not its own to name.
bool is_dialable(const link::Address& address, const link::Address& teller) {
  return address.is_unicast() && (!address.is_loopback() || teller.is_loopback());
}

}  // namespace

Membership::Membership(link::Endpoint& endpoint, Surroundings& surroundings, std::string site, std::uint64_t seed)
    : endpoint_(endpoint),
      surroundings_(surroundings),
      site_(std::move(site)),
      random_(seed),
      dialler_(endpoint, contacts_, random_.next()),
      directory_(neighbours_, random_.next()) {
  site_.resize(std::min(site_.size(), link::kSiteBytesMax));
}

// ---- What the rest of the peer says ----

void Membership::set_contacts(Time now, const std::vector<link::Address>& contacts) {
  dialler_.set_first_contacts(now, contacts);
  review_at_ = now;
}

// The missing are saved too, or an outage would erase the only ways to the rest of the fleet.
std::vector<link::Address> Membership::worth_saving() const {
  std::vector<link::Address> addresses;
  for (const Neighbour& neighbour : neighbours_.all()) {
    const bool can_dial = neighbour.standing.near || neighbour.contact->theirs.access != Access::closed;
    if (can_dial && neighbour.remote().address.way == 0 && addresses.size() < kLimit)
      addresses.push_back(neighbour.remote().address);
  }
  std::ranges::copy(dialler_.missing(), std::back_inserter(addresses));
  addresses.resize(std::min(addresses.size(), kSavedMax));
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  return addresses;
}

void Membership::add_saved(Time now, const std::vector<link::Address>& addresses) {
  std::vector<link::Address> chosen = addresses;
  keep_random(chosen, kSavedMax, random_);
  for (std::size_t i = 0; i < chosen.size(); ++i) {
    // The rest are dialled at the link's pace, and only if they are needed.
    if (i < kDialsAtOnce) dialler_.dial(now, chosen[i]);
    if (i >= kDialsAtOnce) dialler_.add_spare({.access = Access::open, .address = chosen[i]}, false);
    dialler_.add_missing(now, chosen[i], false);
  }
  review_at_ = now;
}

void Membership::add_nearby(const link::Address& address) {
  dialler_.add_spare({.access = Access::open, .address = address}, true);
  review_at_ = kLongAgo;
  if (heard_nearby_.size() == kHeardNearbyMax) heard_nearby_.clear();
  if (!heard_nearby_.insert(address).second || !resting_) return;
  // It may be a courier, which rests too. A whole site hears its beacon, and a few are enough to meet it.
  const std::size_t others =
      std::max<std::size_t>(heard_nearby_.size(), std::ranges::count_if(neighbours_.all(), &Neighbour::near));
  if (random_.below(others) < kGreeters) newcomers_.push_back(address);
}

void Membership::set_own_addresses(std::vector<link::Address> addresses) {
  if (addresses != own_addresses_) heard_nearby_.clear();
  own_addresses_ = std::move(addresses);
  tend_soon();
}

void Membership::set_standing(Time now, link::ConnectionId connection, Standing standing) {
  Neighbour* neighbour = neighbours_.find(connection);
  if (neighbour == nullptr) return;
  if (standing.near != neighbour->standing.near) review_at_ = kLongAgo;
  if (standing.trading) neighbour->traded_at = now;
  if (!standing.near) directory_.on_spare(now, *neighbour->contact, standing.spare);
  neighbour->standing = standing;
}

void Membership::set_post(Time now, Post post) {
  if (std::exchange(post_, post) == post) return;
  if (post == Post::gateway) {
    insist_on_first_contacts(now);
    insist_.restart(now);
    ask_.restart(now);
  }
  review_at_ = now;
  tend_soon();
}

void Membership::set_supply(Time now, bool supplied, bool is_short) {
  supplied_ = supplied;
  if (std::exchange(short_, is_short) || !is_short || post_ != Post::gateway) return;
  insist_.restart(now);
  ask_.restart(now);
  review_at_ = now;
}

void Membership::set_need(Need need, double remaining_bytes) {
  needed_bytes_ = need == Need::none ? 0 : std::max(needed_bytes_, remaining_bytes);
  const double share = needed_bytes_ > 0 ? remaining_bytes / needed_bytes_ : 1;
  const auto remaining = static_cast<std::uint8_t>(std::max(1.0, std::ceil(share * Terms::kRemainingMax)));
  if (std::exchange(remaining_, remaining) != remaining && takes_turns_) tend_soon();
  if (std::exchange(need_, need) != need) tend_soon();
}

void Membership::set_hunger(Time now, std::optional<double> rate) {
  hunger_ = post_ == Post::sheltered || on_cast_ ? std::nullopt : rate;
  if (!hunger_) return hunger_gap_.restart(now);
  if (!hunger_gap_.fire(now, kHungerGapMax, random_)) return;
  const auto is_live = [&](const Neighbour& n) { return !is_silent(now, n.remote()); };
  if (const Neighbour* asked = neighbours_.pick(random_, is_live)) {
    const Gossip ask{.kind = Gossip::Kind::hunger,
                     .rate = static_cast<std::uint64_t>(kWorthMoving * *rate + kHandshakeRate)};
    endpoint_.send(now, asked->contact->id, ask.encode());
  }
}

void Membership::set_link_rate(double rate) {
  endpoint_.set_link_rate(on_cast_ ? kOnCastLinkRate : rate);
  link_rate_ = rate;
  const auto affordable =
      static_cast<std::size_t>(std::clamp<double>(std::sqrt(rate / kNeighbourRate), kAffordableMin, kLimit));
  if (std::exchange(affordable_, affordable) < affordable) review_at_ = kLongAgo;
}

// A crowd's handshakes would take the channel from the cast. So each member repeats them slowly, and only until it has
// a few neighbours.
void Membership::set_on_cast(bool on_cast, bool awaits_key) {
  awaits_key_ = awaits_key;
  if (std::exchange(on_cast_, on_cast) != on_cast) set_link_rate(link_rate_);
  const bool quiet = on_cast && !awaits_key && post_ != Post::gateway &&
                     std::cmp_greater_equal(std::ranges::count_if(neighbours_.all(), &Neighbour::near), kOnCastMin);
  if (!std::exchange(quiet_, quiet) && quiet) endpoint_.stop_repeating_dials();
}

void Membership::set_upload(Time now, const Upload& upload) {
  upload_ = upload;
  allowance_.set_upload(now, upload);
}

void Membership::seek(Time now, const link::PeerId& peer, const link::Address& address) {
  if (Contact* contact = contacts_.find(short_id(peer))) {
    propose(now, *contact);
  } else {
    dialler_.dial(now, address, {.note = kInsists});
  }
  if (post_ != Post::alone) return;
  // Among sites, most of its neighbours serve no outsiders and the rest do so through thin links. So it needs its
  // first contacts as much as a gateway does.
  if (insist_.due() == kNever) insist_.restart(now);
  if (insist_.fire(now, supplied_ ? kQuietGap : kInsistGapMax, random_) && !supplied_) insist_on_first_contacts(now);
}

bool Membership::is_dependent(link::ConnectionId connection) {
  const Contact* contact = contacts_.find(connection);
  return contact != nullptr && (contact->theirs.access == Access::closed || contact->theirs.need != Need::none);
}

void Membership::leave(Time now) {
  for (const Contact* contact : contacts_.all()) endpoint_.close(now, contact->id);
}

Time Membership::poll(Time now) {
  if (now >= tend_at_) tend(now);
  if (now >= review_at_ && quiet_ && need_ != Need::starved) review_at_ = now + kOnCastGap;
  if (now >= review_at_) review(now);
  const Time contacts_due = contacts_.poll(now);
  return std::min({review_at_, tend_at_, contacts_due, endpoint_.due()});
}

// ---- Arrivals and departures ----

bool Membership::has_own_label(const link::Remote& remote) const { return !site_.empty() && remote.site == site_; }

bool Membership::seems_inside(Time now, const link::Remote& remote) const {
  return has_own_label(remote) && neighbours_.tally_by_distance(now).near > 0;
}

link::Reception Membership::screen(Time now, const link::Remote& caller) {
  const bool has_room = contacts_.size() < Contacts::kSizeMax;
  const bool last_call = (caller.note & link::kLastCall) != 0;
  // Replies to a crowd may be overflowing a thin link, which a deferral gets through far more often.
  const bool needs_short_word = last_call && now < crowded_at_ + 2 * link::kDialTime && !seems_inside(now, caller);
  if (!needs_short_word) {
    if (has_room && (allowance_.has_credit(now) || seems_inside(now, caller) || allowance_.excuses(now, caller.id)))
      return {};
    crowded_at_ = now;
  }
  if (!last_call && !allowance_.may_borrow(now)) return {.kind = link::Reception::Kind::ignore};
  return {.kind = link::Reception::Kind::defer,
          .wait = has_room ? std::clamp(allowance_.wait(now), kWaitMin, kWaitMax) : kWaitMax,
          .advice = last_call ? Bytes{} : encode_advice(directory_.advice_for(now, caller))};
}

void Membership::on_deferred(Time now, const link::Address& address, Duration wait, ByteView advice) {
  review_at_ = now;
  if (!dialler_.on_deferred(now, address, wait)) return;
  for (const link::Address& other : parse_advice(advice)) {
    const bool wanted = neighbours_.tally(now).total() + dialler_.hopeful(now).total() <
                        (on_cast_ ? kOnCastMin + 1 : kAdvisedDials + kFarMin);
    if (wanted && affords_dial(now) && is_dialable(other, address))
      dialler_.dial_advised(now, other.heard_from(address));
  }
}

bool Membership::on_connected(Time now, link::ConnectionId connection) {
  const link::Remote& remote = endpoint_.remote(connection);
  const Dialler::Origin origin = dialler_.on_connected(now, remote);
  if (!remote.dialled) allowance_.on_reply_delivered(now, remote.id);
  const bool pressing =
      origin.dialled_lately || remote.dialled || ((remote.note & kInsists) != 0 && others_.waiting == 0);
  const bool stays = make_room(now, remote, pressing);
  Contact& contact = contacts_.add(now, connection);
  contact.called = !remote.dialled && !origin.dialled_lately;
  if (!has_own_label(remote)) reachability_.on_connected(now, remote, contact.called);
  if (!stays || (remote.note & kFirstContact) != 0) directory_.add_guest(now, contact);
  tend_soon();
  if (!stays) {
    contacts_.turn_away(now, contact, {.round = 1, .access = access_for(contact)});
    return false;
  }
  contact.lasting = true;
  settled_at_ = std::min(settled_at_, now + kSettleTime + 3 * remote.rtt);
  Neighbour& neighbour = add_neighbour(now, contact);
  neighbour.said_near = origin.said_near;
  neighbour.bridge = origin.missing && now > settled_at_;
  if (!remote.dialled) send_peers(now, contact);
  return true;
}

bool Membership::make_room(Time now, const link::Remote& remote, bool pressing) {
  if (neighbours_.all().size() >= kPlenty) evict_dormant(now);
  const Tally tally = neighbours_.tally(now);
  const bool near = has_own_label(remote);
  const bool crowds_out_site = !site_.empty() && !near && tally.far >= kFarMax;
  const bool crowds_gateway = post_ == Post::gateway && near && tally.near >= kNearOfGatewayMax;
  const bool full = tally.total() >= kFull || crowds_out_site || crowds_gateway;
  const bool inside = seems_inside(now, remote);
  if (!pressing && !inside && others_.waiting > 0) return false;  // it would jump the queue
  if (!pressing && !inside && overspent(now)) return false;
  if (!inside && !remote.dialled && tally.total() >= allowance_.neighbours_affordable() && !allowance_.has_credit(now))
    return false;
  if (tally.total() < kPlacesForEachChild * upload_.children) return true;
  if (!pressing && full && tally.side(near) >= kAlwaysTaken.side(near)) return false;
  if (neighbours_.all().size() < kLimit) return true;
  const Neighbour* least = neighbours_.pick(random_, [&](const Neighbour& n) { return is_silent(now, n.remote()); });
  if (least == nullptr) least = neighbours_.pick(random_, [&](const Neighbour& n) { return can_spare(now, n, tally); });
  if (least != nullptr) part(now, *least->contact);
  return least != nullptr;
}

void Membership::on_closed(Time now, link::ConnectionId connection) {
  Contact* contact = contacts_.find(connection);
  if (contact == nullptr) return;
  const link::Remote& remote = *contact->remote;
  const Neighbour* neighbour = neighbours_.find(connection);
  const bool near = neighbour != nullptr && neighbour->standing.near;
  // A dormant one has made room for a newcomer. To dial it again would only displace another.
  const bool needed = (neighbour != nullptr && remote.vigil != link::Vigil::dormant) || contact->own.keeps;
  const bool can_dial = (near || contact->theirs.access != Access::closed) && remote.path() == 0;
  if (needed && can_dial) dialler_.add_missing(now, remote.address, near);
  if (contact->neighbour) remove_neighbour(now, *contact);
  directory_.on_closed(*contact);
  contacts_.remove(connection);
  tend_soon();
}

// The contact stops counting at once, though the link's on_closed comes later.
void Membership::close(Time now, Contact& contact) {
  contact.own.keeps = false;
  endpoint_.close(now, contact.id);
  on_closed(now, contact.id);
}

// ---- Rounds ----

Membership::Neighbour& Membership::add_neighbour(Time now, Contact& contact) {
  assert(!contact.neighbour && contact.own.round % 2 == 0 && contact.own.round == contact.theirs.round);
  contact.neighbour = true;
  ask_.restart(now);
  thin_.restart(now);
  review_at_ = now;
  return neighbours_.add({.contact = &contact,
                          .locality = locality_of(*contact.remote),
                          .since = now,
                          .same_label = has_own_label(*contact.remote)});
}

void Membership::remove_neighbour(Time now, Contact& contact) {
  // One that never got a share of a full uplink has not had its turn.
  if (!upload_.full || neighbours_.find(contact.id)->traded_at != kLongAgo) contact.waiting_since = now;
  contact.neighbour = false;
  neighbours_.remove(contact);
  ask_.restart(now);
  thin_.restart(now);
  review_at_ = now;
}

void Membership::set_round(Time now, Contact& contact, std::uint32_t round) {
  if (contact.neighbour) {
    remove_neighbour(now, contact);
    surroundings_.on_neighbour(now, contact.id, false);
    set_vigil(now, contact, 0);
  }
  Terms terms = contact.own;
  terms.round = round;
  contacts_.say(now, contact, terms);
  tend_soon();
}

void Membership::propose(Time now, Contact& contact) {
  if (contact.own.round % 2 == 1) set_round(now, contact, contact.own.round + 1);
}

void Membership::part(Time now, Contact& contact) {
  assert(contact.neighbour);
  if (is_silent(now, *contact.remote)) return close(now, contact);
  set_round(now, contact, contact.own.round + 1);
}

void Membership::insist(Time now, const link::Address& address, const link::DialOptions& options) {
  if (const Contact* contact = contacts_.find(now, address)) return propose(now, *contacts_.find(contact->id));
  dialler_.dial(now, address, options);
}

void Membership::make_lasting(Time now, Contact& contact) {
  if (!std::exchange(contact.lasting, true)) surroundings_.on_staying(now, contact.id);
}

void Membership::on_terms(Time now, Contact& contact, const Gossip& gossip) {
  const Terms before = contact.theirs;
  if (!contacts_.hear(now, contact, gossip)) return learn(now, contact, gossip);
  const bool moved_inside = contact.theirs.inside != before.inside;
  if (contact.theirs.access != before.access || moved_inside) directory_.on_access(now, contact);
  if (moved_inside && directory_.has_housemate(contact) && allowance_.may_borrow(now))
    endpoint_.send(now, contact.id, peers_for(now, contact).encode());
  if (before.need == Need::none) contact.waiting_since = now;
  if (contact.theirs.keeps) make_lasting(now, contact);
  if (before.rests && !contact.theirs.rests) set_vigil(now, contact, 0);
  on_round(now, contact);
  learn(now, contact, gossip);
  // Whoever is first with a version probably holds it, and may have no other way into the fleet.
  if (!gossip.news.empty() && surroundings_.on_news(now, contact.id, gossip.news) && contact.theirs.keeps) {
    propose(now, contact);
  }
  contacts_.offer_news(contact);
  tend_soon();
}

void Membership::on_round(Time now, Contact& contact) {
  const std::uint32_t round = contact.theirs.round;
  if (round > contact.own.round) {
    if (round == 1 && contact.remote->dialled) ++refusals_;
    const bool agrees = round % 2 == 1 || contact.neighbour || contact.own.need != Need::none ||
                        make_room(now, *contact.remote, others_.waiting == 0);
    set_round(now, contact, agrees ? round : round + 1);
  }
  if (round != contact.own.round || !contact.proposed()) return;
  // The other end began this round afresh before it sent these terms.
  endpoint_.start_afresh(contact.id, round);
  make_lasting(now, contact);
  add_neighbour(now, contact);
  set_vigil(now, contact, 0);
  tend_soon();
  surroundings_.on_neighbour(now, contact.id, true);
}

// ---- Gossip ----

void Membership::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const auto gossip = Gossip::parse(message);
  Contact* contact = contacts_.find(connection);
  if (!gossip || contact == nullptr) return;
  switch (gossip->kind) {
    case Gossip::Kind::ask:
      // Children that do not know each other would each draw a copy.
      if (allowance_.has_credit(now) || (contact->neighbour && now > contact->told_at + kPeersGapInDebt))
        send_peers(now, *contact);
      return;
    case Gossip::Kind::peers:
      informed_ = true;
      unanswered_asks_ = 0;
      return learn(now, *contact, *gossip);
    case Gossip::Kind::terms:
      return on_terms(now, *contact, *gossip);
    case Gossip::Kind::receipt:
      if (resting_ && contact->neighbour) tend_soon();
      return contacts_.on_receipt(*contact, gossip->serial);
    case Gossip::Kind::part: {
      const Tally tally = neighbours_.tally(now);
      const Neighbour* neighbour = neighbours_.find(connection);
      if (neighbour != nullptr && tally.total() > kTarget && can_spare(now, *neighbour, tally)) part(now, *contact);
      return;
    }
    case Gossip::Kind::introduce:
      if (const Contact* other = contacts_.find(gossip->subject.id);
          other != nullptr && ((contact->neighbour && other->neighbour) || allowance_.may_borrow(now))) {
        endpoint_.send(now, other->id, Gossip{.kind = Gossip::Kind::meet, .subject = contact->record()}.encode());
      }
      return;
    case Gossip::Kind::meet:
      return meet(now, *contact, gossip->subject);
    case Gossip::Kind::hunger:
      if (const auto holder = directory_.referral_for(now, *contact, static_cast<double>(gossip->rate)))
        endpoint_.send(now, connection, Gossip{.kind = Gossip::Kind::referral, .subject = *holder}.encode());
      return;
    case Gossip::Kind::referral:
      return follow_referral(now, *contact, gossip->subject);
  }
}

Access Membership::access_for(const Contact& contact) const {
  const Access access = reachability_.access();
  if (access == Access::unknown) return contact.called ? Access::open : access;
  // Others dial an unknown peer anyway, so only those who advise many need to be told.
  const bool advises_many = !contact.neighbour || dialler_.is_first_contact(contact.remote->address);
  return access == Access::open && contact.own.access == Access::unknown && !advises_many ? Access::unknown : access;
}

// Peers behind one NAT can seldom reach each other at its outside, and their Wi-Fi may drop beacons.
std::optional<link::Address> Membership::inside_for(const Contact& contact) const {
  const std::optional<link::Address>& seen_as = contact.remote->seen_as;
  if (!seen_as || !dialler_.is_first_contact(contact.remote->address)) return std::nullopt;
  if (seen_as->is_loopback() || std::ranges::count(own_addresses_, seen_as->ip, &link::Address::ip) > 0)
    return std::nullopt;
  const auto own = std::ranges::find(own_addresses_, link::Address::Scope::private_network, &link::Address::scope);
  return own == own_addresses_.end() ? std::nullopt : std::optional(*own);
}

Gossip Membership::peers_for(Time now, const Contact& contact) {
  const Neighbour* neighbour = neighbours_.find(contact.id);
  return directory_.peers_for(now, contact, neighbour != nullptr ? neighbour->near() : has_own_label(*contact.remote));
}

void Membership::send_peers(Time now, Contact& contact) {
  if (now < contact.told_at + kPeersGap) return;
  // One that has too few others, and asks again soon, has not heard the answer.
  const bool again = now - std::exchange(contact.told_at, now) < kAskedAgainWithin && contact.theirs.keeps;
  const int copies = again && allowance_.has_credit(now) ? kPeersCopies : 1;
  for (int copy = 0; copy < copies; ++copy) endpoint_.send(now, contact.id, peers_for(now, contact).encode());
}

void Membership::tell(Time now, const Contact& contact, Gossip::Kind kind) {
  endpoint_.send(now, contact.id, Gossip{.kind = kind}.encode());
}

void Membership::learn(Time now, const Contact& teller, const Gossip& gossip) {
  if (gossip.near.empty() && gossip.far.empty()) return;
  // Through a bridge it dials a few even with enough neighbours, so that the two parts of a split fleet knit together.
  Neighbour* neighbour = neighbours_.find(teller.id);
  std::size_t extra_dials =
      neighbour != nullptr && std::exchange(neighbour->bridge, false) ? 1 + affordable_ / kAffordableForBridgeDial : 0;
  for (const auto* list : {&gossip.near, &gossip.far}) {
    for (Record record : *list) {
      record.address = record.address.heard_from(teller.remote->address);
      if (!is_dialable(record.address, teller.remote->address) || contacts_.find(record.id) != nullptr) continue;
      if (extra_dials > 0 && dialler_.dial(now, record.address)) --extra_dials;
      dialler_.add_spare(record, list == &gossip.near, teller.id);
    }
  }
  review_at_ = now;
}

void Membership::follow_referral(Time now, const Contact& teller, Record holder) {
  if (!hunger_ || !is_dialable(holder.address, teller.remote->address)) return;
  if (Contact* known = contacts_.find(holder.id)) return propose(now, *known);
  holder.address = holder.address.heard_from(teller.remote->address);
  dialler_.dial_known(now, {holder, teller.id}, false, kInsists);  // its finished children may fill it
  review_at_ = now;
}

// The caller's copies have opened its own NAT, so this dial gets through, and opens this peer's.
void Membership::meet(Time now, const Contact& teller, const Record& caller) {
  if (!is_dialable(caller.address, teller.remote->address) || contacts_.find(caller.id) != nullptr) return;
  const bool has_room = neighbours_.tally(now).total() + dialler_.hopeful(now).total() < kFull && !overspent(now);
  const bool has_chance = access() != Access::closed || caller.access == Access::open;
  if (!has_room || !has_chance || !allowance_.has_credit(now) ||
      !dialler_.dial_introduced(now, caller.address.heard_from(teller.remote->address)))
    return;
  reachability_.on_introduced();
  tend_soon();
}

}  // namespace kestrel::membership
