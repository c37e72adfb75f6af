#include "app/console/json.hpp"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "app/console/csv.hpp"
#include "fleet/verdict/causes.hpp"

namespace kestrel::console {
namespace {

using Json = nlohmann::ordered_json;
using verdict::Assessment, verdict::Peer, verdict::Site, verdict::Tally, verdict::Version;

// Downwards, so that nothing unfinished shows as 1.
double share(double value) { return std::floor(value * 10'000 + 1e-6) / 10'000; }

void put_progress(Json& json, const Tally& tally) {
  json["progress"] = share(tally.progress);
  json["bytes_per_second"] = std::llround(tally.bytes_per_second);
  json["seconds_left"] = tally.seconds_left ? Json(std::llround(std::fmin(*tally.seconds_left, 1e12))) : Json();
}

void put_totals(Json& json, const Tally& tally) {
  json["known"] = tally.peers;
  json["verified"] = tally.verified;
  json["stragglers"] = tally.stragglers;
  json["stalled"] = tally.stalled;
  put_progress(json, tally);
}

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
Json or_null(std::optional<double> number) { return number ? Json(std::llround(*number)) : Json(); }
Json cap_bits(std::uint64_t cap) { return cap > 0 ? Json(cap * 8) : Json(); }

void put_conditions(Json& json, const Peer& peer) {
  const census::PeerStatus& status = peer.row.status;
  const census::Readings readings = peer.readings();
  json["cause"] = or_null(peer.cause);
  json["loss"] = readings.loss ? Json(*readings.loss) : Json();
  json["round_trip_ms"] = or_null(readings.round_trip_ms());
  json["up_cap_bits_per_second"] = cap_bits(status.limits.up);
  json["down_cap_bits_per_second"] = cap_bits(status.limits.down);
  json["paused"] = status.limits.paused;
  json["settings"] = or_null(std::string(verdict::settings_text(peer.row)));
  json["way_in"] = status.passage.by_tcp ? "tcp" : "udp";
  json["metered"] = status.passage.metered;
  json["spent_bytes"] = status.passage.spent;
  json["allowance_bytes"] = status.passage.allowance ? Json(*status.passage.allowance) : Json();
  json["gateway"] = or_null(peer.gateway);
  json["release"] = or_null(verdict::release_text(status));
  json["free_bytes"] = or_null(readings.free_bytes);
}

Json describe(const Peer& peer) {
  const census::Row& row = peer.row;
  Json json{{"id", to_hex(row.id)},
            {"name", row.status.name},
            {"site", row.status.site},
            {"state", name_of(peer.state)},
            {"straggler", straggles(peer.state)},
            {"on_cast", peer.on_cast()},
            {"silent_s", row.silent() ? Json(row.unheard_for / 1s) : Json()}};
  json["answering"] = peer.answers();
  put_progress(json, peer.tally);
  put_conditions(json, peer);
  Json& bundles = json["bundles"] = Json::array();
  for (const census::Holding& holding : row.status.holdings) {
    if (holding.withdrawn && holding.ready()) continue;
    bundles.push_back({{"name", holding.bundle},
                       {"version", holding.number},
                       {"verified", holding.verified},
                       {"state", name_of(verdict::state_of(holding))},
                       {"progress", share(holding.progress)}});
  }
  json["only"] = row.status.only;
  json["unlisted_bundles"] = row.status.unlisted;
  json["verified_at"] = nullptr;  // kept for the programs that read it
  json["heads_hash"] = to_hex(row.status.digest.hash);
  return json;
}

Json describe(const Version& version, bool newest) {
  return {{"name", version.bundle},
          {"version", version.number},
          {"id", fmt::format("{:016x}", version.id)},
          {"total_bytes", version.total_bytes},
          {"latest", version.latest},
          {"newest", newest},
          {"in_use", version.stands},
          {"trial", version.limited},
          {"to", version.audience},
          {"withdrawn", version.withdrawn},
          {"verified", version.verified},
          {"fetching", version.fetching}};
}

Json describe(const Site& site) {
  Json json{{"name", site.name}, {"cause", or_null(site.cause)}, {"done", site.done}, {"missing", site.missing}};
  put_totals(json, site.tally);
  return json;
}

Json describe(const std::vector<census::Row>& shut_out) {
  Json json = Json::array();
  for (const census::Row& row : shut_out)
    json.push_back({{"name", row.status.name}, {"id", to_hex(row.id)}, {"site", row.status.site}});
  return json;
}

// How many rows each `state` of a listing has. A name has a row for each of its keys.
Json count_rows(const Assessment& assessment) {
  std::array<std::size_t, verdict::kStateCount> counts{};
  for (const Peer& peer : assessment.peers) ++counts.at(static_cast<std::size_t>(peer.state));
  Json json{{kWaitingState, assessment.awaited.size()}, {kMissingState, Listing{}.missing_of(assessment).size()}};
  for (std::size_t i = 0; i < counts.size(); ++i) json[name_of(static_cast<verdict::State>(i))] = counts.at(i);
  json[kOffState] = std::ranges::count_if(assessment.peers, &Peer::counts_while_off);
  return json;
}

// Of the texts that the page's tables take from users.
std::set<std::string> find_convertible(const Json& fleet) {
  std::set<std::string> texts;
  for (const char* table : {"peers", "matching_waiting", "matching_missing", "sites", "versions"}) {
    for (const Json& row : fleet[table]) {
      for (const char* column : {"name", "site", "gateway"}) {
        const auto cell = row.find(column);
        if (cell != row.end() && cell->is_string() && would_be_converted(cell->get<std::string>()))
          texts.insert(cell->get<std::string>());
      }
    }
  }
  return texts;
}

}  // namespace

std::string to_json(Time now, const Assessment& assessment, const Listing& listing, const History* history) {
  Json json{{"event", "fleet"},
            {"verdict", name_of(assessment.verdict)},
            {"summary", assessment.summary},
            {"expected", assessment.expected > 0 ? Json(assessment.expected) : Json()},
            {"reached", assessment.reached},
            {"in_touch", assessment.in_touch},
            {"withdrawn", assessment.withdrawn},
            {"lacking", assessment.lacking},
            {"off", assessment.off.machines},
            {"off_longest_s", assessment.off.machines > 0 ? Json(assessment.off.longest / 1s) : Json()},
            {"missing", Json::array()},
            {"reasons", Json::array()}};
  for (const verdict::Reason reason : assessment.reasons) json["reasons"].push_back(name_of(reason));
  for (const verdict::Machine& machine : assessment.missing) json["missing"].push_back(machine.name);
  json["waiting"] = describe(assessment.waiting);
  json["revoked"] = describe(assessment.revoked);
  put_totals(json, assessment.fleet);
  for (std::size_t i = 0; i < verdict::kStateCount; ++i)
    json["states"][name_of(static_cast<verdict::State>(i))] = assessment.states.at(i);
  json["versions"] = Json::array();
  for (const Version& version : assessment.versions)
    json["versions"].push_back(describe(version, assessment.is_newest(version)));
  json["sites"] = Json::array();
  for (const Site& site : assessment.sites) json["sites"].push_back(describe(site));

  Json peers = Json::array();
  Json missing = Json::array();  // the page lists them first
  std::size_t matching = 0;
  for (const verdict::Machine& machine : history != nullptr ? listing.missing_of(assessment) : verdict::Roster{}) {
    if (matching++ >= listing.skip && missing.size() < listing.limit)
      missing.push_back({{"name", machine.name}, {"id", machine.id}, {"site", machine.site.value_or("")}});
  }
  for (const Peer& peer : assessment.peers) {
    if (!listing.matches(peer) || matching++ < listing.skip) continue;
    if (missing.size() + peers.size() < listing.limit) peers.push_back(describe(peer));
  }
  json["matching"] = matching;
  json["peers"] = std::move(peers);

  if (history != nullptr) {
    std::vector<census::Row> listed = assessment.awaited;
    std::erase_if(listed, [&](const census::Row& row) { return !listing.matches_waiting(row); });
    json["matching_waiting"] = describe(listed);
    json["matching_missing"] = std::move(missing);
    json["rows"] = count_rows(assessment);
    json["convertible"] = find_convertible(json);
    Json& points = json["history"] = Json::array();
    for (const History::Point& point : history->points()) {
      points.push_back({(now - point.at) / 1s, share(point.progress), share(point.verified), share(point.stragglers)});
    }
  }
  return json.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace kestrel::console
