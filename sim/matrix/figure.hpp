// One measured figure over many seeds, and how it is judged.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace kestrel::sim::matrix {

// The percentage of seeds that must meet a limit.
enum class Seeds : std::uint8_t { half = 50, nine_in_ten = 90, nineteen_in_twenty = 95, all = 100 };

struct Rule {
  bool higher_is_better = false;
  double grain = 0;  // a change of this much or less does not matter
  std::optional<double> limit;
  Seeds seeds = Seeds::nine_in_ten;
};

// Nine seeds in ten do at least as well as `p90`.
struct Spread {
  double median = 0, p90 = 0, worst = 0;

  static Spread of(std::vector<double> values, const Rule& rule);
};

// Says what is wrong, if the figure misses its limit or is worse than the baseline by more than chance explains.
std::optional<std::string> judge(const Rule& rule, const std::vector<double>& values,
                                 const std::optional<Spread>& baseline);

}  // namespace kestrel::sim::matrix
