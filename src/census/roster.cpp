#include "census/roster.hpp"

#include <utility>

#include "census/saved.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kPresentFor = 2s;  // after a roll call
constexpr std::size_t kRivalsMax = 16;

Card card_of(const SharedBytes& card) { return Card::parse(*card).value_or(Card{}); }

void doubt_copies(PeerStatus& status, const Bytes& rival) {
  const PeerStatus other = Card::parse(rival).value_or(Card{}).status;
  for (Holding& holding : status.holdings) holding.verified &= other.bears_out(holding, status.digest);
  if (other.digest != status.digest || !other.all_ready()) status.unlisted_unready = status.unlisted;
}

}  // namespace

void Roster::put(Time now, Table& table, std::optional<Slot>& slot, const Entry& change) {
  if (change.card && !authentic(*change.card)) {
    // What follows in this slot is about the false card, not about the one before it.
    if (slot) table.release(*slot);
    return slot.reset();
  }
  if (!change.gone_since) {
    table.put(slot, change);
    if (slot) note(now, table.cells()[*slot].entry, Origin::news);
    return;
  }
  Entry entry = change;
  if (!entry.card && slot) entry.card = table.cells()[*slot].entry.card;
  if (entry.card) note(now, entry, Origin::news);
  if (slot) table.release(*slot);
  slot.reset();
}

void Roster::roll_call(Time now, const Table& table) {
  for (const Table::Cell& cell : table.cells()) {
    if (cell.entry.card) note(now, cell.entry, Origin::roll_call);
  }
}

bool Roster::authentic(const Bytes& card) const {
  const auto parsed = Card::parse(card);
  if (!parsed) return false;
  const auto known = known_.find(parsed->id);
  return (known != known_.end() && *known->second.card == card) || signed_by_its_peer(card, cryptography_);
}

// Serials order the cards of one run. Between runs there is no common clock, so a peer that is heard wins, and hearsay
// is weighed.
void Roster::note(Time now, const Entry& entry, Origin origin) {
  const auto card = Card::parse(*entry.card);
  if (!card || (bytes_ > kRosterBytesMax && !known_.contains(card->id))) return;
  Known& known = known_[card->id];
  const Time heard_at = entry.gone_since.value_or(now);
  if (!known.card || (!entry.gone_since && now - known.present_at > kSilentAfter)) grew_at_ = now;

  const bool same_run = known.card && known.run == card->run;
  const std::optional<Time> vouched_at = origin == Origin::news ? entry.gone_since : std::nullopt;
  bool wins = same_run ? card->serial > known.serial : heard_at > known.heard_at;
  if (known.card && !same_run && entry.gone_since && now - known.present_at >= kPresentFor) {
    const std::optional<bool> later = is_later(*card, known, wins, origin);
    if (!later) {
      add_rival(known, wins ? Rival{known.card, known.run, known.serial, known.heard_at, known.vouched_at}
                            : Rival{entry.card, card->run, card->serial, heard_at, vouched_at});
    }
    wins = later.value_or(wins);
  }
  known.only_saved &= origin == Origin::saved;
  if (wins) {
    ++edition_;
    bytes_ += entry.card->size() - (known.card ? known.card->size() : 0);
    known.card = entry.card;
    known.pulse = entry.pulse;
    known.run = card->run;
    known.serial = card->serial;
    known.needs = card->status.unlisted > 0 ? card->status.digest : ListDigest{};
    known.heard_at = std::max(heard_at, known.heard_at);
    known.dated_by_calendar = origin == Origin::saved || (same_run && known.dated_by_calendar);
  } else if (same_run && origin != Origin::roll_call) {
    known.heard_at = std::max(known.heard_at, heard_at);
    if (card->serial == known.serial && !entry.gone_since) known.pulse = entry.pulse;
  }
  if (known.run == card->run) known.vouched_at = same_run ? std::max(known.vouched_at, vouched_at) : vouched_at;
  if (origin == Origin::roll_call && !same_run && known.present_at == now) known.overlapped_at = now;
  if (origin != Origin::saved) note_departure(now, known, entry, *card);
  if (entry.gone_since) return drop_earlier_rivals(known);
  // A run that began after this one and has ended ran beside it, or beside its stale entry, if only between roll calls.
  for (Departed& it : known.departed) it.overlapped |= card_of(it.entry.card).succeeds(*card);
  if (const double rate = pulse_rate(entry.pulse); rate > 0) known.last_rate = rate;
  known.present_at = now;
  known.dated_by_calendar = false;
  for (const Rival& rival : std::exchange(known.rivals, {})) bytes_ -= rival.card->size();
}

// Short of proof, there are three witnesses, and each can be wrong: the peer's count of starts, after a backup was
// restored; the peer's calendar; and the cards' ages, which rest on the calendar of whoever saved them. A keeper seldom
// has, so its age needs only one of the others beside it. That of a saved roster needs both.
std::optional<bool> Roster::is_later(const Card& card, const Known& known, bool by_age, Origin origin) {
  const Card other = card_of(known.card);
  if (card.succeeds(other)) return true;
  if (other.succeeds(card)) return false;
  // One that was copied from the other may have ended first, or the ages may be wrong.
  if (by_age ? other.follows(card.run) : card.follows(other.run)) return std::nullopt;
  const std::optional<bool> by_count = counted_later(card, other), by_date = dated_later(card, other);
  bool agreed = by_count == by_age || by_date.value_or(by_age) == by_age;
  if (known.dated_by_calendar || origin == Origin::saved) {
    // Without dates, as from an earlier release, a saved card cannot outrank one that a keeper still speaks for.
    agreed = by_count == by_age && (by_date ? by_date == by_age : by_age || origin == Origin::saved);
  }
  return agreed ? std::optional(by_age) : std::nullopt;
}

void Roster::add_rival(Known& known, Rival rival) {
  const auto same = std::ranges::find(known.rivals, rival.run, &Rival::run);
  if (same != known.rivals.end()) {
    same->vouched_at = rival.vouched_at = std::max(same->vouched_at, rival.vouched_at);
    if (same->serial >= rival.serial) return;
    bytes_ -= same->card->size();
    known.rivals.erase(same);
  }
  if (known.rivals.size() == kRivalsMax || bytes_ > kRosterBytesMax) return;
  ++edition_;
  bytes_ += rival.card->size();
  known.rivals.push_back(std::move(rival));
}

// Once keepers have spoken for both runs, the calendar of a saved roster has no part in their order.
void Roster::drop_earlier_rivals(Known& known) {
  std::erase_if(known.rivals, [&](const Rival& rival) {
    if (!rival.vouched_at || rival.vouched_at >= known.vouched_at) return false;
    const Card card = card_of(known.card), other = card_of(rival.card);
    if (!card.shares_folder_with(other)) return false;
    if (!counted_later(card, other).value_or(false) || !dated_later(card, other).value_or(true)) return false;
    ++edition_;
    bytes_ -= rival.card->size();
    return true;
  });
}

void Roster::note_departure(Time now, Known& known, const Entry& entry, const Card& card) {
  Departed latest{entry, card.run, card.serial, now - known.overlapped_at < kPresentFor};
  std::erase_if(known.departed, [&](const Departed& it) {
    const bool again = it.run == card.run && entry.gone_since;
    if (again) {
      if (it.serial > card.serial) latest.entry = it.entry, latest.serial = it.serial;
      latest.entry.gone_since = std::max(it.entry.gone_since, entry.gone_since);
      latest.overlapped |= it.overlapped && is_recent(now, known, it);
    }
    const bool goes = again || (it.run == card.run && it.serial < card.serial) || !is_recent(now, known, it);
    if (goes) bytes_ -= it.entry.card->size();
    return goes;
  });
  if (!is_recent(now, known, latest) || known.departed.size() == kRivalsMax || bytes_ > kRosterBytesMax) return;
  bytes_ += latest.entry.card->size();
  known.departed.push_back(std::move(latest));
}

// A clone may only be between two parents, so like any peer it stays until it is silent. Of clones that fall silent
// together, none has the last word.
bool Roster::is_recent(Time now, const Known& known, const Departed& departed) {
  return departed.entry.gone_since > now - kSilentAfter - (departed.overlapped ? unheard_for(now, known) : 0s);
}

bool Roster::is_lost_clone(Time now, const Known& known, const Departed& departed) {
  if (departed.run == known.run || !is_recent(now, known, departed)) return false;
  const Card card = card_of(known.card), gone = card_of(departed.entry.card);
  const bool names_its_runs = card.started_ms > 0;  // an earlier release does not
  const bool restarted =
      card.shares_folder_with(gone) && (card.follows(gone.run) || counted_later(card, gone).value_or(false));
  return names_its_runs && !restarted;
}

Duration Roster::unheard_for(Time now, const Known& known) {
  return now - known.present_at < kPresentFor ? 0s : now - known.heard_at;
}

std::vector<Row> Roster::rows(Time now) const {
  std::vector<Row> rows;
  rows.reserve(known_.size());
  for (const auto& [id, known] : known_) {
    if (auto card = Card::parse(*known.card)) {
      apply_pulse(known.pulse, card->status);
      for (const Rival& rival : known.rivals) doubt_copies(card->status, *rival.card);
      for (const Departed& it : known.departed) {
        if (unheard_for(now, known) > 0s && is_lost_clone(now, known, it)) doubt_copies(card->status, *it.entry.card);
      }
      rows.push_back({id, std::move(card->status), unheard_for(now, known), known.last_rate});
    }
  }
  return rows;
}

std::vector<Row> Roster::twins(Time now, const Table& table) const {
  std::vector<Row> rows;
  const auto add = [&](Card card, const Bytes& pulse, const Known& known) {
    apply_pulse(pulse, card.status);
    rows.push_back({card.id, std::move(card.status), unheard_for(now, known), known.last_rate, true});
  };
  for (const Table::Cell& cell : table.cells()) {
    auto card = cell.entry.card ? Card::parse(*cell.entry.card) : std::nullopt;
    if (!card || !known_.contains(card->id)) continue;
    const Known& known = known_.at(card->id);
    if (card->run != known.run || card->serial > known.serial) add(std::move(*card), cell.entry.pulse, known);
  }
  for (const auto& [id, known] : known_) {
    for (const Departed& it : known.departed) {
      if (unheard_for(now, known) == 0s && is_lost_clone(now, known, it))
        add(card_of(it.entry.card), it.entry.pulse, known);
    }
  }
  return rows;
}

ListsNeeded Roster::lists_needed(Time now) const {
  std::set<std::pair<std::uint64_t, crypto::Hash>, std::greater<>> heard, silent;
  for (const auto& [id, known] : known_) {
    if (known.needs.height > 0)
      (unheard_for(now, known) == 0s ? heard : silent).emplace(known.needs.height, known.needs.hash);
  }
  ListsNeeded needed;
  if (!heard.empty()) needed.heard = heard.begin()->second;
  for (const auto& [height, hash] : silent) {
    if (needed.silent.size() < ListsNeeded::kSilentMax) needed.silent.push_back(hash);
  }
  return needed;
}

bool Roster::has_only_saved() const {
  return std::ranges::any_of(known_, [](const auto& pair) { return pair.second.only_saved; });
}

Bytes Roster::save(Time now) const {
  std::vector<Entry> entries;
  for (const auto& [id, known] : known_) {
    const Time heard_at = now - unheard_for(now, known);
    entries.push_back({known.card, known.pulse, heard_at});
    for (const Rival& rival : known.rivals) entries.push_back({rival.card, {}, std::min(heard_at, rival.heard_at)});
    for (const Departed& departed : known.departed) {
      if (departed.overlapped && heard_at < now && is_lost_clone(now, known, departed))
        entries.push_back({departed.entry.card, {}, heard_at});
    }
  }
  return save_entries(now, entries);
}

void Roster::restore(Time now, ByteView saved, Duration elapsed) {
  std::optional<link::PeerId> last;
  for (const Entry& entry : read_entries(now, saved, elapsed)) {
    const auto card = authentic(*entry.card) ? Card::parse(*entry.card) : std::nullopt;
    if (!card) continue;
    const auto known = known_.find(card->id);
    const bool is_further = std::exchange(last, card->id) == card->id && known != known_.end();
    const Card first = is_further ? card_of(known->second.card) : Card{};
    // A further card is a saved rival, or in a keeper's file just another run. Only with all three witnesses at hand
    // does weighing it give no less doubt than it did before.
    if (!is_further || (first.shares_folder_with(*card) && dated_later(first, *card).has_value())) {
      note(now, entry, Origin::saved);
    } else if (!first.succeeds(*card)) {
      add_rival(known->second, {entry.card, card->run, card->serial, entry.gone_since.value_or(now)});
    }
  }
}

}  // namespace kestrel::census
