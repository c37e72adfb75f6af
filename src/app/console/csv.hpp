// An assessment as a table for a spreadsheet, for `kestrel fleet --csv`.
// docs/reference/events.md lists the columns.
#pragma once

#include "app/console/listing.hpp"

namespace kestrel::console {

// The headings, the missing machines, and then all the peers that match, with the stragglers first.
std::string to_csv(const verdict::Assessment& assessment, const Listing& listing = {});

}  // namespace kestrel::console
