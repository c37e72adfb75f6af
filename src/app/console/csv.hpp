// An assessment as a table for a spreadsheet, for `kestrel fleet --csv`.
// docs/reference/events.md lists the columns.
#pragma once

#include "app/console/listing.hpp"

namespace kestrel::console {

// Whether a spreadsheet would change this text, unless it has an apostrophe in front.
bool would_be_converted(std::string_view text);

// The headings, the missing machines, and then all the peers that match, with the stragglers first.
std::string to_csv(const verdict::Assessment& assessment, const Listing& listing = {});

}  // namespace kestrel::console
