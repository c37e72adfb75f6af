#include "core/base/words.hpp"

#include <fmt/core.h>

#include <cmath>

#include <array>

namespace kestrel {
namespace {

std::string scaled(double amount, std::string_view unit) {
  constexpr std::array kPrefixes{"", "k", "M", "G", "T"};
  std::size_t prefix = 0;
  for (; amount >= 999.5 && prefix + 1 < kPrefixes.size(); ++prefix) amount /= 1000;
  return fmt::format("{:.{}f} {}{}", amount, prefix == 0 || amount >= 99.95 ? 0 : 1, kPrefixes[prefix], unit);
}

}  // namespace

std::string size_text(std::uint64_t bytes) { return scaled(static_cast<double>(bytes), "B"); }
std::string rate_text(double bytes_per_second) { return scaled(bytes_per_second * 8, "bit/s"); }

std::string duration_text(Duration duration) {
  if (duration < 59'950ms) return fmt::format("{:.1f} s", to_seconds(duration));
  const auto seconds = std::llround(to_seconds(duration));
  if (seconds < 3600) return fmt::format("{} min {} s", seconds / 60, seconds % 60);
  return fmt::format("{} h {} min", seconds / 3600, seconds / 60 % 60);
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace kestrel
