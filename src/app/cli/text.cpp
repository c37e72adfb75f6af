#include "app/cli/text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "bundle/names.hpp"

namespace kestrel::cli {

std::string printable(std::string_view text) {
  // A line is not in quotes, so its own quotes and backslashes stay as they are.
  const std::string quoted = bundle::shown(text);
  std::string line;
  for (std::size_t i = 1; i + 1 < quoted.size(); ++i) {
    if (quoted[i] == '\\' && (quoted[i + 1] == '"' || quoted[i + 1] == '\\')) ++i;
    line += quoted[i];
  }
  return line;
}

std::string version_text(const bundle::Head& head) { return fmt::format("{} v{}", head.name, head.number); }

std::string bar(double share, std::size_t columns) {
  const auto filled = static_cast<std::size_t>(std::clamp(share, 0.0, 1.0) * static_cast<double>(columns));
  return fmt::format("[{:#<{}}{:.<{}}]", "", filled, "", columns - filled);
}

std::string progress_text(std::uint64_t done_bytes, std::uint64_t total_bytes, double bytes_per_second,
                          std::size_t bar_columns, double cost) {
  const auto done = static_cast<double>(done_bytes), total = static_cast<double>(total_bytes);
  const double share = done < total ? done / total : 1;
  std::string text = bar_columns == 0 ? "" : bar(share, bar_columns) + " ";
  text += fmt::format("{:3}% of {}", static_cast<int>(share * 100), size_text(total_bytes));
  if (bytes_per_second >= 1 && share < 1) {
    text += fmt::format(", {}, {} left", rate_text(bytes_per_second),
                        duration_text(from_seconds(std::min((total - done) * cost / bytes_per_second, 1e9))));
  }
  return text;
}

}  // namespace kestrel::cli
