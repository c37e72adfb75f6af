#include "net/membership/contacts.hpp"

#include <cassert>
#include <utility>

namespace kestrel::membership {
namespace {

// Reports to children can keep the allowance in debt for a whole transfer, and news must not wait that long.
constexpr Duration kNewsGapMax = 1500ms;
constexpr Duration kSilentTime = 5s, kUnheardTime = 35s;
constexpr Duration kQuietSilentTime = 15s, kQuietUnheardTime = 105s;  // to replace a lifeline costs more than to wait
// A newcomer can do nothing until it has heard of other peers, so those copies do not wait for a receipt.
constexpr Duration kPeersGap = 50ms;
constexpr std::size_t kRepeatedPeersMax = 5;  // of each kind: a crowd makes these copies most of what is sent
// Eleven copies, which all of 5,000 contacts need at 30% loss, fit in ten seconds.
constexpr Duration kGapMin = 25ms, kGapMax = 700ms, kLongGapMax = 1500ms, kSilentGap = 10s;
constexpr Duration kAllowanceWait = 20ms;

}  // namespace

bool is_silent(Time now, const link::Remote& remote) {
  if (remote.vigil == link::Vigil::dormant) return false;
  const Duration unheard = now - std::max(remote.heard_at, remote.woken_at) - remote.rtt;
  return remote.unanswered_since <
             now - (remote.vigil == link::Vigil::quiet ? kQuietSilentTime : kSilentTime) - remote.rtt ||
         unheard > (remote.is_quiet() ? kQuietUnheardTime : kUnheardTime);
}

Contact& Contacts::add(Time now, link::ConnectionId id) {
  const link::Remote& remote = endpoint_.remote(id);
  by_id_[short_id(remote.id)] = id;
  Contact& contact = entries_[id].contact = {.id = id, .remote = &remote, .connected_at = now, .since = now};
  // Until it says otherwise, the end that was dialled is taken to be open.
  (remote.dialled ? contact.theirs : contact.own).access = Access::open;
  return contact;
}

void Contacts::remove(link::ConnectionId id) {
  Entry& entry = entries_.at(id);
  set_timer(entry, kNever);
  const auto known = by_id_.find(short_id(entry.contact.remote->id));
  if (known != by_id_.end() && known->second == id) by_id_.erase(known);
  entries_.erase(id);
}

Contact* Contacts::find(link::ConnectionId id) {
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : &found->second.contact;
}

bool Contacts::is_neighbour(link::ConnectionId id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.contact.neighbour;
}

Contact* Contacts::find(ShortId id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : find(found->second);
}

const Contact* Contacts::find(Time now, const link::Address& address) const {
  for (const auto& [id, entry] : entries_) {
    if (entry.contact.remote->address == address && !is_silent(now, *entry.contact.remote)) return &entry.contact;
  }
  return nullptr;
}

std::vector<Contact*> Contacts::all() {
  std::vector<Contact*> contacts;
  contacts.reserve(entries_.size());
  for (auto& [id, entry] : entries_) contacts.push_back(&entry.contact);
  return contacts;
}

void Contacts::say(Time now, Contact& contact, const Terms& terms) {
  if (terms == contact.own) return;
  assert(terms.round >= contact.own.round);
  if (terms.round != contact.own.round) contact.since = now;
  contact.own = terms;
  contact.said_at = now;
  begin(now, entries_.at(contact.id));
}

void Contacts::turn_away(Time now, Contact& contact, const Terms& terms) {
  entries_.at(contact.id).with_peers = true;
  say(now, contact, terms);
}

bool Contacts::hear(Time now, Contact& contact, const Gossip& gossip) {
  Entry& entry = entries_.at(contact.id);
  endpoint_.send(now, contact.id, Gossip{.kind = Gossip::Kind::receipt, .serial = gossip.serial}.encode());
  if (gossip.serial <= entry.serial_heard) return false;
  entry.serial_heard = gossip.serial;
  contact.theirs = gossip.terms;
  return true;
}

void Contacts::on_receipt(Contact& contact, std::uint32_t serial) {
  Entry& entry = entries_.at(contact.id);
  if (serial != entry.serial || serial == entry.serial_confirmed) return;
  entry.serial_confirmed = serial;
  entry.news_confirmed = entry.news_sent;
  entry.with_peers = false;
  set_timer(entry, kNever);
  offer_news(contact);
}

bool Contacts::has_heard(const Contact& contact) const {
  const Entry& entry = entries_.at(contact.id);
  return entry.serial == entry.serial_confirmed;
}

bool Contacts::is_owed_news(const Entry& entry) const {
  const Contact& contact = entry.contact;
  return entry.news_confirmed < news_end_ && !contact.neighbour && (contact.own.keeps || contact.theirs.keeps);
}

void Contacts::set_news_end(std::uint64_t end) {
  if (std::exchange(news_end_, end) == end) return;
  for (auto& [id, entry] : entries_) {
    if (is_owed_news(entry)) queue(entry);
  }
}

void Contacts::offer_news(const Contact& contact) {
  Entry& entry = entries_.at(contact.id);
  if (is_owed_news(entry) && entry.serial == entry.serial_confirmed) queue(entry);
}

void Contacts::queue(Entry& entry) {
  if (!std::exchange(entry.queued, true)) news_queue_.push_back(entry.contact.id);
}

// Starts on a new serial, with no news, so that terms are never held up by the allowance. Their receipt brings any
// news.
void Contacts::begin(Time now, Entry& entry) {
  ++entry.serial;
  entry.news_sent = entry.news_confirmed;
  entry.gap = entry.with_peers ? kPeersGap : entry.contact.remote->rtt + kGapMin;
  send(now, entry, entry.with_peers ? enclosures_.peers_for(now, entry.contact) : Gossip{});
}

// Each copy of a serial must hold the same news, since the receiver reads only one.
void Contacts::send_news(Time now, Entry& entry) {
  Enclosures::News news = enclosures_.news(entry.contact.id, entry.news_confirmed, Gossip::kNewsBytesMax);
  if (entry.news_sent == entry.news_confirmed) entry.gap = entry.contact.remote->rtt + kGapMin;
  if (std::exchange(entry.news_sent, news.end) != news.end) ++entry.serial;
  entry.with_peers = false;
  send(now, entry, {.news = std::move(news.bytes)});
}

void Contacts::send(Time now, Entry& entry, Gossip gossip) {
  const Contact& contact = entry.contact;
  gossip.kind = Gossip::Kind::terms;
  gossip.serial = entry.serial;
  gossip.terms = contact.own;
  endpoint_.send(now, contact.id, gossip.encode());
  // A handshake that lost some copies overstates the round trip by seconds.
  set_timer(entry, now + (is_silent(now, *contact.remote) ? kSilentGap : std::min(entry.gap, kLongGapMax)));
  entry.gap = std::min(2 * entry.gap, std::max(kGapMax, 2 * contact.remote->rtt));
}

bool Contacts::put_unaware_first() {
  const auto found = std::ranges::find_if(news_queue_, [&](link::ConnectionId id) {
    const auto entry = entries_.find(id);
    return entry != entries_.end() && is_owed_news(entry->second) && entry->second.contact.theirs.need == Need::none;
  });
  if (found == news_queue_.end()) return false;
  std::iter_swap(news_queue_.begin(), found);
  return true;
}

Time Contacts::poll(Time now) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    Entry& entry = entries_.at(timers_.begin()->second);
    set_timer(entry, kNever);
    if (entry.news_sent > entry.news_confirmed) {
      queue(entry);
    } else {
      Gossip gossip =
          entry.with_peers && allowance_.may_borrow(now) ? enclosures_.peers_for(now, entry.contact) : Gossip{};
      for (auto* list : {&gossip.near, &gossip.far}) list->resize(std::min(list->size(), kRepeatedPeersMax));
      send(now, entry, std::move(gossip));
    }
  }
  bool is_excused = now >= news_due_ && put_unaware_first();
  if (now >= news_due_) news_due_ = now + kNewsGapMax;
  for (; !news_queue_.empty() && (std::exchange(is_excused, false) || allowance_.may_borrow(now));
       news_queue_.pop_front()) {
    const auto found = entries_.find(news_queue_.front());
    if (found == entries_.end()) continue;
    Entry& entry = found->second;
    entry.queued = false;
    if (is_owed_news(entry) || entry.news_sent > entry.news_confirmed) send_news(now, entry);
  }
  return std::min(timers_.empty() ? kNever : timers_.begin()->first,
                  news_queue_.empty() ? kNever : now + kAllowanceWait);
}

void Contacts::set_timer(Entry& entry, Time at) {
  timers_.erase({std::exchange(entry.repeat_at, at), entry.contact.id});
  if (at != kNever) timers_.emplace(at, entry.contact.id);
}

}  // namespace kestrel::membership
