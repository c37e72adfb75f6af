#include "base/words.hpp"

#include <fmt/core.h>

#include <cmath>

namespace kestrel {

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
