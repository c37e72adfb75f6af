#include "console/assessment.hpp"

#include <fmt/format.h>

#include <map>
#include <set>

#include "bundle/letter_case.hpp"
#include "console/replaced.hpp"
#include "console/targets.hpp"
#include "console/versions.hpp"

namespace kestrel::console {
namespace {

// A link is slow if its peer gets under this share of the median rate, and will be long about it.
constexpr double kSlowShare = 1.0 / 3, kSlowSecondsMin = 60;

Peer assess_peer(census::Row row, bool replaced, const Targets& targets) {
  const Standing standing = targets.judge(row.status);
  const bool ready = standing.state == State::verified;
  const State state = replaced || (row.silent() && !ready) ? State::silent : standing.state;
  const double rate = standing.bytes_per_second;

  Tally tally{.peers = 1, .progress = targets.bytes() > 0 ? standing.done_bytes / targets.bytes() : 0};
  if (state == State::verified) {
    tally.verified = 1;
  } else if (rate > 0 && (state == State::bad_data || state > State::no_source)) {
    tally.bytes_per_second = rate;
    tally.seconds_left = std::max(targets.bytes() - standing.done_bytes, 0.0) / rate;
  } else if (straggles(state)) {
    tally.stalled = 1;
  }
  const bool lacking = !ready && !row.silent();
  return {std::move(row), state, tally, lacking};
}

// Runs that have one identity count once, and only if all are ready.
void keep_worst_twins(std::vector<Peer>& peers) {
  std::ranges::sort(peers, {}, [](const Peer& peer) {
    return std::tie(peer.row.id, peer.state, peer.tally.progress, peer.row.status.name);
  });
  const auto others = std::ranges::unique(peers, {}, [](const Peer& peer) { return peer.row.id; });
  peers.erase(others.begin(), others.end());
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

void add(Tally& sum, const Peer& peer) {
  sum.progress += (peer.tally.progress - sum.progress) / static_cast<double>(++sum.peers);
  sum.verified += peer.tally.verified;
  sum.stragglers += straggles(peer.state) ? 1 : 0;
  sum.stalled += peer.tally.stalled;
  sum.bytes_per_second += peer.tally.bytes_per_second;
  sum.seconds_left = std::max(sum.seconds_left, peer.tally.seconds_left);
}

bool ignores_a_publication(const Targets& targets, const Goal& goal) {
  return std::ranges::any_of(goal.publications, [&](const store::Publication& publication) {
    const Version* target = targets.find(publication.bundle);
    if (target == nullptr || target->made_up) return false;
    if (publication.damaged) return true;
    if (publication.replaced || target->number < publication.number || target->id == census::short_id(publication.id)) {
      return false;
    }
    const auto head = goal.heads.find(target->id);
    return head == goal.heads.end() || publication.ignored_for(head->second);
  });
}

std::string count_text(const Assessment& all, std::size_t needed) {
  std::string text = fmt::format("{} of {} {} peers hold a verified copy of the newest version.", all.fleet.verified,
                                 needed, all.expected > 0 ? "expected" : "known");
  if (all.fleet.verified > needed) {
    text = fmt::format("{} peers hold a verified copy of the newest version; {} expected.", all.fleet.verified, needed);
  }
  if (needed > all.fleet.peers) text += fmt::format(" Never heard from: {}.", needed - all.fleet.peers);
  const auto unheard_of = [](const Version& v) { return v.newest && !v.withdrawn && v.verified + v.fetching == 0; };
  if (std::ranges::any_of(all.versions, unheard_of))
    text += " No peer has heard of it: is the publisher's peer running?";
  const std::size_t silent = all.states.at(static_cast<std::size_t>(State::silent)) - all.replaced;
  if (silent > 0) text += fmt::format(" Silent, and not ready when last heard: {}.", silent);
  if (all.replaced > 0 && all.fleet.verified < needed) {
    text += fmt::format(
        " Not counted, since another peer is the same machine, or has the same name and site: {}. Each machine needs a "
        "--name of its own.",
        all.replaced);
  }
  return all.reached ? text : text + " No peer is answering now.";
}

std::string lacking_text(const std::vector<Peer>& peers) {
  std::map<State, std::size_t> counts;
  for (const Peer& peer : peers) {
    if (peer.lacking) ++counts[peer.state];
  }
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [state, count] : counts) parts.push_back(fmt::format("{} {}", count, words_for(state)));
  return fmt::format(" Heard lately, and not counted: {}.", fmt::join(parts, ", "));
}

void decide(Assessment& all, const Targets& targets, const Goal& goal) {
  const auto object = [&](Reason reason, const std::string& sentence) {
    all.reasons.push_back(reason);
    all.summary += sentence;
  };
  if (targets.any_live()) {
    const std::size_t needed = all.expected > 0 ? all.expected : all.fleet.peers;
    all.summary = count_text(all, needed);
    if (all.fleet.verified < needed) object(Reason::too_few, "");
    if (all.lacking > 0) object(Reason::peer_not_ready, lacking_text(all.peers));
  } else {
    object(Reason::no_bundle, "No peer has the bundle, or knows of it, or it has been withdrawn.");
  }
  if (ignores_a_publication(targets, goal) || all.states.at(static_cast<std::size_t>(State::publication_ignored)) > 0) {
    object(
        Reason::publication_ignored,
        " The fleet ignored a publication or a withdrawal, or nothing shows that its own version came later: make it "
        "again, beside a running peer.");
  }
  if (std::ranges::any_of(all.peers, [&](const Peer& peer) { return targets.outdone_by(peer.row.status); })) {
    object(Reason::unknown_version, " A peer knows of a version that has not reached this watcher.");
  }

  all.verdict = all.reasons.empty() ? Verdict::go : Verdict::no_go;
  if (all.verdict != Verdict::go || all.expected > 0) return;
  all.verdict = Verdict::unconfirmed;
  all.summary += " Others may be off or out of reach: a go needs the expected number.";
}

State state_of(census::Obstacle obstacle) {
  switch (obstacle) {
    case census::Obstacle::none:
      return State::verified;
    case census::Obstacle::hook_running:
      return State::hook_running;
    case census::Obstacle::hook_failed:
      return State::hook_failed;
    case census::Obstacle::publication_ignored:
      return State::publication_ignored;
    default:  // a later release's
      return State::checking;
  }
}

}  // namespace

State state_of(node::Phase phase, census::Obstacle obstacle) {
  switch (phase) {
    case node::Phase::indexing:
      return State::indexing;
    case node::Phase::complete:
      return state_of(obstacle);
    case node::Phase::checking:
      return State::checking;
    case node::Phase::no_peers:
    case node::Phase::no_holder:
      return State::no_source;
    case node::Phase::disk_slow:
      return State::slow_disk;
    case node::Phase::disk_full:
      return State::disk_full;
    case node::Phase::disk_error:
      return State::disk_error;
    case node::Phase::modified:
      return State::modified;
    case node::Phase::in_use:
      return State::in_use;
    case node::Phase::bad_data:
      return State::bad_data;
    default:
      return State::receiving;
  }
}

// A phase is not signed, so it cannot stand for "verified".
State state_of(const census::Holding& holding) {
  if (holding.verified) return state_of(holding.obstacle);
  return std::min(state_of(static_cast<node::Phase>(holding.phase), census::Obstacle::none), State::checking);
}

std::string_view name_of(State state) {
  constexpr std::array<std::string_view, kStateCount> kNames{
      "silent",      "disk_full", "disk_error",  "publication_ignored", "modified", "in_use",
      "hook_failed", "bad_data",  "old_version", "no_bundle",           "unlisted", "no_source",
      "slow_disk",   "slow_link", "indexing",    "receiving",           "checking", "hook_running",
      "verified"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string_view name_of(Verdict verdict) {
  constexpr std::array<std::string_view, 4> kNames{"counting", "no_go", "unconfirmed", "go"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

std::string_view name_of(Reason reason) {
  constexpr std::array<std::string_view, kReasonCount> kNames{"no_bundle", "too_few", "peer_not_ready",
                                                              "publication_ignored", "unknown_version"};
  return kNames.at(static_cast<std::size_t>(reason));
}

std::string words_for(State state) {
  std::string words(name_of(state));
  std::ranges::replace(words, '_', ' ');
  return words;
}

Assessment assess(census::View view, const Goal& goal) {
  std::ranges::move(view.twins, std::back_inserter(view.rows));
  std::erase_if(view.rows, [&](const census::Row& row) { return row.silent() && row.unheard_for > goal.forget_after; });
  const std::set<link::PeerId> replaced = find_replaced(view.rows);
  const std::vector<Version> versions = list_versions(view.rows, replaced, goal);
  const Targets targets(versions, view.rows, goal);
  Assessment all{.expected = goal.expected,
                 .replaced = replaced.size(),
                 .reached = view.reached,
                 .versions = without_ended(versions)};

  all.peers.reserve(view.rows.size());
  for (census::Row& row : view.rows) {
    const bool is_replaced = replaced.contains(row.id);
    all.peers.push_back(assess_peer(std::move(row), is_replaced, targets));
  }
  keep_worst_twins(all.peers);
  mark_slow_links(all.peers);
  std::ranges::sort(all.peers, {}, [](const Peer& peer) {
    return std::tie(peer.state, peer.tally.progress, peer.row.status.site, peer.row.status.name, peer.row.id);
  });

  std::map<std::string, Tally> sites;
  for (const Peer& peer : all.peers) {
    add(all.fleet, peer);
    add(sites[bundle::fold_case(peer.row.status.site)], peer);
    all.lacking += peer.lacking ? 1 : 0;
    ++all.states.at(static_cast<std::size_t>(peer.state));
  }
  for (const auto& [name, tally] : sites) all.sites.push_back({name, tally});
  std::ranges::stable_sort(all.sites, {}, [](const Site& site) {
    return std::pair(site.tally.verified == site.tally.peers, site.tally.progress);
  });
  // Until the fleet has answered, the list is only what was true when someone last looked.
  if (view.settled) {
    decide(all, targets, goal);
  } else {
    all.summary = all.reached ? "The fleet is still answering." : "No other peer has answered yet.";
  }
  return all;
}

}  // namespace kestrel::console
