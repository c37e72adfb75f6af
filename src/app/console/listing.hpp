// Which peers of an assessment to list. The totals always cover them all.
#pragma once

#include "fleet/verdict/assessment.hpp"

namespace kestrel::console {

constexpr std::string_view kWaitingState = "waiting";  // for `kestrel admit`
constexpr std::string_view kOffState = "off";          // verified, and not answering
constexpr std::string_view kMissingState = "missing";  // on the roster, and not heard

struct Listing {
  std::size_t limit = SIZE_MAX, skip = 0;  // of those that match
  std::string search;                      // part of a name, site, state or id, in any letter case
  std::string state;                       // exactly this one
  bool unfinished = false;                 // only those that somebody must still wait for

  [[nodiscard]] bool matches(const verdict::Peer& peer) const;
  [[nodiscard]] bool matches_waiting(const census::Row& row) const;
  // Those that match, and have no row as waiting.
  [[nodiscard]] verdict::Roster missing_of(const verdict::Assessment& fleet) const;
};

}  // namespace kestrel::console
