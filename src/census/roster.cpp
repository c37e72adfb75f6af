#include "census/roster.hpp"

namespace kestrel::census {
namespace {

constexpr std::string_view kSavedMagic = "kestrel roster 1\n";
constexpr Duration kPresentFor = 2s;  // after a roll call
constexpr std::size_t kEarlierRunsMax = 8;

bool lacks_a_copy_of(const PeerStatus& status, const PeerStatus& other) {
  return std::ranges::any_of(other.holdings, [&](const Holding& copy) {
    return copy.verified && std::ranges::count(status.holdings, copy) == 0;
  });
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

// Runs share no clock, so the one heard more lately is the later. But the calendar, which dates a saved card, may be
// wrong: so a run that is new to this watcher also wins if it denies a saved copy.
bool Roster::is_later_run(const Known& known, const Card& card, const Entry& entry, Time heard_at, Origin origin) {
  if (!known.dated_by_calendar || origin == Origin::saved) return heard_at > known.heard_at;
  if (!entry.gone_since) return true;
  if (std::ranges::count(known.earlier_runs, card.run) > 0) return false;
  return heard_at > known.heard_at || lacks_a_copy_of(card.status, Card::parse(*known.card).value_or(Card{}).status);
}

void Roster::note_earlier(Known& known, std::uint32_t run) {
  std::erase(known.earlier_runs, run);
  if (known.earlier_runs.size() == kEarlierRunsMax) known.earlier_runs.erase(known.earlier_runs.begin());
  known.earlier_runs.push_back(run);
}

Roster::Known* Roster::note(Time now, const Entry& entry, Origin origin) {
  const auto card = Card::parse(*entry.card);
  if (!card || (bytes_ > kRosterBytesMax && !known_.contains(card->id))) return nullptr;
  Known& known = known_[card->id];
  const Time heard_at = entry.gone_since.value_or(now);
  const bool absent = now - known.present_at > kSilentAfter;
  if (!known.card || (!entry.gone_since && absent)) grew_at_ = now;

  const bool same_run = known.card && known.run == card->run;
  const bool wins = same_run ? card->serial > known.serial : is_later_run(known, *card, entry, heard_at, origin);
  // A branch may still speak for a run that has just ended, so only a run that is gone is surely the earlier.
  const bool sure = origin != Origin::saved && (!known.dated_by_calendar || !entry.gone_since);
  if (known.card && !same_run && sure && (wins ? absent : entry.gone_since.has_value())) {
    note_earlier(known, wins ? known.run : card->run);
  }
  if (wins) {
    bytes_ += entry.card->size() - (known.card ? known.card->size() : 0);
    known.card = entry.card;
    known.pulse = entry.pulse;
    known.run = card->run;
    known.serial = card->serial;
    known.heard_at = same_run ? std::max(heard_at, known.heard_at) : heard_at;
    known.dated_by_calendar = origin == Origin::saved || (same_run && known.dated_by_calendar);
  } else if (same_run && origin != Origin::roll_call) {
    known.heard_at = std::max(known.heard_at, heard_at);
    if (card->serial == known.serial && !entry.gone_since) known.pulse = entry.pulse;
  }
  if (!entry.gone_since) {
    known.present_at = now;
    known.dated_by_calendar = false;
  }
  return known.run == card->run ? &known : nullptr;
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
    out.varint(known.earlier_runs.size());
    for (const std::uint32_t run : known.earlier_runs) out.fixed(run);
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
    Known* known = in.ok() && authentic(*entry.card) ? note(now, entry, Origin::saved) : nullptr;
    for (std::uint64_t runs = in.varint(); runs > 0 && in.ok(); --runs) {
      const auto run = in.fixed<std::uint32_t>();
      if (known != nullptr && in.ok()) note_earlier(*known, run);
    }
  }
}

}  // namespace kestrel::census
