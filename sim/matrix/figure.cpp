#include "sim/matrix/figure.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cassert>

#include "base/bytes.hpp"

namespace kestrel::sim::matrix {

Spread Spread::of(std::vector<double> values, const Rule& rule) {
  assert(!values.empty());
  std::ranges::sort(values);
  if (rule.higher_is_better) std::ranges::reverse(values);
  const auto at_tenths = [&](std::size_t tenths) { return values[divide_up(values.size() * tenths, 10) - 1]; };
  return {at_tenths(5), at_tenths(9), values.back()};
}

std::optional<std::string> judge(const Rule& rule, const Spread& measured, const std::optional<Spread>& baseline) {
  constexpr std::array kNames{"median", "90th percentile", "worst"};
  const double sign = rule.higher_is_better ? -1 : 1;
  const std::array values{measured.median, measured.p90, measured.worst};
  const auto misses = [&](std::size_t which, double bar) { return sign * values[which] > sign * bar; };

  if (const auto which = static_cast<std::size_t>(rule.seeds); rule.limit && misses(which, *rule.limit)) {
    return fmt::format("the {} misses the limit of {:.4g}", kNames[which], *rule.limit);
  }
  if (!baseline) return std::nullopt;

  // Any change deals the seeds afresh, so the baseline's own spread says how far chance can move each statistic.
  const double body = baseline->p90 - baseline->median, tail = baseline->worst - baseline->median;
  const double grain = sign * rule.grain;
  const std::array bars{baseline->median + body + grain, baseline->worst + body + 2 * grain,
                        baseline->worst + 3 * tail + 6 * grain};
  for (std::size_t which = 0; which < bars.size(); ++which) {
    if (misses(which, bars[which])) return fmt::format("the {} is worse than {:.4g}", kNames[which], bars[which]);
  }
  return std::nullopt;
}

}  // namespace kestrel::sim::matrix
