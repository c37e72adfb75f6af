// An assessment as a table for a spreadsheet, for `kestrel fleet --csv`. docs/monitoring.md lists the columns.
#pragma once

#include "verdict/assessment.hpp"

namespace kestrel::console {

// The headings, the missing machines, and then the peers with the stragglers first.
std::string to_csv(const verdict::Assessment& assessment);

}  // namespace kestrel::console
