// The least time for which a shared channel must be busy to give each of its listeners a copy.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace kestrel::sim {

// What an access point holds for stations that doze, as Linux does.
inline constexpr std::uint32_t kPacketsPerBeacon = 128;

struct Channel {
  double unicast_s = 0, multicast_s = 0;  // for one copy that nobody loses
  double multicast_survival = 0;          // besides each listener's own. Zero if there is no multicast
  // If the copy can only come in by unicast over the channel: the survival of the host that hears best.
  std::optional<double> entry_survival;
  // If unicast between two of its hosts goes twice: the copies a second that can come from outside, and so go once.
  std::optional<double> outside_copies_per_s;
  double beacons = 0, beacon_s = 0;  // that one copy by multicast waits for, and the time between two
};

// Over every split between multicast and unicast. `listeners` says how many there are of each survival above zero.
double least_airtime_s(const Channel& channel, const std::map<double, std::uint32_t>& listeners);

}  // namespace kestrel::sim
