#include "net/membership/dialler.hpp"

namespace kestrel::membership {
namespace {

// Everything waits for the first contact, so at first its copies never grow far apart.
constexpr link::DialOptions kEagerDial{.gap_max = 200ms, .note = kFirstContact};
constexpr link::DialOptions kContactDial{.note = kFirstContact};
// A first contact that stays silent may be drowning in dials.
constexpr link::DialOptions kPatientContactDial{.gap_first = 2s, .gap_max = 2s, .note = kFirstContact};
constexpr link::DialOptions kQuietDial{.gap_first = 1s, .gap_max = 2s};
// A copy costs as much as five minutes of a lifeline.
constexpr link::DialOptions kRestingDial{.gap_first = 2 * link::kDialTime, .gap_max = 2 * link::kDialTime};
constexpr std::size_t kContactsAtOnce = 4, kNewContactsMax = 40;
constexpr unsigned kSparePortEvery = 3;  // dials of a silent first contact

constexpr Duration kHopeTime = 400ms;  // and two round trips
constexpr Duration kNatTime = 2min;
constexpr Duration kAllowanceGap = 2s;
constexpr int kAllowanceBurst = 160;
constexpr unsigned kFailuresMax = 24;

// An ask and its introduction both arrive about half of the time at 30% loss.
constexpr unsigned kAsksMax = 4;
constexpr int kAsksOfContactsMax = 5;  // at a time
constexpr Duration kAskGapMin = 50ms;

constexpr Duration kAloneGap = 1s, kLongAloneTime = 2min;
constexpr Duration kStarvedRetryGap = 4s, kRetryGap = 60s;
constexpr Duration kStarvedReconnectGap = 10s, kStarvedRevisitGap = 20s, kIdleGap = 10min;
constexpr int kAgeForGap = 10, kAloneForGap = 600;
constexpr std::size_t kMissingAtOnce = 8;  // when one has come back, others probably have too

}  // namespace

Dialler::FirstContact* Dialler::find_first_contact(const link::Address& address) {
  const auto found = std::ranges::find(first_contacts_, address, &FirstContact::address);
  return found == first_contacts_.end() ? nullptr : &*found;
}

bool Dialler::is_first_contact(const link::Address& address) const {
  return std::ranges::count(first_contacts_, address, &FirstContact::address) != 0;
}

Time Dialler::silent_since(const link::Address& address) const {
  const auto found = std::ranges::find(first_contacts_, address, &FirstContact::address);
  return found == first_contacts_.end() ? kNever : found->silent_since;
}

std::vector<link::Address> Dialler::first_contacts(std::size_t count_max) {
  std::vector<link::Address> chosen;
  std::ranges::transform(first_contacts_, std::back_inserter(chosen), &FirstContact::address);
  keep_random(chosen, count_max, random_);
  return chosen;
}

void Dialler::set_first_contacts(Time now, const std::vector<link::Address>& addresses) {
  std::vector<FirstContact> updated;
  std::vector<link::Address> added;
  for (const link::Address& address : addresses) {
    const FirstContact* known = find_first_contact(address);
    updated.push_back(known != nullptr ? *known : FirstContact{address});
    if (known == nullptr && added.size() < kNewContactsMax) added.push_back(address);
  }
  first_contacts_ = std::move(updated);
  for (std::size_t i = 0; i < added.size(); ++i) dial(now, added[i], i < kContactsAtOnce ? kEagerDial : kContactDial);
  if (added.empty()) return;
  reconnect_.restart(now);
  missed_at_ = now;
}

void Dialler::add_spare(const Record& record, bool near, link::ConnectionId teller) {
  (near ? near_spares_ : far_spares_).add({record, teller}, random_);
}

void Dialler::add_missing(Time now, const link::Address& address, bool near) {
  if (FirstContact* first = find_first_contact(address)) {
    first->unanswered = std::max(first->unanswered, 1U);
    reconnect_.restart(now);
  }
  // Whoever chose another way sees to that.
  if (address.way == 0) (near ? near_missing_ : far_missing_).add({address}, random_);
  retry_.restart(now);
  missed_at_ = now;
}

std::vector<link::Address> Dialler::missing() const {
  std::vector<link::Address> addresses;
  for (const auto* pool : {&far_missing_, &near_missing_}) {
    for (const Missing& each : pool->all()) {
      if (!is_first_contact(each.address)) addresses.push_back(each.address);
    }
  }
  return addresses;
}

Dialler::Origin Dialler::on_connected(Time now, const link::Remote& remote) {
  const bool was_near = near_missing_.remove(remote.address), was_far = far_missing_.remove(remote.address);
  Origin origin{.missing = was_near || was_far};
  if (FirstContact* first = find_first_contact(remote.address)) {
    origin.missing = origin.missing || first->unanswered > 0;
    *first = {remote.address};
  }
  for (Attempt& attempt : attempts_) {
    if (attempt.address != remote.address) continue;
    attempt.answered = true;
    origin.said_near = attempt.near;
    origin.dialled_lately = true;
  }
  failures_ = 0;
  if (remote.dialled) rtt_min_ = rtt_ == Duration{} ? remote.rtt : std::min(rtt_min_, remote.rtt);
  if (remote.dialled) rtt_ = rtt_ == Duration{} ? remote.rtt : (3 * rtt_ + remote.rtt) / 4;
  if (origin.missing) dial_missing(now, kMissingAtOnce, {});
  return origin;
}

bool Dialler::on_deferred(Time now, const link::Address& address, Duration wait) {
  if (FirstContact* first = find_first_contact(address)) {
    *first = {.address = address, .come_back_at = now + from_seconds(to_seconds(wait) * (1 + random_.uniform()))};
  }
  bool as_first_contact = false;
  for (Attempt& attempt : attempts_) {
    if (attempt.address == address && !std::exchange(attempt.answered, true))
      as_first_contact = attempt.as_first_contact;
  }
  return as_first_contact;
}

bool Dialler::dial(Time now, const link::Address& address, const link::DialOptions& options, bool near) {
  const auto is_under_way = [&](const Attempt& attempt) { return attempt.is_fresh(now, address) && !attempt.answered; };
  if (std::ranges::any_of(attempts_, is_under_way) || contacts_.find(now, address) != nullptr) return false;
  link::DialOptions chosen = options;
  if (FirstContact* first = find_first_contact(address)) {
    if (first->come_back_at != kNever && now < first->come_back_at) return false;
    first->come_back_at = kNever;
    first->silent_since = std::min(first->silent_since, now);
    chosen.spare_port = ++first->unanswered % kSparePortEvery == 0;
  }
  endpoint_.dial(now, address, chosen);
  attempts_.push_back({.address = address,
                       .at = now,
                       .hopeful_until = now + std::min(kHopeTime + 2 * rtt_, link::kDialTime),
                       .near = near,
                       .as_first_contact = (options.note & kFirstContact) != 0});
  return true;
}

// Other dials are under way too, and no one of them is urgent. So at most two leave before a reply can come.
link::DialOptions Dialler::quick_dial(std::uint8_t note) const {
  return {.gap_first = std::max(link::DialOptions{}.gap_first, rtt_min_ / 2), .note = note};
}

bool Dialler::dial_on_hearsay(Time now, const link::Address& address, const link::DialOptions& options, bool near) {
  allowance_at_ = std::max(allowance_at_, now - kAllowanceGap * kAllowanceBurst);
  const bool just_tried = std::ranges::any_of(attempts_, [&](const Attempt& a) { return a.is_fresh(now, address); });
  if (allowance_at_ + kAllowanceGap > now || just_tried || !dial(now, address, options, near)) return false;
  allowance_at_ += kAllowanceGap;
  attempts_.back().counts_if_failed = true;
  return true;
}

bool Dialler::fails_often() const { return failures_ >= kFailuresMax; }

bool Dialler::is_discouraged(Time now) {
  if (fails_often()) return !long_shot_.fire(now, kIdleGap, random_);
  long_shot_ = Backoff(kAllowanceGap);
  long_shot_.restart(now);
  return false;
}

bool Dialler::dial_introduced(Time now, const link::Address& address) {
  return !is_discouraged(now) && dial_on_hearsay(now, address, quick_dial(0), false);
}

bool Dialler::dial_advised(Time now, const link::Address& address) {
  return !is_discouraged(now) && dial_on_hearsay(now, address, quick_dial(kFirstContact), false);
}

bool Dialler::dial_spare(Time now, bool near, std::uint8_t note) {
  Pool<Spare>& spares = near ? near_spares_ : far_spares_;
  const bool closed = access_ == Access::closed;
  const auto is_sure = [&](const Spare& spare) {
    return spare.access == Access::open || (near && spare.address.scope() != link::Address::Scope::world);
  };
  const auto has_chance = [&](const Spare& spare) { return !closed || spare.access != Access::filtered; };
  while (!spares.all().empty() && allowance_at_ + kAllowanceGap <= now) {
    std::optional<Spare> spare = closed || fails_often() ? spares.take(random_, is_sure) : std::nullopt;
    if (!spare && !is_discouraged(now)) spare = spares.take(random_, has_chance);
    if (!spare) return false;
    if (dial_known(now, *spare, near, note)) return true;
  }
  return false;
}

bool Dialler::dial_known(Time now, const Spare& peer, bool near, std::uint8_t note) {
  if (!dial_on_hearsay(now, peer.address, quick_dial(note), near)) return false;
  if (access_ == Access::closed || peer.access == Access::open || !may_ask(now, peer.teller)) return true;
  // Most peers of unknown access answer by themselves, and an introduction would double the handshake.
  Attempt& attempt = attempts_.back();
  attempt.id = peer.id;
  attempt.teller = peer.teller;
  attempt.ask_at = peer.access == Access::filtered ? now : now + kAskGapMin + 2 * rtt_;
  return true;
}

// A contact that has turned this peer away is probably introducing a whole crowd. A few neighbours can do the rest.
bool Dialler::may_ask(Time now, link::ConnectionId teller) const {
  const auto burdens_contact = [&](const Attempt& attempt) {
    return !attempt.answered && now < attempt.hopeful_until && attempt.teller != link::ConnectionId{} &&
           !contacts_.is_neighbour(attempt.teller);
  };
  return contacts_.is_neighbour(teller) || std::ranges::count_if(attempts_, burdens_contact) < kAsksOfContactsMax;
}

void Dialler::follow_up(Time now, Attempt& attempt) {
  if (attempt.answered) return;
  if (now >= attempt.hopeful_until && std::exchange(attempt.counts_if_failed, false)) ++failures_;
  if (now < attempt.ask_at) return;
  endpoint_.send(now, attempt.teller, Gossip{.kind = Gossip::Kind::introduce, .subject = {attempt.id}}.encode());
  attempt.ask_at = ++attempt.asks == kAsksMax ? kNever : now + attempt.asks * std::max(kAskGapMin, rtt_);
}

void Dialler::dial_first_contacts(Time now, std::size_t count, const link::DialOptions& options, bool only_silent) {
  for (const link::Address& address : first_contacts(first_contacts_.size())) {
    const bool fits = !endpoint_.is_own(address) && (!only_silent || find_first_contact(address)->unanswered > 0);
    if (count > 0 && fits && dial(now, address, options)) --count;
  }
}

void Dialler::dial_missing(Time now, std::size_t count, const link::DialOptions& options) {
  std::vector<link::Address> chosen = missing();
  keep_random(chosen, count, random_);
  for (const link::Address& address : chosen) {
    dial(now, address, options);
    if (contacts_.find(now, address) == nullptr && !endpoint_.is_own(address)) continue;
    near_missing_.remove(address);
    far_missing_.remove(address);
  }
}

void Dialler::retry(Time now, Situation situation) {
  std::erase_if(attempts_, [&](const Attempt& attempt) { return now >= attempt.at + kNatTime; });
  for (Attempt& attempt : attempts_) follow_up(now, attempt);
  for (FirstContact& first : first_contacts_) {
    if (now < first.come_back_at) continue;
    first.come_back_at = kNever;
    if (situation.lonely) dial(now, first.address, quick_dial(kFirstContact));
  }
  if (!situation.alone || company_at_ == kNever) company_at_ = now;
  if (situation.alone) {
    if (!retry_.fire(now, kAloneGap, random_)) return;
    // Over many lossy hops, only one copy in thirty is answered.
    const Duration gap =
        std::clamp((now - company_at_) / kAloneForGap, kEagerDial.gap_max, kPatientContactDial.gap_max);
    dial_first_contacts(now, kContactsAtOnce, {.gap_first = gap, .gap_max = gap, .note = kFirstContact}, false);
    if (hopeful(now).total() <= kContactsAtOnce)
      dial_missing(now, 1, now - company_at_ < kLongAloneTime ? link::DialOptions{} : kQuietDial);
    return;
  }
  if (std::exchange(woken_, false) && situation.lonely)
    dial_first_contacts(now, kContactsAtOnce, quick_dial(kFirstContact), false);
  if (situation.resting) return retry_resting(now);
  // What has been gone for long is unlikely to be back in the next minute.
  const Duration idle_gap = std::clamp((now - missed_at_) / kAgeForGap, kRetryGap, kIdleGap);
  if (retry_.fire(now, situation.starved ? kStarvedRetryGap : idle_gap, random_)) dial_missing(now, 1, kQuietDial);
  if (reconnect_.fire(now, situation.starved ? kStarvedReconnectGap : idle_gap, random_)) {
    dial_first_contacts(now, kContactsAtOnce, kPatientContactDial, true);
  }
  // Parts of a fleet that have never met have nobody to miss, but they share their first contacts.
  if (revisit_.fire(now, kIdleGap, random_)) dial_first_contacts(now, 1, kContactDial, false);
  if (!situation.starved) complain_ = Backoff(kStarvedRevisitGap);
  if (situation.starved && complain_.due() == kNever) complain_.restart(now);
  if (situation.starved && complain_.fire(now, kIdleGap, random_)) dial_first_contacts(now, 1, kContactDial, false);
}

// Its lifelines bring it news, so only a split fleet is left to mend, and any one of its members can do that.
void Dialler::retry_resting(Time now) {
  retry_ = Backoff(kRetryGapFirst);
  const Duration gap = std::clamp(now - missed_at_, kRetryGap, kIdleGap);
  if (!rested_.fire(now, gap, random_)) return;
  dial_first_contacts(now, kContactsAtOnce, kRestingDial, true);
  dial_missing(now, 1, kRestingDial);
}

// One that has not been answering is left to retry_resting.
void Dialler::dial_lifeline(Time now, bool all) {
  for (const link::Address& address : first_contacts(first_contacts_.size())) {
    if (endpoint_.is_own(address) || (!all && find_first_contact(address)->unanswered > 1)) continue;
    if (dial(now, address, kQuietDial) && !all) return;
  }
}

Tally Dialler::hopeful(Time now) const {
  Tally tally;
  for (const Attempt& attempt : attempts_) {
    if (!attempt.answered && now < attempt.hopeful_until) tally.add(attempt.near);
  }
  return tally;
}

Tally Dialler::unanswered(Time now) const {
  Tally tally;
  for (const Attempt& attempt : attempts_) {
    if (attempt.is_fresh(now, attempt.address) && !attempt.answered) tally.add(attempt.near);
  }
  return tally;
}

Time Dialler::due(Time now) const {
  Time due = retry_.due();
  for (const Attempt& attempt : attempts_) {
    if (attempt.answered) continue;
    due = std::min({due, attempt.ask_at, now < attempt.hopeful_until ? attempt.hopeful_until : kNever});
  }
  for (const FirstContact& first : first_contacts_) due = std::min(due, first.come_back_at);
  return due;
}

}  // namespace kestrel::membership
