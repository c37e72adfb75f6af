// The least time for which a shared channel must be busy to give each of its listeners a copy.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace kestrel::sim {

struct Channel {
  double unicast_s = 0, multicast_s = 0;  // for one copy that nobody loses
  double multicast_survival = 0;          // besides each listener's own. Zero if there is no multicast
  // If the copy can only come in by unicast over the channel: the survival of the host that hears best.
  std::optional<double> entry_survival;
};

// Over every split between multicast and unicast. `listeners` says how many there are of each survival above zero.
double least_airtime_s(const Channel& channel, const std::map<double, std::uint32_t>& listeners);

}  // namespace kestrel::sim
