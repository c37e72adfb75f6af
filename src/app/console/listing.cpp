#include "app/console/listing.hpp"

#include "bundle/letter_case.hpp"
#include "fleet/verdict/sites.hpp"

namespace kestrel::console {
namespace {

constexpr std::size_t kIdDigitsMin = 6;

std::string searchable(std::string_view text) {
  std::string folded = bundle::fold_case(text);
  std::ranges::replace(folded, '_', ' ');
  return folded;
}

bool is_found(const std::string& search, const census::Row& row, std::string_view state) {
  if (search.empty()) return true;
  const std::string sought = searchable(search);
  const auto has = [&](std::string_view text) { return searchable(text).find(sought) != std::string::npos; };
  return has(row.status.name) || has(row.status.site) ||
         verdict::site_key(row.status.site) == verdict::site_key(search) || has(state) ||
         (row.unheard_for > 0s && state != kWaitingState && has(name_of(verdict::State::silent))) ||
         (row.status.limits.paused && has(name_of(verdict::State::paused))) ||
         (search.size() >= kIdDigitsMin && to_hex(row.id).starts_with(search));
}

}  // namespace

bool Listing::matches(const verdict::Peer& peer) const {
  const bool has_state =
      state.empty() || state == name_of(peer.state) || (state == kOffState && peer.counts_while_off());
  return has_state && !(unfinished && peer.finished()) && is_found(search, peer.row, name_of(peer.state));
}

bool Listing::matches_waiting(const census::Row& row) const {
  return (state.empty() || state == kWaitingState) && is_found(search, row, kWaitingState);
}

verdict::Roster Listing::missing_of(const verdict::Assessment& fleet) const {
  std::set<std::string> awaited;
  for (const census::Row& row : fleet.awaited) awaited.insert(verdict::key_of(row.status.name));
  verdict::Roster listed;
  std::ranges::copy_if(fleet.missing, std::back_inserter(listed), [&](const verdict::Machine& machine) {
    return (state.empty() || state == kMissingState) && !awaited.contains(verdict::key_of(machine.name)) &&
           is_found(search, {.status = {machine.name, machine.site.value_or("")}}, kMissingState);
  });
  return listed;
}

}  // namespace kestrel::console
