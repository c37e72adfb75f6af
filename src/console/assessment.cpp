#include "console/assessment.hpp"

#include <fmt/core.h>

#include <map>
#include <set>

#include "console/replaced.hpp"

namespace kestrel::console {
namespace {

// A link is slow if its peer gets under this share of the median rate, and will be long about it.
constexpr double kSlowShare = 1.0 / 3, kSlowSecondsMin = 60;

std::vector<Version> list_versions(const std::vector<census::Row>& rows, const std::set<link::PeerId>& replaced,
                                   const Goal& goal) {
  // The complements put the newest first.
  std::map<std::tuple<std::string_view, std::uint64_t, std::uint64_t>, Version> found;
  for (const Version& known : goal.known) {
    if (goal.bundle.empty() || known.bundle == goal.bundle) found[{known.bundle, ~known.number, ~known.id}] = known;
  }
  for (const census::Row& row : rows) {
    for (const census::Holding& holding : row.status.holdings) {
      if (!goal.bundle.empty() && holding.bundle != goal.bundle) continue;
      Version& version = found[{holding.bundle, ~holding.number, ~holding.version_id}];
      version.bundle = holding.bundle;
      version.number = holding.number;
      version.id = holding.version_id;
      version.total_bytes = std::max(version.total_bytes, holding.total_bytes);
      if (!replaced.contains(row.id)) ++(holding.verified ? version.verified : version.fetching);
    }
  }
  std::vector<Version> versions;
  for (auto& [key, version] : found) {
    const bool first = versions.empty() || versions.back().bundle != version.bundle;
    const bool too_old = version.number < goal.version;
    if (first && too_old) {
      versions.push_back(
          {.bundle = version.bundle, .number = goal.version, .total_bytes = version.total_bytes, .newest = true});
    }
    version.newest = first && !too_old;
    versions.push_back(std::move(version));
  }
  return versions;
}

// A phase is not signed, so it cannot stand for "verified".
State held_state(const census::Holding& holding) {
  if (holding.verified) return State::verified;
  return std::min(state_of(static_cast<node::Phase>(holding.phase)), State::checking);
}

// If so, nobody can tell from the rows which version is the newest, or even which bundles there are.
bool leaves_out(const census::PeerStatus& status, const Goal& goal) {
  return status.has_more && std::ranges::count(status.holdings, goal.bundle, &census::Holding::bundle) == 0;
}

// The newest version of each bundle in the goal.
struct Targets {
  std::map<std::string_view, const Version*> by_name;
  double bytes = 0;  // each counts one more than its size, so that an empty bundle has a weight
};

Peer assess_peer(census::Row row, bool replaced, bool unlisted, const Targets& targets) {
  State state = unlisted ? State::no_bundle : State::verified;
  std::map<const Version*, bool> current;  // false where it has only another version
  double done = 0;
  double rate = 0;
  for (const census::Holding& holding : row.status.holdings) {
    const auto named = targets.by_name.find(holding.bundle);
    if (named == targets.by_name.end()) continue;
    const Version* target = named->second;
    bool& counted = current[target];
    if (counted || holding.number != target->number || holding.version_id != target->id) continue;
    counted = true;
    state = std::min(state, held_state(holding));
    done += holding.progress * (static_cast<double>(target->total_bytes) + 1);
    rate += holding.bytes_per_second;
  }
  if (current.empty() || current.size() < targets.by_name.size()) state = std::min(state, State::no_bundle);
  for (const auto& [target, is_current] : current) state = is_current ? state : std::min(state, State::old_version);
  if (replaced || (row.silent() && state != State::verified)) state = State::silent;

  Tally tally{.peers = 1, .progress = targets.bytes > 0 ? done / targets.bytes : 0};
  if (state == State::verified) {
    tally.verified = 1;
  } else if (rate > 0 && (state == State::bad_data || state > State::no_source)) {
    tally.bytes_per_second = rate;
    tally.seconds_left = std::max(targets.bytes - done, 0.0) / rate;
  } else if (straggles(state)) {
    tally.stalled = 1;
  }
  return {std::move(row), state, tally};
}

void mark_slow_links(std::vector<Peer>& peers) {
  std::vector<double> rates;
  std::size_t verified = 0;
  for (const Peer& peer : peers) {
    if (peer.state == State::receiving) rates.push_back(peer.tally.bytes_per_second);
    verified += peer.tally.verified;
  }
  if (rates.empty()) return;
  const auto median = rates.begin() + static_cast<std::ptrdiff_t>(rates.size() / 2);
  std::ranges::nth_element(rates, median);
  // Once nine in ten have finished, those still far from it are slow whatever their median is.
  const bool left_behind = verified * 10 >= peers.size() * 9;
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

std::pair<Verdict, std::string> decide(const Assessment& all, bool settled) {
  // Until the fleet has answered, the list is only what was true when someone last looked.
  if (!settled) {
    return {Verdict::counting, all.reached ? "The fleet is still answering." : "No other peer has answered yet."};
  }
  if (all.unlisted > 0) {
    return {Verdict::no_go,
            fmt::format("Peers that have more bundles than their status has room for: {}. Ask about a listed bundle "
                        "alone, or run kestrel verify on each machine.",
                        all.unlisted)};
  }
  if (all.versions.empty()) return {Verdict::no_go, "No peer has the bundle, or knows of it."};

  const std::size_t needed = all.expected > 0 ? all.expected : all.fleet.peers;
  std::string summary = fmt::format("{} of {} {} peers hold a verified copy of the newest version.", all.fleet.verified,
                                    needed, all.expected > 0 ? "expected" : "known");
  if (all.fleet.verified > needed) {
    summary =
        fmt::format("{} peers hold a verified copy of the newest version; {} expected.", all.fleet.verified, needed);
  }
  if (needed > all.fleet.peers) summary += fmt::format(" Never heard from: {}.", needed - all.fleet.peers);
  if (std::ranges::any_of(all.versions, [](const Version& v) { return v.newest && v.verified + v.fetching == 0; })) {
    summary += " No peer has heard of it: is the publisher's peer running?";
  }
  if (all.replaced > 0 && all.fleet.verified < needed) {
    summary += fmt::format(
        " Not counted, since another peer has the same name and site: {}. Each machine needs a --name of its own.",
        all.replaced);
  }
  if (!all.reached) summary += " No peer is answering now.";
  if (all.fleet.verified < needed) return {Verdict::no_go, summary};
  if (all.expected > 0) return {Verdict::go, summary};
  return {Verdict::unconfirmed, summary + " Others may be off or out of reach: a go needs the expected number."};
}

}  // namespace

State state_of(node::Phase phase) {
  switch (phase) {
    case node::Phase::indexing:
      return State::indexing;
    case node::Phase::complete:
      return State::verified;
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
    case node::Phase::bad_data:
      return State::bad_data;
    default:
      return State::receiving;
  }
}

std::string_view name_of(State state) {
  constexpr std::array<std::string_view, kStateCount> kNames{
      "silent",    "disk_full", "disk_error", "bad_data",  "old_version", "no_bundle", "no_source",
      "slow_disk", "slow_link", "indexing",   "receiving", "checking",    "verified"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string_view name_of(Verdict verdict) {
  constexpr std::array<std::string_view, 4> kNames{"counting", "no_go", "unconfirmed", "go"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

Assessment assess(census::View view, const Goal& goal) {
  std::erase_if(view.rows, [&](const census::Row& row) { return row.silent() && row.unheard_for > goal.forget_after; });
  const std::set<link::PeerId> replaced = find_replaced(view.rows);
  Assessment all{.expected = goal.expected,
                 .replaced = replaced.size(),
                 .reached = view.reached,
                 .versions = list_versions(view.rows, replaced, goal)};
  Targets targets;
  for (const Version& version : all.versions) {
    if (!version.newest) continue;
    targets.by_name[version.bundle] = &version;
    targets.bytes += static_cast<double>(version.total_bytes) + 1;
  }

  all.peers.reserve(view.rows.size());
  for (census::Row& row : view.rows) {
    const bool is_replaced = replaced.contains(row.id);
    const bool unlisted = leaves_out(row.status, goal);
    all.unlisted += unlisted ? 1 : 0;
    all.peers.push_back(assess_peer(std::move(row), is_replaced, unlisted, targets));
  }
  mark_slow_links(all.peers);
  std::ranges::sort(all.peers, {}, [](const Peer& peer) {
    return std::tie(peer.state, peer.tally.progress, peer.row.status.site, peer.row.status.name, peer.row.id);
  });

  std::map<std::string, Tally> sites;
  for (const Peer& peer : all.peers) {
    add(all.fleet, peer);
    add(sites[peer.row.status.site], peer);
    ++all.states.at(static_cast<std::size_t>(peer.state));
  }
  for (const auto& [name, tally] : sites) all.sites.push_back({name, tally});
  std::ranges::stable_sort(all.sites, {}, [](const Site& site) {
    return std::pair(site.tally.verified == site.tally.peers, site.tally.progress);
  });
  std::tie(all.verdict, all.summary) = decide(all, view.settled);
  return all;
}

}  // namespace kestrel::console
