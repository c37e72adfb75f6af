#include "app/cli/fleet_table.hpp"

#include <fmt/format.h>

#include <cmath>

#include "app/cli/text.hpp"
#include "fleet/verdict/causes.hpp"

namespace kestrel::cli {
namespace {

using Cells = std::vector<std::string>;

// Adds a blank line, the heading, and a row for each of the first items.
template <class Item>
void add_table(std::vector<std::string>& lines, Cells heading, const std::vector<Item>& items, std::size_t rows_max,
               const auto& cells_of) {
  if (items.empty()) return;
  std::vector<std::size_t> widths(heading.size());
  std::vector<Cells> rows{std::move(heading)};
  for (const Item& item : std::span(items).first(std::min(items.size(), rows_max))) rows.push_back(cells_of(item));
  for (Cells& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) {
      row[i] = row[i].empty() ? "-" : printable(row[i]);
      // Padding a text to its bytes, times two for wide letters, tells how many columns it takes.
      const std::size_t room = 2 * row[i].size();
      widths[i] = std::max(widths[i], room + row[i].size() - fmt::formatted_size("{:{}}", row[i], room));
    }
  }
  lines.emplace_back();
  for (const Cells& row : rows) {
    std::string& line = lines.emplace_back();
    for (std::size_t i = 0; i + 1 < row.size(); ++i) line += fmt::format("{:{}}  ", row[i], widths[i]);
    line += row.back();
  }
  if (items.size() > rows_max) lines.push_back(fmt::format("and {} more (--all lists them)", items.size() - rows_max));
}

std::string percent_text(double share) { return fmt::format("{:5.1f}%", std::floor(share * 1000 + 1e-6) / 10); }

std::string left_text(const verdict::Tally& tally) {
  if (tally.verified == tally.peers) return "";
  if (!tally.seconds_left) return tally.stalled > 0 ? "stalled" : "";
  return (tally.stalled > 0 ? "over " : "") + duration_text(from_seconds(std::fmin(*tally.seconds_left, 1e9)));
}

Cells version_cells(const verdict::Version& version, bool newest) {
  const char* note = version.withdrawn ? " (withdrawn)"
                     : version.limited ? " (trial)"
                     : newest          ? " (newest)"
                     : version.latest  ? " (latest heard of)"
                                       : "";
  return {version.bundle, fmt::format("{}{}", version.number, note),
          size_text(static_cast<double>(version.total_bytes)), std::to_string(version.verified),
          std::to_string(version.fetching)};
}

Cells site_cells(const verdict::Site& site) {
  const verdict::Tally& tally = site.tally;
  const std::size_t whole = tally.peers + site.missing;
  const double progress = tally.progress * (static_cast<double>(tally.peers) / static_cast<double>(whole));
  return {site.name,
          fmt::format("{} {}", bar(progress, 20), percent_text(progress)),
          fmt::format("{} of {}", tally.verified, whole),
          std::to_string(tally.stragglers),
          left_text(tally),
          site.cause};
}

Cells peer_cells(const verdict::Peer& peer) {
  const census::Row& row = peer.row;
  std::string state = words_for(peer.state);
  if (peer.on_cast()) state += ", on a cast";
  if (row.status.limits.paused && peer.state != verdict::State::paused) state += ", paused";
  if (row.silent()) {
    state += fmt::format("{} for {}", peer.state == verdict::State::silent ? "" : ", silent",
                         duration_text(row.unheard_for));
  }
  Cells holds;
  for (const census::Holding& holding : row.status.holdings) {
    if (holding.verified && !holding.withdrawn) holds.push_back(fmt::format("{} v{}", holding.bundle, holding.number));
  }
  if (row.status.unlisted > 0) holds.push_back(fmt::format("{} not listed", row.status.unlisted));
  const double rate = peer.tally.bytes_per_second;
  return {row.status.name,
          to_hex(row.id).substr(0, 6),
          row.status.site,
          state,
          percent_text(peer.tally.progress),
          rate > 0 ? rate_text(rate) : "",
          left_text(peer.tally),
          fmt::format("{}", fmt::join(holds, ", "))};
}

Cells condition_cells(const verdict::Peer& peer) {
  const census::PeerStatus& status = peer.row.status;
  const census::Readings readings = peer.readings();
  const std::optional<double> trip = readings.round_trip_ms();
  return {status.name,
          readings.loss ? fmt::format("{:.0f}%", *readings.loss * 100) : "",
          trip ? fmt::format("{:.0f} ms", *trip) : "",
          verdict::caps_text(status.limits),
          verdict::passage_text(status.passage),
          std::string(verdict::settings_text(peer.row)),
          peer.gateway,
          verdict::release_text(status),
          readings.free_bytes ? size_text(static_cast<std::uint64_t>(*readings.free_bytes)) : "",
          peer.cause};
}

}  // namespace

std::string verdict_line(const verdict::Assessment& fleet) {
  constexpr std::array kWords{"COUNTING", "NO-GO", "UNCONFIRMED", "GO"};
  return fmt::format("{}: {}", kWords.at(static_cast<std::size_t>(fleet.verdict)), printable(fleet.summary));
}

std::vector<std::string> fleet_table(const verdict::Assessment& fleet, std::size_t rows_max) {
  std::vector lines{verdict_line(fleet)};
  if (const auto behind = std::ranges::count_if(fleet.peers, [](const auto& it) { return it.row.lacks_settings; }))
    lines.push_back(fmt::format("The settings are still pending on {}.", counted(behind, "machine")));
  add_table(lines, {"BUNDLE", "VERSION", "SIZE", "VERIFIED", "FETCHING"}, fleet.versions, rows_max,
            [&](const verdict::Version& version) { return version_cells(version, fleet.is_newest(version)); });
  add_table(lines, {"SITE", "PROGRESS", "VERIFIED", "STRAGGLERS", "TIME LEFT", "LAST TO FINISH"}, fleet.sites, rows_max,
            site_cells);
  add_table(lines, {"MISSING", "SITE"}, fleet.missing, rows_max, [](const verdict::Machine& machine) {
    return Cells{machine.name, machine.site.value_or("")};
  });
  for (const auto& [heading, rows] : {std::pair{"WAITING", &fleet.waiting}, {"REVOKED", &fleet.revoked}}) {
    add_table(lines, {heading, "ID", "SITE"}, *rows, rows_max, [](const census::Row& row) {
      return Cells{row.status.name, short_key(row.id), row.status.site};
    });
  }
  add_table(lines, {"PEER", "ID", "SITE", "STATE", "DONE", "RATE", "TIME LEFT", "HOLDS"}, fleet.peers, rows_max,
            peer_cells);
  add_table(lines,
            {"PEER", "LOSS", "ROUND TRIP", "CAPS", "WAY IN", "SETTINGS", "GATEWAY", "RELEASE", "FREE", "LIKELY CAUSE"},
            fleet.peers, rows_max, condition_cells);
  return lines;
}

}  // namespace kestrel::cli
