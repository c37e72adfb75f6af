// A source and laptops on one radio channel, for tests of casts.
#pragma once

#include "net/link/datagram.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {

constexpr double kChannelMbit = 20;

inline Scenario one_channel(std::uint32_t laptops, double mb, double loss_percent = 30, std::uint32_t sources = 1) {
  Scenario scenario = flat_fleet(sources, laptops, 100, mb, loss_percent);
  scenario.multicast = Multicast::site;
  scenario.sites[0].link = {.queue_ms = 50, .medium_mbit = kChannelMbit};
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 2;
  return scenario;
}

// What the channel needs for one copy at that loss.
inline double one_copy_s(const Scenario& scenario, double loss_percent = 30) {
  return static_cast<double>(scenario.bundle.bytes) * 8e-6 / kChannelMbit / (1 - loss_percent / 100);
}

inline double last_s(const Scenario& scenario) { return run_to_end(scenario)["last_s"]; }

inline std::vector<std::uint32_t> casters(Simulation& fleet) {
  std::vector<std::uint32_t> found;
  for (const Host& host : fleet.hosts()) {
    const auto bundles = host.status().bundles;
    if (!bundles.empty() && bundles[0].cast == cast::Part::caster) found.push_back(host.index());
  }
  return found;
}

// Counts the datagrams of casts that a host sends.
class CastCounter final : public Tap {
 public:
  bool on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) override {
    if (link::is_of_cast(datagram)) ++sent[link::Kind{datagram[0]}];
    return true;
  }
  void watch(Simulation& fleet) {
    for (Host& host : fleet.hosts()) host.taps.push_back(this);
  }

  std::map<link::Kind, std::uint64_t> sent;
};

}  // namespace kestrel::sim
