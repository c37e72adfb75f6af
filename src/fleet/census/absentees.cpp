#include "fleet/census/absentees.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kAbsentFor = 24h;

constexpr std::size_t kCardsPerRound = 4, kCardsAtLeaving = 32, kHeirs = 3;
constexpr int kTriesAtLeaving = 4;  // no receipt is waited for
constexpr Duration kRoundEvery = 1s;
constexpr unsigned kUnansweredMax = 60;  // each slows the rounds

Card card_of(const Entry& entry) { return Card::parse(*entry.card).value_or(Card{}); }

bool may_lack_the_newest(const PeerStatus& status, const PeerStatus& own) {
  const auto is_passed = [&](const Holding& theirs) {
    return std::ranges::any_of(own.holdings, [&](const Holding& it) {
      return it.bundle == theirs.bundle &&
             std::tie(it.last_withdrawal, it.number) > std::tie(theirs.last_withdrawal, theirs.number) && !it.limited;
    });
  };
  return status.cloned || (status.holdings.empty() && !status.selective) || status.unlisted_unready > 0 ||
         !status.leftovers.empty() || !status.ignored.empty() ||
         std::ranges::any_of(status.holdings, [&](const Holding& it) { return !it.ready() && !is_passed(it); });
}

}  // namespace

bool is_bad_news(const PeerStatus& status) { return may_lack_the_newest(status, {}); }

bool denies_earlier_cards(const PeerStatus& status) { return is_bad_news(status) || !status.forerunners.empty(); }

template <class Outdated>
bool Absentees::drop(const link::PeerId& id, Outdated outdated) {
  return std::erase_if(all_, [&](const Absentee& it) {
           const bool goes = it.id == id && outdated(card_of(it.entry));
           if (goes) bytes_ -= it.entry.card->size();
           return goes;
         }) > 0;
}

// The oldest goes first, and bad news last.
void Absentees::make_room(std::size_t bytes) {
  while (bytes_ + bytes > kAbsentBytesMax) {
    auto oldest = std::ranges::find(all_, false, &Absentee::denies);
    if (oldest == all_.end()) oldest = all_.begin();
    bytes_ -= oldest->entry.card->size();
    all_.erase(oldest);
  }
}

bool Absentees::add(const Entry& entry) {
  const auto card = Card::parse(*entry.card);
  const auto is_no_older = [&](const Absentee& it) {
    if (it.id != card->id) return false;
    if (*it.entry.card == *entry.card) return it.entry.gone_since > entry.gone_since.value_or(kLongAgo) - kAgesDifferBy;
    return card_of(it.entry).stamp.outdates(card->stamp);
  };
  if (!card || std::ranges::any_of(all_, is_no_older)) return false;
  drop(card->id, [&](const Card& other) { return card->stamp.outdates(other.stamp); });
  make_room(entry.card->size());
  bytes_ += entry.card->size();
  all_.push_back({card->id, entry, denies_earlier_cards(card->status)});
  return owes_any_ = true;
}

bool Absentees::outdate(const Card& card) {
  return drop(card.id,
              [&](const Card& other) { return card.stamp.outdates(other.stamp) && !other.stamp.outdates(card.stamp); });
}

std::vector<SharedBytes> Absentees::cards_of(const link::PeerId& id) const {
  std::vector<SharedBytes> cards;
  for (const Absentee& absentee : all_) {
    if (absentee.id == id) cards.push_back(absentee.entry.card);
  }
  return cards;
}

bool Absentees::has_bad_news_of(const link::PeerId& id) const {
  return std::ranges::any_of(all_,
                             [&](const Absentee& it) { return it.id == id && is_bad_news(card_of(it.entry).status); });
}

void Absentees::on_connected() {
  if (touch_.is_anchor()) unanswered_ = 0;
}

void Absentees::on_handed_back(ByteView card) {
  if (touch_.is_anchor()) return;  // two that are each other's first contacts would never end
  for (Absentee& absentee : all_) {
    if (std::ranges::equal(*absentee.entry.card, card)) absentee.takers.clear(), owes_any_ = true;
  }
}

bool Absentees::owes(const Absentee& absentee, link::ConnectionId heir) const {
  if (!touch_.is_anchor()) return absentee.takers.empty();
  return std::ranges::count(absentee.takers, neighbours_.remote(heir).id) == 0;
}

void Absentees::on(link::ConnectionId from, const HandoverReceipt& receipt) {
  unanswered_ = 0;
  for (Absentee& absentee : all_) {
    if (owes(absentee, from) && HandoverReceipt::of(*absentee.entry.card) == receipt)
      absentee.takers.push_back(neighbours_.remote(from).id);
  }
}

Time Absentees::poll(Time now) {
  if (!owes_any_ || !(touch_.has_nearer() || (touch_.is_anchor() && !touch_.contacts().empty()))) return kNever;
  const Time due = handed_at_ + kRoundEvery * std::max(unanswered_, 1U);
  if (now < due) return due;

  std::vector<link::ConnectionId> takers = onward();
  if (touch_.has_nearer()) takers = {takers[neighbours_.random().below(takers.size())]};
  bool sent = false;
  for (const link::ConnectionId taker : takers) sent |= hand_on(now, taker, kCardsPerRound);
  owes_any_ = sent || (touch_.is_anchor() && !all_.empty());  // a first contact may connect at any time
  if (!owes_any_) return kNever;
  handed_at_ = now;
  unanswered_ = sent ? std::min(unanswered_ + 1, kUnansweredMax) : 0;
  return now + kRoundEvery;
}

// A camp's relay may be an anchor too, while the operator looks from elsewhere.
std::vector<link::ConnectionId> Absentees::onward() const {
  if (touch_.is_anchor()) return touch_.connected_contacts();
  return touch_.has_nearer() ? touch_.nearer() : std::vector<link::ConnectionId>{};
}

std::vector<link::ConnectionId> Absentees::heirs() const {
  std::vector<link::ConnectionId> pool = onward();
  if (pool.empty()) pool = neighbours_.all();
  while (pool.size() > kHeirs) {
    std::swap(pool[neighbours_.random().below(pool.size())], pool.back());
    pool.pop_back();
  }
  return pool;
}

bool Absentees::owes_any() const {
  const std::vector<link::ConnectionId> takers = onward();
  return std::ranges::any_of(all_, [&](const Absentee& absentee) {
    return absentee.takers.empty() ||
           std::ranges::any_of(takers, [&](link::ConnectionId taker) { return owes(absentee, taker); });
  });
}

void Absentees::hand_latest_on(Time now, link::ConnectionId heir) { hand_on(now, heir, kCardsAtLeaving); }

void Absentees::leave(Time now) {
  if (!owes_any_) return;
  for (const link::ConnectionId heir : heirs()) {
    for (int i = 0; i < kTriesAtLeaving; ++i) hand_latest_on(now, heir);
  }
}

bool Absentees::hand_on(Time now, link::ConnectionId heir, std::size_t cards_max) {
  std::size_t sent = 0;
  for (auto next = all_.rbegin(); next != all_.rend() && sent < cards_max; ++next) {
    if (!owes(*next, heir)) continue;
    neighbours_.send(now, heir, Handover{next->entry});
    ++sent;
  }
  return sent > 0;
}

std::vector<Entry> Absentees::entries(Time now, const PeerStatus& own) const {
  std::vector<Entry> entries;
  for (const Absentee& absentee : all_) {
    const bool is_last_keeper = absentee.takers.empty() || touch_.is_anchor();
    if (is_last_keeper || absentee.entry.gone_since > now - kAbsentFor ||
        may_lack_the_newest(card_of(absentee.entry).status, own)) {
      entries.push_back(absentee.entry);
    }
  }
  return entries;
}

}  // namespace kestrel::census
