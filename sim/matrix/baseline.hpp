// The stored figures that a run of the matrix is compared with: a line "CASE:FIGURE MEDIAN P90 WORST" for each.
#pragma once

#include <filesystem>
#include <map>

#include "sim/matrix/figure.hpp"

namespace kestrel::sim::matrix {

using Baseline = std::map<std::string, Spread>;

// A missing file is an empty baseline.
Baseline read_baseline(const std::filesystem::path& file);
void write_baseline(const std::filesystem::path& file, const Baseline& baseline);

}  // namespace kestrel::sim::matrix
