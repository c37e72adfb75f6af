#include "fleet/census/roster.hpp"

#include <utility>

#include "fleet/census/saved.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kPresentFor = 2s;         // after a roll call
constexpr std::uint32_t kBeatsAheadMax = 5;  // of the last roll call, before the watcher counts as paused
constexpr std::size_t kRunsKeptMax = 16, kHighestListsSought = 8;
// The page of a peer and `kestrel fleet` beside it read the same file, and must not come to share a name.
constexpr std::uint32_t kOnlookerBit = 1;

PeerStatus status_on(const SharedBytes& card) { return Card::parse(*card).value_or(Card{}).status; }

std::pair<std::string, std::string> labels_of(const PeerStatus& status) { return {status.name, status.site}; }

void keep_worst(PeerStatus& status, const PeerStatus& other) {
  for (Holding& holding : status.holdings) {
    if (holding.ready()) holding.verified = other.bears_out(holding, status.digest);
  }
  if (other.digest != status.digest || !other.all_ready()) status.unlisted_unready = status.unlisted;
  status.cloned |= other.cloned;
  status.hides_own |= other.hides_own && other.digest == status.digest;
  // It may be either run that counts, so it needs what either asks for.
  status.dropped.insert(status.dropped.end(), other.dropped.begin(), other.dropped.end());
  status.leftovers.insert(status.leftovers.end(), other.leftovers.begin(), other.leftovers.end());
  status.ignored.insert(other.ignored.begin(), other.ignored.end());
  status.applied.sets_only |= other.applied.sets_only;
  if (other.only.empty()) status.only.clear();
  if (!status.only.empty()) status.only.insert(status.only.end(), other.only.begin(), other.only.end());
}

}  // namespace

Roster::Roster(std::uint32_t watcher, bool is_onlooker, const link::Cryptography& cryptography)
    : cryptography_(cryptography), challenge_{(watcher & ~kOnlookerBit) | (is_onlooker ? kOnlookerBit : 0)} {}

Challenge Roster::begin_watch() {
  watch_began_with_ = challenge_.number += kBeatsAheadMax;
  for (auto& [id, known] : known_) {
    for (Run& run : known.runs) run.news_number = std::min(run.news_number, challenge_.number);
  }
  return challenge_;
}

std::optional<Card> Roster::put(Time now, Table& table, std::optional<Slot>& slot, const Entry& change) {
  if (change.card && !authentic(*change.card)) {
    // What follows in this slot is about the false card, not about the one before it.
    if (slot) table.release(*slot);
    slot.reset();
    return std::nullopt;
  }
  Entry entry = change;
  if (!change.gone_since) {
    table.put(slot, change);
    if (slot) entry = table.cells()[*slot].entry;
  } else if (slot) {
    if (!entry.card) entry.card = table.cells()[*slot].entry.card;
    table.release(*slot);
    slot.reset();
  }
  auto card = entry.card ? Card::parse(*entry.card) : std::nullopt;
  if (card) note(now, entry, *card, Origin::news);
  return card;
}

bool Roster::take(const Mention& mention, Time gone_since) {
  link::PeerId lowest{};
  std::ranges::copy(mention.key, lowest.begin());
  const auto found = known_.lower_bound(lowest);
  if (found == known_.end() || !std::equal(mention.key.begin(), mention.key.end(), found->first.begin())) return false;
  Known& known = found->second;
  if (std::ranges::none_of(known.runs, [&](const Run& run) { return mention.is_covered_by(run.stamp); })) return false;
  known.only_saved = false;
  known.heard_at = std::max(known.heard_at, gone_since);
  return true;
}

std::vector<SharedBytes> Roster::roll_call(Time now, const Table& table, Challenge challenge, bool all_heard) {
  challenge_ = challenge;
  std::vector<SharedBytes> to_show;
  for (const Table::Cell& cell : table.cells()) {
    const auto card = cell.entry.card ? Card::parse(*cell.entry.card) : std::nullopt;
    const Known* known = card ? note(now, cell.entry, *card, all_heard ? Origin::roll_call : Origin::pause) : nullptr;
    if (known == nullptr || card->status.cloned) continue;  // nothing can mend that one
    for (const Run& run : known->runs) {
      if (run.stamp.run != card->stamp.run && !card->stamp.outdates(run.stamp)) to_show.push_back(run.card);
    }
  }
  contested_ = !to_show.empty();
  return to_show;
}

bool Roster::authentic(const Bytes& card) const {
  const auto parsed = Card::parse(card);
  if (!parsed) return false;
  const auto known = known_.find(parsed->id);
  const auto is_same = [&](const Run& run) { return *run.card == card; };
  return (known != known_.end() && std::ranges::any_of(known->second.runs, is_same)) ||
         signed_by_its_peer(card, cryptography_);
}

Roster::Known* Roster::note(Time now, const Entry& entry, const Card& card, Origin origin) {
  const bool is_new = !known_.contains(card.id), is_present = !entry.gone_since;
  if (is_new && bytes_ > kRosterBytesMax) {
    overflowed_ = true;
    return nullptr;
  }
  Known& known = known_[card.id];
  if (is_new || (is_present && now - known.present_at > kSilentAfter)) grew_at_ = now;
  known.only_saved &= origin == Origin::saved;

  auto run = std::ranges::find(known.runs, card.stamp.run, [](const Run& it) { return it.stamp.run; });
  if (run == known.runs.end()) run = known.runs.emplace(run);
  const bool is_news = !run->card || card.stamp.serial > run->stamp.serial;
  if (is_news) {
    ++edition_;
    bytes_ += entry.card->size() - (run->card ? run->card->size() : 0);
    const PeerStatus& status = card.status;
    // Any card of this format is later than one of an earlier format. Another's file is news to the next watch.
    const std::uint32_t number = card.stamp.lineage.starts == 0 ? 0
                                 : origin == Origin::saved      ? UINT32_MAX
                                                                : challenge_.number;
    *run = {card.stamp,    entry.card,          entry.pulse,      status.all_ready(),
            status.digest, status.needs_list(), status.hides_own, status.list_outlasts_it(),
            number,        run->present_at};
  }
  // A branch still lists a peer for some seconds after it has gone.
  if (is_news || origin == Origin::news || origin == Origin::saved)
    known.heard_at = std::max(known.heard_at, entry.gone_since.value_or(now));
  if (is_present) {
    if (card.stamp.serial == run->stamp.serial) run->pulse = entry.pulse;
    if (const double rate = pulse_rate(entry.pulse, card.status); rate > 0) known.last_rate = rate;
    known.present_at = run->present_at = now;
    known.present_number = challenge_.number;
    if (origin != Origin::pause) known.answer_number = challenge_.number;
  }
  if (known.runs.size() > 1) drop_outdated(now, known);
  return &known;
}

void Roster::drop_outdated(Time now, Known& known) {
  std::vector<const Run*> kept = standing(now, known);
  kept.resize(std::min(kept.size(), kRunsKeptMax));
  if (kept.size() == known.runs.size()) return;
  ++edition_;
  std::vector<Run> runs;
  runs.reserve(kept.size());
  for (const Run* run : kept) runs.push_back(*run);
  for (const Run& run : runs) bytes_ += run.card->size();
  for (const Run& run : std::exchange(known.runs, std::move(runs))) bytes_ -= run.card->size();
}

// A run that is heard may be a clone's, or one before a restart that its branch has yet to miss.
bool Roster::stands(Time now, const Known& known, const Run& run) {
  const auto outdates_it = [&](const Run& other) {
    return &other != &run && other.stamp.outdates(run.stamp) &&
           !(run.stamp.lineage.cloned && labels_of(status_on(run.card)) != labels_of(status_on(other.card)));
  };
  return now - run.present_at < kPresentFor || std::ranges::none_of(known.runs, outdates_it);
}

std::vector<const Roster::Run*> Roster::standing(Time now, const Known& known) {
  std::vector<const Run*> runs;
  for (const Run& run : known.runs) {
    if (stands(now, known, run)) runs.push_back(&run);
  }
  std::ranges::sort(runs, std::greater{}, [](const Run* run) {
    const Stamp& stamp = run->stamp;
    return std::tuple(stamp.lineage.cloned, !run->ready, run->digest.height, stamp.lineage.starts, stamp.run);
  });
  return runs;
}

Duration Roster::unheard_for(Time now, const Known& known) {
  return now - known.present_at < kPresentFor ? 0s : std::max<Duration>(now - known.heard_at, 1us);
}

std::vector<Row> Roster::rows(Time now) const {
  std::vector<Row> rows;
  rows.reserve(known_.size());
  for (const auto& [id, known] : known_) {
    const std::vector<const Run*> runs = standing(now, known);
    PeerStatus status = status_on(runs.front()->card);
    apply_pulse(runs.front()->pulse, status);
    for (const Run* other : std::span(runs).subspan(1)) keep_worst(status, status_on(other->card));
    std::uint32_t news_number = std::max(known.answer_number, known.present_number);
    const bool is_looking = status.looks_for.contains(challenge_.watcher) && unheard_for(now, known) == 0s;
    std::uint32_t starts = 0;
    for (const Run* run : runs) {
      news_number = std::max(news_number, run->news_number);
      starts = std::max(starts, run->stamp.lineage.starts);
    }
    rows.push_back({.id = id,
                    .status = std::move(status),
                    .unheard_for = unheard_for(now, known),
                    .last_bytes_per_second = known.last_rate,
                    .answered = known.answer_number >= watch_began_with_,
                    .answer_number = known.answer_number,
                    .news_number = news_number,
                    .starts = starts,
                    .is_looking = is_looking,
                    .only_saved = known.only_saved});
    std::set listed{labels_of(rows.back().status)};
    for (const Run* run : std::span(runs).subspan(1)) {  // each clone is judged under its own name, and at its own site
      const PeerStatus twin = status_on(run->card);
      if (!twin.cloned || !listed.insert(labels_of(twin)).second) continue;
      rows.push_back(rows.back());
      std::tie(rows.back().status.name, rows.back().status.site) = labels_of(twin);
    }
  }
  return rows;
}

std::vector<NeededList> Roster::lists_needed(Time now) const {
  using Need = NeededList::Need;
  std::map<crypto::Hash, const Run*> by_hash;
  const auto urgency = [&](const Run* run) {
    const bool is_heard = now - run->present_at < kPresentFor;
    return std::tuple(run->needs_list && is_heard, run->hides_own, run->list_outlasts_it, run->needs_list);
  };
  for (const auto& [id, known] : known_) {
    for (const Run& run : known.runs) {
      if (run.digest.height == 0) continue;
      const Run*& first = by_hash.try_emplace(run.digest.hash, &run).first->second;
      if (urgency(&run) > urgency(first)) first = &run;
    }
  }
  std::vector<const Run*> runs;
  runs.reserve(by_hash.size());
  for (const auto& [hash, run] : by_hash) runs.push_back(run);
  std::ranges::stable_sort(runs, std::greater{}, [](const Run* run) { return run->digest.height; });

  // By need, then those that withhold a go from all, and then the highest.
  std::multimap<std::pair<Need, bool>, crypto::Hash> ranked;
  for (std::size_t silent = 0; const Run* run : runs) {
    const bool is_heard = std::get<0>(urgency(run));
    const bool is_high = !is_heard && run->needs_list && ++silent <= kHighestListsSought;
    const Need need = is_heard ? Need::heard : is_high || run->list_outlasts_it ? Need::sought : Need::idle;
    ranked.emplace(std::pair(need, !is_heard && !is_high && !run->hides_own), run->digest.hash);
  }
  std::vector<NeededList> needed;
  needed.reserve(ranked.size());
  for (const auto& [rank, hash] : ranked) needed.push_back({rank.first, hash});
  return needed;
}

std::set<crypto::Hash> Roster::named_lists() const {
  std::set<crypto::Hash> named;
  for (const auto& [id, known] : known_) {
    for (const Run& run : known.runs) {
      if (run.needs_list) named.insert(run.digest.hash);
    }
  }
  return named;
}

bool Roster::has_only_saved() const {
  return std::ranges::any_of(known_, [](const auto& pair) { return pair.second.only_saved; });
}

Bytes Roster::save(Time now) const {
  Saved saved{.challenge = challenge_};
  for (const auto& [id, known] : known_) {
    for (const Run* run : standing(now, known))
      saved.items.push_back({{run->card, run->pulse, now - unheard_for(now, known)},
                             known.answer_number,
                             std::max(run->news_number, known.present_number)});
  }
  return saved.encode(now);
}

void Roster::restore(Time now, ByteView saved, Duration elapsed) {
  const auto [last, items] = Saved::parse(now, saved, elapsed);
  const bool is_own = last.number > 0 && ((last.watcher ^ challenge_.watcher) & kOnlookerBit) == 0;
  // It may have beaten on after the save. A date that jumps by years must not use up the numbers.
  if (is_own)
    challenge_ = {last.watcher, last.number + static_cast<std::uint32_t>(std::min<Duration>(elapsed, 1h) / 1s)};
  for (const auto& [entry, answer_number, news_number] : items) {
    const auto card = authentic(*entry.card) ? Card::parse(*entry.card) : std::nullopt;
    Known* known = card ? note(now, entry, *card, Origin::saved) : nullptr;
    if (known == nullptr || !is_own) continue;
    known->answer_number = std::min(answer_number, challenge_.number);
    for (Run& run : known->runs) {
      if (*run.card == *entry.card) run.news_number = news_number;
    }
  }
}

}  // namespace kestrel::census
