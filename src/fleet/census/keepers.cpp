#include "fleet/census/keepers.hpp"

#include <utility>

#include "fleet/census/saved.hpp"

namespace kestrel::census {
namespace {

constexpr std::size_t kKeepers = 3;  // and one more if none of them is outside the site
constexpr unsigned kTriesMax = 8;
constexpr Duration kRetryAfter = 2s;
// A peer whose connection closes after less silence than this will find a new keeper, unless it is stopping.
constexpr Duration kSilenceMin = 40s, kUnansweredMin = 3s;
constexpr int kFarewells = 8, kLodgings = 2, kReminders = 3;
constexpr Duration kStartTakes = 5s;  // usually, until a copy is known to be whole

std::uint32_t run_of(const SharedBytes& card) { return Card::parse(*card).value_or(Card{}).stamp.run; }

bool has_lost_a_copy(const Bytes& earlier_card, const PeerStatus& status) {
  const PeerStatus earlier = Card::parse(earlier_card).value_or(Card{}).status;
  const auto lost = [&](const Holding& copy) { return copy.ready() && !status.bears_out(copy, earlier.digest); };
  return earlier.digest == status.digest && !status.all_ready() &&
         (earlier.all_ready() || std::ranges::any_of(earlier.holdings, lost));
}

}  // namespace

void Keepers::set_own(SharedBytes card) {
  const Card parsed = Card::parse(*card).value_or(Card{});
  if (!own_.card && parsed.stamp.lineage.starts > 1) judge_start_at_ = kLongAgo;
  lodges_ = (lodges_ && own_.bad_news) || (own_.card && has_lost_a_copy(*own_.card, parsed.status));
  own_ = {std::move(card), parsed.stamp.serial, is_bad_news(parsed.status)};
  deposit_again();
}

void Keepers::deposit_again() {
  for (auto& [connection, keeper] : keepers_) keeper = {};
  unwilling_.clear();
  due_at_ = kLongAgo;
}

void Keepers::take_on_bad_news() {
  for (const auto& [connection, kept] : kept_) {
    if (kept.bad_news) absentees_.add({.card = kept.card, .gone_since = neighbours_.remote(connection).heard_at});
  }
}

void Keepers::part(Time now) {
  take_on_bad_news();
  parting_.emplace(now, neighbours_, touch_, absentees_);
}

std::vector<link::Address> Keepers::take_contacts_to_dial(Time now) {
  return parting_ ? parting_->take_contacts_to_dial(now) : std::vector<link::Address>{};
}

// Its keepers may be stopping too, so neighbours that are nearer to an anchor also get the farewell.
void Keepers::leave(Time now) {
  std::vector<link::ConnectionId> heirs = own_.card ? absentees_.heirs() : std::vector<link::ConnectionId>{};
  for (const auto& [connection, keeper] : keepers_) {
    if (std::ranges::count(heirs, connection) == 0) heirs.push_back(connection);
  }
  for (const link::ConnectionId heir : heirs) {
    for (int i = 0; i < kFarewells; ++i) neighbours_.send(now, heir, Deposit{own_.card, true});
    neighbours_.set_stopping(heir);
  }
  keepers_.clear();
  own_ = {};
  parting_.reset();
  take_on_bad_news();  // before the connections close
  absentees_.leave(now);
}

void Keepers::add_keeper(link::ConnectionId connection) {
  if (keepers_.try_emplace(connection).second) due_at_ = kLongAgo;
}

void Keepers::summon(Time now, const link::PeerId& id) {
  for (const link::ConnectionId each : neighbours_.with_id(id)) remind(now, each, std::make_shared<const Bytes>());
}

void Keepers::remind(Time now, link::ConnectionId connection, const SharedBytes& card) {
  for (int i = 0; i < kReminders; ++i) neighbours_.send(now, connection, Reminder{.card = card});
}

void Keepers::confront(Time now, link::ConnectionId from, const SharedBytes& card) {
  const Card parsed = Card::parse(*card).value_or(Card{});
  std::vector<SharedBytes> others = absentees_.cards_of(parsed.id);
  for (const link::ConnectionId each : neighbours_.with_id(parsed.id)) {
    if (each == from) continue;
    const auto kept = kept_.find(each);
    if (kept != kept_.end() && run_of(kept->second.card) == parsed.stamp.run) continue;
    if (kept != kept_.end()) others.push_back(kept->second.card);
    remind(now, each, card);
  }
  if (neighbours_.remote(from).id != parsed.id) return;
  for (const SharedBytes& other : others) {
    if (run_of(other) != parsed.stamp.run) remind(now, from, other);
  }
}

// It may come back from a backup, with a count of starts that is lower than on the cards that it left.
void Keepers::on_connected(Time now, link::ConnectionId connection) {
  if (const link::PeerId& id = neighbours_.remote(connection).id; !absentees_.cards_of(id).empty()) summon(now, id);
  absentees_.on_connected();
  due_at_ = kLongAgo;
}

void Keepers::on_closed(Time now, link::ConnectionId connection) {
  std::erase(unwilling_, connection);
  if (keepers_.erase(connection) > 0) due_at_ = kLongAgo;
  const auto kept = kept_.extract(connection);
  const link::Remote& remote = neighbours_.remote(connection);
  const Duration silence = now - remote.heard_at;
  const bool fell_silent = silence >= kSilenceMin || remote.unanswered_since <= now - kUnansweredMin;
  if (!kept) return;
  if (remote.stopped || fell_silent) note_absent(now, {.card = kept.mapped().card, .gone_since = remote.heard_at});
  if (kept.mapped().bad_news) changed_();
}

void Keepers::note_absent(Time now, const Entry& entry) {
  if (absentees_.add(entry)) changed_();
  vouch_(now, entry);
}

void Keepers::on(Time now, link::ConnectionId from, const Deposit& deposit) {
  const auto card = Card::parse(*deposit.card);
  if (!keeps_ || !card || card->id != neighbours_.remote(from).id) return;
  // Bad news may have been handed on, so what follows it must be too.
  const bool follows_bad_news = absentees_.has_bad_news_of(card->id);
  if (absentees_.outdate(*card)) changed_();
  if (!deposit.leaving) confront(now, from, deposit.card);
  if (deposit.leaving) {
    kept_.erase(from);
    return note_absent(now, {.card = deposit.card, .gone_since = neighbours_.remote(from).heard_at});
  }
  if (Kept& kept = kept_[from]; card->stamp.serial > kept.serial) {
    const Kept before =
        std::exchange(kept, {deposit.card, card->stamp.serial, is_bad_news(card->status), card->status.digest});
    if (before.bad_news || kept.bad_news || before.digest != kept.digest) changed_();
    // Its own way to a watcher may be down just now, and its hand-overs may be lost.
    if (follows_bad_news || (before.card && has_lost_a_copy(*before.card, card->status)))
      note_absent(now, {.card = deposit.card, .gone_since = now});
  }
  neighbours_.send(now, from, Receipt{card->stamp.serial});
}

void Keepers::on(Time /*now*/, link::ConnectionId from, const Receipt& receipt) {
  const auto keeper = keepers_.find(from);
  if (keeper != keepers_.end() && receipt.serial == own_.serial) keeper->second.confirmed = true;
}

void Keepers::on(Time now, link::ConnectionId from, const Handover& handover) {
  if (!keeps_) return;
  const auto id_of = [](const SharedBytes& card) {
    return card ? Card::parse(*card).value_or(Card{}).id : link::PeerId{};
  };
  if (id_of(handover.entry.card) == id_of(own_.card)) {
    if (parting_) parting_->on_own_card_returned();
  } else if (absentees_.add(handover.entry)) {
    changed_();
    vouch_(now, handover.entry);
    confront(now, from, handover.entry.card);
  } else {
    absentees_.on_handed_back(*handover.entry.card);
  }
  neighbours_.send(now, from, HandoverReceipt::of(*handover.entry.card));
}

void Keepers::on(Time now, link::ConnectionId from, const HandoverReceipt& receipt) {
  absentees_.on(from, receipt);
  if (parting_) parting_->on(now, receipt);
}

Time Keepers::poll(Time now) {
  if (parting_) return parting_->poll(now, own_.card);
  judge_start(now);
  return std::min({judge_start_at_, deposit_own(now), absentees_.poll(now)});
}

// A copy that an earlier run had may have been lost in between.
void Keepers::judge_start(Time now) {
  if (judge_start_at_ == kLongAgo) judge_start_at_ = now + kStartTakes;
  if (now < judge_start_at_) return;
  judge_start_at_ = kNever;
  if (own_.bad_news && !std::exchange(lodges_, true)) deposit_again();
}

Time Keepers::deposit_own(Time now) {
  if (!own_.card) return kNever;
  if (now < due_at_) return due_at_;
  for (auto next = keepers_.begin(); next != keepers_.end();) {
    const auto& [connection, keeper] = *next;
    const bool unwilling = !keeper.confirmed && keeper.tries == kTriesMax && now >= keeper.retry_at;
    if (unwilling) unwilling_.push_back(connection);
    next = unwilling ? keepers_.erase(next) : std::next(next);
  }
  recruit();

  due_at_ = kNever;
  for (auto& [connection, keeper] : keepers_) {
    if (keeper.confirmed) continue;
    if (now >= keeper.retry_at) {
      neighbours_.send(now, connection, Deposit{own_.card});
      for (int i = 0; lodges_ && i < kLodgings; ++i)
        neighbours_.send(now, connection, Handover{{.card = own_.card, .gone_since = now}});
      keeper.retry_at = now + kRetryAfter * ++keeper.tries;
    }
    due_at_ = std::min(due_at_, keeper.retry_at);
  }
  return due_at_;
}

// A whole site can go dark at once, so one keeper is outside it if any neighbour is.
void Keepers::recruit() {
  const auto recruit_one = [&](bool elsewhere) {
    std::vector<link::ConnectionId> pool = neighbours_.all();
    std::erase_if(pool, [&](link::ConnectionId connection) {
      return keepers_.contains(connection) || std::ranges::count(unwilling_, connection) > 0 ||
             (elsewhere && !neighbours_.elsewhere(connection));
    });
    return !pool.empty() && keepers_.try_emplace(pool[neighbours_.random().below(pool.size())]).second;
  };
  if (std::ranges::none_of(keepers_, [&](const auto& pair) { return neighbours_.elsewhere(pair.first); })) {
    recruit_one(true);
  }
  while (keepers_.size() < kKeepers && recruit_one(false)) {
  }
}

std::optional<Entry> Keepers::last_word(link::ConnectionId connection) const {
  const auto kept = kept_.find(connection);
  if (kept == kept_.end()) return std::nullopt;
  return Entry{.card = kept->second.card, .gone_since = neighbours_.remote(connection).heard_at};
}

std::vector<Entry> Keepers::absent(Time now) const {
  return absentees_.entries(now, own_.card ? Card::parse(*own_.card).value_or(Card{}).status : PeerStatus{});
}

std::set<crypto::Hash> Keepers::named_lists(Time now) const {
  std::set<crypto::Hash> named;
  const auto add = [&](const SharedBytes& card) {
    const PeerStatus status = Card::parse(*card).value_or(Card{}).status;
    if (status.needs_list()) named.insert(status.digest.hash);
  };
  for (const Entry& entry : absent(now)) add(entry.card);
  for (const auto& [connection, kept] : kept_) add(kept.card);
  return named;
}

Bytes Keepers::save(Time now) const {
  Saved saved;
  for (const Entry& entry : absent(now)) saved.items.push_back({entry});
  for (const auto& [connection, kept] : kept_) {
    saved.items.push_back({{.card = kept.card, .gone_since = neighbours_.remote(connection).heard_at}});
  }
  return saved.encode(now);
}

void Keepers::restore(Time now, ByteView saved, Duration elapsed) {
  for (const Saved::Item& item : Saved::parse(now, saved, elapsed).items) {
    if (is_authentic_(*item.entry.card)) absentees_.add(item.entry);
  }
}

}  // namespace kestrel::census
