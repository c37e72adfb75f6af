#include "app/console/csv.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <cmath>

#include "bundle/letter_case.hpp"
#include "fleet/verdict/causes.hpp"

namespace kestrel::console {
namespace {

// Besides digits and signs, a number, a time, a date or a truth value has at most one of these words, or its start.
constexpr std::array<std::string_view, 17> kWordsOfValues{
    "e",   "am",   "pm",   "true",   "false",     "january", "february", "march",   "april",
    "may", "june", "july", "august", "september", "october", "november", "december"};

std::string cell(std::string text) {
  if (would_be_converted(text)) text.insert(text.begin(), '\'');
  std::string quoted(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(quoted.data(), quoted.size(), text.data(), text.size());
  return quoted;
}

std::string number(std::optional<double> value, double scale = 1) {
  return value ? std::to_string(std::llround(*value * scale)) : "";
}

std::string cap(std::uint64_t bytes_per_second) {
  return bytes_per_second > 0 ? std::to_string(bytes_per_second * 8) : "";
}

std::string line_of(const verdict::Peer& peer) {
  const census::PeerStatus& status = peer.row.status;
  const census::Readings readings = peer.readings();
  const std::array cells{cell(status.name),
                         cell(status.site),
                         std::string(name_of(peer.state)),
                         number(std::floor(peer.tally.progress * 100 + 1e-6)),
                         std::to_string(peer.row.unheard_for / 1s),
                         to_hex(peer.row.id),
                         cell(peer.cause),
                         number(peer.tally.seconds_left),
                         number(peer.tally.bytes_per_second, 8),
                         number(readings.loss, 100),
                         number(readings.round_trip_ms()),
                         cap(status.limits.up),
                         cap(status.limits.down),
                         cell(peer.gateway),
                         verdict::release_text(status),
                         number(readings.free_bytes)};
  return fmt::format("{}\r\n", fmt::join(cells, ","));
}

}  // namespace

// Quotes do not stop a spreadsheet from running =1+1, or from turning 007 into 7 and MAR-1 into a date. Nor do they
// stop a roster's reader from taking "# 3" for a comment.
bool would_be_converted(std::string_view text) {
  if (text.empty()) return false;
  if (text.find_first_of("#=+-@'\t\r\n ") == 0) return true;
  constexpr std::string_view kFigures = "0123456789 .,:/+-%$()";
  const std::size_t first = text.find_first_not_of(kFigures);
  if (first == std::string_view::npos) return true;
  const std::string word = bundle::fold_case(text.substr(first, text.find_last_not_of(kFigures) + 1 - first));
  return std::ranges::any_of(kWordsOfValues, [&](std::string_view known) {
    return known == word || (word.size() >= 3 && known.starts_with(word));
  });
}

std::string to_csv(const verdict::Assessment& assessment, const Listing& listing) {
  const std::string_view headings =
      "name,site,state,percent,silent_s,id,cause,seconds_left,bits_per_second,loss_percent,round_trip_ms,"
      "up_cap_bits_per_second,down_cap_bits_per_second,gateway,release,free_bytes\r\n";
  std::string text(headings);
  const auto add = [&](const std::string& name, const std::string& site, std::string_view state, std::string_view id) {
    text += fmt::format("{},{},{},,,{}{}\r\n", cell(name), cell(site), state, id,
                        std::string(std::ranges::count(headings, ',') - 5, ','));
  };
  for (const census::Row& row : assessment.awaited) {
    if (listing.matches_waiting(row)) add(row.status.name, row.status.site, kWaitingState, to_hex(row.id));
  }
  for (const verdict::Machine& machine : listing.missing_of(assessment))
    add(machine.name, machine.site.value_or(""), kMissingState, machine.id.empty() ? "" : cell(machine.id));
  for (const verdict::Peer& peer : assessment.peers) {
    if (listing.matches(peer)) text += line_of(peer);
  }
  return text;
}

}  // namespace kestrel::console
