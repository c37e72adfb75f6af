#include "census/roster.hpp"

namespace kestrel::census {
namespace {

constexpr std::string_view kSavedMagic = "kestrel roster 1\n";
constexpr Duration kPresentFor = 2s;  // after a roll call

bool has_more_copies(const Card& card, const Card& other) {
  return std::ranges::any_of(card.status.holdings, [&](const Holding& copy) {
    return copy.verified && std::ranges::count(other.status.holdings, copy) == 0;
  });
}

// For two runs that only the calendar puts in order. That may be wrong, and so may the peer's count of its starts,
// after a backup was restored. If they disagree, the run that claims less is the safe one to believe.
bool beats_other_run(const Card& card, const Card& other, bool later_by_calendar) {
  const bool later = started_later(card.run, other.run).value_or(later_by_calendar);
  const bool more = has_more_copies(card, other), fewer = has_more_copies(other, card);
  return later == later_by_calendar || more == fewer ? later : fewer;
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
  return !check_signatures_ || (known != known_.end() && *known->second.card == card) || signed_by_its_peer(card);
}

// Serials order the cards of one run. Between runs there is no common clock, so the one heard more lately wins.
void Roster::note(Time now, const Entry& entry, Origin origin) {
  const auto card = Card::parse(*entry.card);
  if (!card || (bytes_ > kRosterBytesMax && !known_.contains(card->id))) return;
  Known& known = known_[card->id];
  const Time heard_at = entry.gone_since.value_or(now);
  if (!known.card || (!entry.gone_since && now - known.present_at > kSilentAfter)) grew_at_ = now;

  const bool same_run = known.card && known.run == card->run;
  bool wins = same_run ? card->serial > known.serial : heard_at > known.heard_at;
  if (known.card && !same_run && entry.gone_since && (known.dated_by_calendar || origin == Origin::saved)) {
    wins = beats_other_run(*card, Card::parse(*known.card).value_or(Card{}), wins);
  }
  if (wins) {
    bytes_ += entry.card->size() - (known.card ? known.card->size() : 0);
    known = {.card = entry.card,
             .pulse = entry.pulse,
             .run = card->run,
             .serial = card->serial,
             .heard_at = same_run ? std::max(heard_at, known.heard_at) : heard_at,
             .present_at = known.present_at,
             .dated_by_calendar = origin == Origin::saved || (same_run && known.dated_by_calendar)};
  } else if (same_run && origin != Origin::roll_call) {
    known.heard_at = std::max(known.heard_at, heard_at);
    if (card->serial == known.serial && !entry.gone_since) known.pulse = entry.pulse;
  }
  if (entry.gone_since) return;
  known.present_at = now;
  known.dated_by_calendar = false;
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
      rows.push_back({id, std::move(card->status), unheard_for(now, known)});
    }
  }
  return rows;
}

Bytes Roster::save(Time now) const {
  Bytes saved = to_bytes(as_bytes(kSavedMagic));
  Writer out(saved);
  for (const auto& [id, known] : known_) {
    out.sized(*known.card);
    out.sized(known.pulse);
    out.varint(std::min<std::int64_t>(unheard_for(now, known) / 1s, UINT32_MAX));
  }
  return saved;
}

void Roster::restore(Time now, ByteView saved, Duration elapsed) {
  Reader in(saved);
  if (as_text(in.raw(kSavedMagic.size())) != kSavedMagic) return;
  while (in.left() > 0) {
    const Entry entry{.card = std::make_shared<const Bytes>(to_bytes(in.sized(kCardBytesMax))),
                      .pulse = to_bytes(in.sized(kPulseBytesMax)),
                      .gone_since = now - elapsed - std::chrono::seconds(in.varint32())};
    if (in.ok() && authentic(*entry.card)) note(now, entry, Origin::saved);
  }
}

}  // namespace kestrel::census
