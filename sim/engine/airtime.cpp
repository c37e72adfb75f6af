#include "sim/engine/airtime.hpp"

#include <algorithm>
#include <ranges>

namespace kestrel::sim {

namespace {

// A number of copies is cast, and unicast brings each listener what it still lacks.
struct Split {
  double cast = 0;
  double lacking = 0;  // copies, over all listeners
  double seconds = 0;
};

Split split_at(double cast, const Channel& channel, const std::map<double, std::uint32_t>& listeners) {
  Split split{.cast = cast, .seconds = cast * channel.multicast_s};
  for (const auto& [survival, count] : listeners) {
    const double lacking = count * std::max(0.0, 1 - cast * channel.multicast_survival * survival);
    split.lacking += lacking;
    split.seconds += lacking / survival * channel.unicast_s;
  }
  if (channel.entry_survival && split.lacking < 1) {
    split.seconds += (1 - split.lacking) / *channel.entry_survival * channel.unicast_s;
  }
  return split;
}

}  // namespace

// The time is linear in what is cast, except where a listener has had enough, and where all together lack just the one
// copy that must come in. So the least is at one of those corners.
double least_airtime_s(const Channel& channel, const std::map<double, std::uint32_t>& listeners) {
  Split last = split_at(0, channel, listeners);
  double least = last.seconds;
  if (channel.multicast_survival <= 0) return least;
  for (const double survival : listeners | std::views::keys | std::views::reverse) {
    const Split next = split_at(1 / (channel.multicast_survival * survival), channel, listeners);
    least = std::min(least, next.seconds);
    if (last.lacking > 1 && next.lacking < 1) {
      const double cast = last.cast + (next.cast - last.cast) * (last.lacking - 1) / (last.lacking - next.lacking);
      least = std::min(least, split_at(cast, channel, listeners).seconds);
    }
    last = next;
  }
  return least;
}

}  // namespace kestrel::sim
