#include "sim/matrix/figure.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cassert>
#include <cmath>

#include "core/base/bytes.hpp"

namespace kestrel::sim::matrix {
namespace {

bool has_nan(const std::vector<double>& values) {
  return std::ranges::any_of(values, [](double value) { return std::isnan(value); });
}

}  // namespace

Spread Spread::of(std::vector<double> values, const Rule& rule) {
  assert(!values.empty());
  if (has_nan(values)) return {NAN, NAN, NAN};
  std::ranges::sort(values);
  if (rule.higher_is_better) std::ranges::reverse(values);
  const auto at_tenths = [&](std::size_t tenths) { return values[divide_up(values.size() * tenths, 10) - 1]; };
  return {at_tenths(5), at_tenths(9), values.back()};
}

std::optional<std::string> judge(const Rule& rule, const std::vector<double>& values,
                                 const std::optional<Spread>& baseline) {
  if (has_nan(values)) return "a seed gave no number";
  const double sign = rule.higher_is_better ? -1 : 1;
  const auto misses = [&](double value, double bar) { return sign * value > sign * bar; };

  if (rule.limit) {
    const std::size_t missed = std::ranges::count_if(values, [&](double value) { return misses(value, *rule.limit); });
    if (100 * (values.size() - missed) < static_cast<std::size_t>(rule.seeds) * values.size()) {
      return fmt::format("the limit of {:.4g} is missed on {} of {} seeds", *rule.limit, missed, values.size());
    }
  }
  if (!baseline) return std::nullopt;

  // Any change deals the seeds afresh, so the baseline's own spread says how far chance can move each statistic.
  const double body = baseline->p90 - baseline->median, tail = baseline->worst - baseline->median;
  const double grain = sign * rule.grain;
  const std::array bars{baseline->median + body + grain, baseline->worst + body + 2 * grain,
                        baseline->worst + 3 * tail + 6 * grain};
  constexpr std::array kNames{"median", "90th percentile", "worst"};
  const Spread spread = Spread::of(values, rule);
  const std::array measured{spread.median, spread.p90, spread.worst};
  for (std::size_t i = 0; i < bars.size(); ++i) {
    if (misses(measured[i], bars[i])) return fmt::format("the {} is worse than {:.4g}", kNames[i], bars[i]);
  }
  return std::nullopt;
}

}  // namespace kestrel::sim::matrix
