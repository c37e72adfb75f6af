// The fleets of the fault suite, drawn from a seed.
#pragma once

#include <cmath>

#include "sim/faults/trial.hpp"

namespace kestrel::sim {

// Far more than any of these fleets needs, and than any time for which a peer is shunned by mistake.
constexpr Duration kCalmTimeMax = 15min;

class Dice : public Random {
 public:
  using Random::Random;
  std::uint32_t from(std::uint32_t low, std::uint32_t high) { return low + below(high - low + 1); }
  double log_between(double low, double high) { return low * std::pow(high / low, uniform()); }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class T>
  T among(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }
};

// `seconds` is about what the transfer would take without faults.
Scenario draw_fleet(std::uint64_t seed, double seconds, Dice& dice);
// The sources and the first two peers can still be dialled, so that the fleet has a way to meet.
void add_nats(Scenario& scenario, Dice& dice);
// For a while, some hosts' links silently drop long packets.
void add_narrow_paths(Scenario& scenario, double seconds, Dice& dice);
// Each site's hosts are close together on one channel, which is too slow for a copy each.
void add_channels(Scenario& scenario, Dice& dice);
// The camp's only way out leads through one or two relays. They hold a few segments, and lose their power now and then.
void add_relays(Scenario& scenario, double seconds, Dice& dice);
// The camp has a crowd, and a link that is slower than its channel. So its gateway casts what it has not finished.
void add_gateway(Scenario& scenario, Dice& dice);
void add_broadcast(Scenario& scenario, Dice& dice);
// The clocks part meanwhile.
void add_idle_hours(Scenario& scenario, Dice& dice);
void vary_disks(Trial& trial, Dice& dice);

}  // namespace kestrel::sim
