// An assessment of the fleet, for a terminal.
#pragma once

#include "fleet/verdict/assessment.hpp"

namespace kestrel::cli {

// The verdict and its reasons.
std::string verdict_line(const verdict::Assessment& fleet);
// That line, the versions, the sites, the missing machines, and the peers with the stragglers first. No table has more
// than `rows_max`.
std::vector<std::string> fleet_table(const verdict::Assessment& fleet, std::size_t rows_max);

}  // namespace kestrel::cli
