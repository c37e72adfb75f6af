#include "sim/engine/airtime.hpp"

#include <algorithm>

namespace kestrel::sim {

namespace {

// That many copies are cast, and unicast brings each listener what it still lacks.
double seconds_with(double cast, const Channel& channel, const std::map<double, std::uint32_t>& listeners) {
  double lacking = 0;
  double unicast = 0;
  for (const auto& [survival, count] : listeners) {
    const double lack = count * std::max(0.0, 1 - cast * channel.multicast_survival * survival);
    lacking += lack;
    unicast += lack / survival;
  }
  if (channel.entry_survival && lacking < 1) unicast += (1 - lacking) / *channel.entry_survival;
  const double unicast_s = unicast * channel.unicast_s;
  const double airtime = cast * channel.multicast_s + unicast_s;
  const double with_repeats = channel.outside_copies_per_s
                                  ? (airtime + unicast_s) / (1 + *channel.outside_copies_per_s * channel.unicast_s)
                                  : 0;
  return std::max({airtime, with_repeats, (cast * channel.beacons - 1) * channel.beacon_s});
}

}  // namespace

// The time is convex in what is cast.
double least_airtime_s(const Channel& channel, const std::map<double, std::uint32_t>& listeners) {
  const auto seconds = [&](double cast) { return seconds_with(cast, channel, listeners); };
  if (channel.multicast_survival <= 0 || listeners.empty()) return seconds(0);
  double low = 0;
  double high = 1 / (channel.multicast_survival * listeners.begin()->first);
  for (int step = 0; step < 90; ++step) {
    const double third = (high - low) / 3;
    seconds(low + third) < seconds(high - third) ? high -= third : low += third;
  }
  return seconds(low);
}

}  // namespace kestrel::sim
