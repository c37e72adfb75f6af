#include "fleet/verdict/assessment.hpp"

#include <map>

#include "bundle/letter_case.hpp"
#include "fleet/verdict/causes.hpp"
#include "fleet/verdict/decision.hpp"
#include "fleet/verdict/machines.hpp"
#include "fleet/verdict/sites.hpp"
#include "fleet/verdict/targets.hpp"
#include "fleet/verdict/versions.hpp"
#include "net/trust/gate.hpp"

namespace kestrel::verdict {
namespace {

// A link is slow if its peer gets under this share of the median rate, and will be long about it.
constexpr double kSlowShare = 1.0 / 3, kSlowSecondsMin = 60;

State shown_state(const Peer& peer, const Goal& goal, bool all_withdrawn) {
  if (peer.row.status.cloned) return State::cloned;
  const auto is_left = [&](const census::Holding& holding) {
    return !holding.ready() && (goal.bundle.empty() || holding.bundle == goal.bundle);
  };
  if (all_withdrawn && peer.own_state == State::no_bundle && std::ranges::none_of(peer.row.status.holdings, is_left) &&
      peer.row.status.unlisted_unready == 0) {
    return State::removed;
  }
  const bool unheard = peer.ready() ? goal.live && !peer.answers() : peer.row.silent();
  return unheard ? State::silent : peer.own_state;
}

Excuse excuse_of(const Peer& peer, const Standing& standing, const Targets& targets, const Goal& goal) {
  const census::PeerStatus& status = peer.row.status;
  if (status.cloned || targets.may_keep_withdrawn(status) || targets.may_keep_untrusted(status)) return Excuse::none;
  if (status.only == bundle::relay_patterns())
    return goal.live && !goal.roster.empty() && !peer.answers() ? Excuse::none : Excuse::relay;
  const bool owes_nothing = standing.targets == 0 && !standing.holds_more && standing.state == State::verified;
  return owes_nothing && !goal.bundle.empty() ? Excuse::unconcerned : Excuse::none;
}

void judge(Peer& peer, const Targets& targets, const Goal& goal, bool all_withdrawn) {
  const Standing standing = targets.judge(peer);
  peer.excuse = excuse_of(peer, standing, targets, goal);
  peer.own_state = standing.state;
  const State state = peer.state = shown_state(peer, goal, all_withdrawn);
  const double rate = standing.bytes_per_second;

  Tally& tally = peer.tally = {.peers = 1, .progress = standing.progress()};
  if (state == State::verified) {
    tally.verified = 1;
  } else if (state == State::removed) {
    tally.progress = 1;
  } else if (rate > 0 && (state == State::bad_data || state > State::no_source)) {
    tally.bytes_per_second = rate;
    tally.seconds_left = std::max(standing.bytes - standing.done_bytes - standing.spared_bytes, 0.0) / rate;
  } else if (straggles(state)) {
    tally.stalled = 1;
  }
}

void mark_slow_links(std::vector<Peer>& peers) {
  std::vector<double> rates;
  std::size_t verified = 0, seen_finishing = 0;
  for (const Peer& peer : peers) {
    if (peer.state == State::receiving) rates.push_back(peer.tally.bytes_per_second);
    verified += peer.tally.verified;
    if (peer.state != State::verified || peer.row.last_bytes_per_second == 0) continue;
    rates.push_back(peer.row.last_bytes_per_second);
    ++seen_finishing;
  }
  if (rates.empty()) return;
  const auto median = rates.begin() + static_cast<std::ptrdiff_t>(rates.size() / 2);
  std::ranges::nth_element(rates, median);
  // If nine in ten have finished at rates that are not known, those still far from it are slow whatever their median
  // is.
  const bool left_behind = 2 * seen_finishing < verified && verified * 10 >= peers.size() * 9;
  for (Peer& peer : peers) {
    if (peer.state != State::receiving || peer.tally.seconds_left.value_or(kSlowSecondsMin) < kSlowSecondsMin) continue;
    if (left_behind || peer.tally.bytes_per_second < *median * kSlowShare) peer.state = State::slow_link;
  }
}

bool sets_its_own_pace(const Peer& peer) {
  using enum census::Bottleneck;
  const census::Bottleneck cause = peer.readings().bottleneck;
  return cause == cap || cause == processor || (cause == link && !peer.on_cast()) || peer.state == State::slow_disk;
}

// A machine that only waits for others gets the fleet's usual pace again soon, unless its site's own link is slower.
// Of thousands, some are always in such a dip. See journal/design/fleet/time-left.md.
void forecast(std::vector<Peer>& peers) {
  constexpr double kProgressLagSeconds = 2;  // until it has been saved, sampled and reported
  std::vector<double> rates;
  std::map<std::string, double> site_limits;
  for (const Peer& peer : peers) {
    if (!peer.tally.seconds_left) continue;
    rates.push_back(peer.tally.bytes_per_second);
    if (peer.readings().gateway && sets_its_own_pace(peer)) site_limits[site_key(peer.row.status.site)] = rates.back();
  }
  std::ranges::sort(rates);
  for (Peer& peer : peers) {
    if (!peer.tally.seconds_left || !peer.row.status.readings) continue;
    const double usual = rates[(rates.size() - 1) / 2], own = peer.tally.bytes_per_second;
    const double limit = site_limits.try_emplace(site_key(peer.row.status.site), usual).first->second;
    const double pace = sets_its_own_pace(peer) ? own : std::max(own, std::min(usual, limit));
    peer.tally.seconds_left = std::max(*peer.tally.seconds_left * own / pace - kProgressLagSeconds, 1.0);
  }
}

void add(Tally& sum, const Peer& peer) {
  sum.progress += (peer.tally.progress - sum.progress) / static_cast<double>(++sum.peers);
  sum.verified += peer.tally.verified;
  sum.stragglers += straggles(peer.state) ? 1 : 0;
  sum.stalled += peer.tally.stalled;
  sum.bytes_per_second += peer.tally.bytes_per_second;
  sum.seconds_left = std::max(sum.seconds_left, peer.tally.seconds_left);
}

// Sorts those first that will finish last.
auto lateness(const Tally& tally) {
  return std::tuple(tally.verified == tally.peers, tally.stalled == 0, -tally.seconds_left.value_or(0), tally.progress);
}

void add_up(Assessment& all) {
  struct Members {
    std::set<std::string> spellings;
    Tally tally;
    const Peer* last = nullptr;  // to finish, of those that have a cause
    std::vector<std::string> missing;
  };
  const auto urgency = [](const Peer& peer) { return std::pair(peer.answers(), lateness(peer.tally)); };
  std::map<std::string, Members> sites;
  for (const Peer& peer : all.peers) {
    if (!peer.stands_for_name) continue;
    add(all.fleet, peer);
    Members& site = sites[site_key(peer.row.status.site)];
    site.spellings.insert(bundle::fold_case(peer.row.status.site));
    add(site.tally, peer);
    if (!peer.cause.empty() && (site.last == nullptr || urgency(peer) < urgency(*site.last))) site.last = &peer;
    all.lacking += !peer.ready() && !peer.finished() && !peer.row.silent() ? 1 : 0;
    ++all.states.at(static_cast<std::size_t>(peer.state));
    if (!peer.counts_while_off()) continue;
    ++all.off.machines;
    all.off.shortest = std::min(all.off.shortest, peer.row.unheard_for);
    all.off.longest = std::max(all.off.longest, peer.row.unheard_for);
  }
  for (const Machine& machine : all.missing) {
    if (!machine.site) continue;
    Members& site = sites[site_key(*machine.site)];
    if (site.spellings.empty()) site.spellings.insert(bundle::fold_case(*machine.site));
    site.missing.push_back(machine.name);
    ++site.tally.stalled;
  }
  for (const auto& [key, site] : sites) {
    const std::string cause = site.last != nullptr   ? site.last->row.status.name + ": " + site.last->cause
                              : site.missing.empty() ? ""
                                                     : site.missing.front() + ": it is missing";
    all.sites.push_back({*site.spellings.begin(), site.tally, cause, false, site.missing.size()});
  }
  std::ranges::stable_sort(all.sites, {},
                           [](const Site& site) { return std::pair(site.missing == 0, lateness(site.tally)); });
}

// A machine that has not been heard may be at any site, and any other reason for a no-go concerns them all.
void mark_done_sites(Assessment& all) {
  const auto has_a_row = [](Reason reason) {
    return reason == Reason::too_few || reason == Reason::peer_not_ready || reason == Reason::silent_peer_not_ready ||
           reason == Reason::cloned;
  };
  if (all.fleet.peers < all.expected || !std::ranges::all_of(all.reasons, has_a_row)) return;
  std::set<std::string> unfinished;
  for (const census::Row& row : all.awaited) unfinished.insert(site_key(row.status.site));
  for (const Peer& peer : all.peers) {
    if (!peer.finished()) unfinished.insert(site_key(peer.row.status.site));
  }
  for (Site& site : all.sites) site.done = !unfinished.contains(site_key(site.name));
}

// A publisher's own state folder speaks for a bundle, whether or not its peer runs, unless another machine publishes it
// too.
bool has_fresh_word(const census::View& view, const std::vector<Version>& versions, const Goal& goal) {
  const auto is_only_published_here = [&](const Version& version) {
    if (!version.latest) return true;
    const auto head = goal.heads.find(version.id);
    if (head != goal.heads.end() && head->second->may_have_changed_hands()) return false;
    return std::ranges::any_of(goal.publications, [&](const records::Publication& own) {
      return own.bundle == version.bundle && census::short_id(own.id) == version.id && !own.replaced &&
             !own.signed_elsewhere;
    });
  };
  return view.has_source || (!versions.empty() && std::ranges::all_of(versions, is_only_published_here));
}

// A trial that can reach no laptop must get no go, since the next step would send it to all. One with the files that
// the rest have, as a rollback is, tries nothing.
std::vector<std::string> find_strangers(const std::vector<Version>& versions, const Assessment& all) {
  std::set<std::string> strangers;
  for (const Version& trial : versions) {
    const auto has_its_files = [&](const Version& it) {
      return it.stands && !it.limited && it.bundle == trial.bundle && it.content == trial.content &&
             it.content != crypto::Hash{};
    };
    if (!trial.stands || trial.audience.empty() || std::ranges::any_of(versions, has_its_files)) continue;
    bundle::Audience words = trial.audience;
    const auto account_for = [&](const Peer& peer) {
      if (words.empty() || peer.wiped) return;
      if (const bundle::Choice choice = peer.choice(); choice.asks_for(trial.bundle))
        std::erase_if(words, [&](const std::string& word) { return choice.is_called(word); });
    };
    for (const Peer& peer : all.peers) account_for(peer);
    if (words != trial.audience) {  // it goes on without a machine that has been revoked
      for (const census::Row& row : all.revoked) account_for({.row = row});
    }
    strangers.insert(words.begin(), words.end());
  }
  return {strangers.begin(), strangers.end()};
}

// A machine that went off before a key was replaced still calls that key's versions verified. Only a head names its
// signer.
std::vector<Version> find_unproven(std::vector<Version> versions, const census::View& view) {
  std::erase_if(versions, [&](const Version& it) {
    return view.retired_signers.empty() || !it.stands || view.heads.contains(it.id);
  });
  return versions;
}

// A card may show that by itself. A thief's number then tells no order, and nor does the height of a list that has it.
std::set<std::uint64_t> discount_dropped(std::vector<Peer>& peers, const census::View& view) {
  std::set<std::uint64_t> dropped;
  if (view.retired_signers.empty()) return dropped;
  for (Peer& peer : peers) {
    census::PeerStatus& status = peer.row.status;
    const auto weigh = [&](const std::string& bundle, std::uint64_t id, std::size_t place) {
      const auto signed_it = [&](std::uint32_t signer) { return status.was_signed_by(place, signer); };
      if (std::ranges::none_of(view.retired_signers, signed_it) || view.kept.contains(id) ||
          !view.renewed.contains(bundle))
        return;
      dropped.insert(id);
      status.digest.height = 0;
    };
    std::map<std::string, std::uint64_t> newest;  // which is its list, unless it needs one
    for (const census::Holding& holding : status.holdings) {
      newest.emplace(holding.bundle, holding.version_id);
      weigh(holding.bundle, holding.version_id, SIZE_MAX);
    }
    std::size_t place = 0;
    if (status.list) {
      for (const census::ListedHead& head : status.list->heads())
        weigh(head.bundle, census::short_id(head.id), place++);
    } else if (!status.needs_list()) {
      for (const auto& [bundle, id] : newest) weigh(bundle, id, place++);
    }
  }
  return dropped;
}

// Of all bundles, in the goal or not. Only patterns need them.
std::set<std::string> list_names(const std::vector<Peer>& peers, const Goal& goal) {
  std::set<std::string> names;
  if (std::ranges::all_of(peers, [](const Peer& peer) { return peer.row.status.only.empty(); })) return names;
  for (const Version& version : list_versions(peers, {.known = goal.known})) names.insert(version.bundle);
  return names;
}

}  // namespace

std::string_view name_of(Verdict verdict) {
  constexpr std::array<std::string_view, 4> kNames{"counting", "no_go", "unconfirmed", "go"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

std::string_view name_of(Reason reason) {
  constexpr std::array<std::string_view, kReasonCount> kNames{
      "no_bundle",       "too_few",   "peer_not_ready",      "silent_peer_not_ready", "cloned",
      "version_too_old", "list_full", "publication_ignored", "unknown_version",       "unknown_machine"};
  return kNames.at(static_cast<std::size_t>(reason));
}

Assessment assess(census::View view, Goal goal) {
  Assessment all{.reached = view.reached, .refused = view.refused, .overdue = view.overdue, .full = view.full};
  all.waiting = std::move(view.waiting);
  all.revoked = std::move(view.revoked);
  const bool cards_dropped =
      std::ranges::any_of(view.rows, [](const census::Row& row) { return row.status.has_dropped_cards; });
  all.peers.reserve(view.rows.size());
  for (census::Row& row : view.rows) all.peers.push_back({.row = std::move(row)});
  goal.dropped = discount_dropped(all.peers, view);

  // Any peer may tell which versions there are, though only some are judged, and some are forgotten.
  const std::vector<Version> heard_of = list_versions(all.peers, goal);
  const std::set<std::string> names = list_names(all.peers, goal);
  const auto is_forgotten = [&](const census::Row& row) { return goal.forgets(row); };
  std::vector<census::Row> forgotten;
  for (const Peer& peer : all.peers) {
    if (is_forgotten(peer.row)) forgotten.push_back(peer.row);
  }
  std::erase_if(all.peers, [&](const Peer& peer) { return is_forgotten(peer.row); });
  Goal with_forgotten = goal;
  std::ranges::copy_if(heard_of, std::back_inserter(with_forgotten.known), &Version::stands);
  const std::vector<Version> unproven = find_unproven(heard_of, view);
  const Targets targets(heard_of, names, view, all.peers, goal);
  all.heads_needed = targets.heads_needed(all.peers);
  const bool all_withdrawn = !heard_of.empty() && std::ranges::none_of(heard_of, [](const Version& version) {
    return version.stands && !version.withdrawn;
  });
  for (Peer& peer : all.peers) judge(peer, targets, goal, all_withdrawn);
  drop_wiped(all, goal);
  choose_machines(all, goal, forgotten);
  all.versions = without_ended(list_versions(all.peers, with_forgotten));
  all.in_touch = has_fresh_word(view, heard_of, goal);
  Doubts doubts = find_doubts(all.peers, targets, goal);
  doubts.cards_dropped = cards_dropped;
  doubts.callers_unheard = all.waiting.size() - std::ranges::count_if(all.waiting, is_forgotten) >= trust::kCallersMax;
  doubts.unproven = unproven;
  for (const Version& version : unproven) all.heads_needed.insert(version.bundle);
  explain(all.peers);
  if (!goal.site) doubts.strangers = find_strangers(heard_of, all);
  for (const Peer& peer : all.peers) {
    if (peer.stands_for_name && peer.excuse != Excuse::none)
      (peer.excuse == Excuse::relay ? all.relays : all.unconcerned).push_back(peer);
  }
  std::erase_if(all.peers, [](const Peer& peer) { return !peer.judged || peer.excuse != Excuse::none; });

  mark_slow_links(all.peers);
  forecast(all.peers);
  std::ranges::sort(all.peers, {}, [](const Peer& peer) {
    return std::tuple(peer.state, lateness(peer.tally),
                      std::tie(peer.row.status.site, peer.row.status.name, peer.row.id));
  });
  add_up(all);
  doubts.all_withdrawn = all_withdrawn;
  all.expected = std::max(goal.expected, goal.roster.empty() ? 0 : all.fleet.peers + all.missing.size());

  // Until the fleet has answered, the list is only what was true when someone last looked. A count that has
  // lost cards never settles.
  if (view.settled || view.full) {
    decide(all, doubts, goal);
    if (all.verdict != Verdict::counting) mark_done_sites(all);
    all.withdrawn = all_withdrawn && all.reasons.size() == 1 && !all.peers.empty() && all.missing.empty() &&
                    all.awaited.empty() && all.fleet.peers >= goal.expected &&
                    std::ranges::all_of(all.peers, &Peer::finished);
  } else {
    all.summary = all.reached ? "The fleet is still answering." : "No other peer has answered yet.";
  }
  return all;
}

}  // namespace kestrel::verdict
