// A network with bare datagrams in place of peers.
#pragma once

#include "sim/engine/network.hpp"
#include "sim/must.hpp"

namespace kestrel::sim {

// Hosts 0 and 1 are at headquarters, and hosts 2 and 3 in the camp.
constexpr std::string_view kTwoSites = R"(
bundle = { mb = 10 }
site = [{ name = "camp", up_mbit = 2, down_mbit = 10, delay_ms = 40 }]
[[group]]
name = "source"
role = "source"
site = "hq"
count = 2
up_mbit = 100
down_mbit = 100
delay_ms = 1
[[group]]
name = "peer"
site = "camp"
count = 2
up_mbit = 100
down_mbit = 50
delay_ms = 2
)";

// Host 0 is at headquarters. Two regions have two teams each, with hosts 1 and 2 in the first team, 3 and 4 in the
// second, and so on.
constexpr std::string_view kRegions = R"(
bundle = { mb = 10 }
site = [{ name = "valley", count = 2, up_mbit = 1, down_mbit = 5, delay_ms = 300 },
        { name = "team", via = "valley0", count = 2, up_mbit = 2, down_mbit = 10, delay_ms = 40 },
        { name = "team", via = "valley1", count = 2, up_mbit = 2, down_mbit = 10, delay_ms = 40 }]
group = [{ name = "source", role = "source", site = "hq", up_mbit = 100, down_mbit = 100, delay_ms = 1 },
         { name = "peer", site = "team", count = 2, up_mbit = 100, down_mbit = 100, delay_ms = 1 }]
)";

class Wires {
 public:
  struct Arrival {
    Duration took;
    link::Address source;
  };
  using Arrivals = std::vector<std::vector<Arrival>>;  // at each host

  explicit Wires(const std::vector<std::string>& settings = {}, std::string_view toml = kTwoSites)
      : scenario_(must(parse_scenario(toml, settings))), network(scenario_) {}

  // Sends datagrams of 10,000 bits at once, and waits for `patience`.
  Arrivals deliver(std::uint32_t from, const link::Address& to, int count = 1, std::uint8_t hop_limit = 1) {
    const Time began = now_;
    for (int i = 0; i < count; ++i) {
      network.send(now_, from, to, std::make_unique<Datagram>(Datagram{.wire_bytes = 1250, .hop_limit = hop_limit}));
    }
    Arrivals arrivals(scenario_.hosts.size());
    while (now_ < began + patience) {
      now_ += network.lookahead();
      for (std::uint32_t host = 0; host < arrivals.size(); ++host) {
        network.begin_window(host, now_);
        while (const DatagramPtr datagram = network.receive(now_, host)) {
          arrivals[host].push_back({datagram->at - began, datagram->source.address()});
        }
      }
      network.end_window(now_);
    }
    return arrivals;
  }

  // The times that those which arrive took.
  std::vector<Duration> send(std::uint32_t from, std::uint32_t to, int count = 1) {
    return send(from, to, network.address(to), count);
  }
  std::vector<Duration> send(std::uint32_t from, std::uint32_t to, const link::Address& address, int count) {
    const Arrivals arrivals = deliver(from, address, count);
    std::vector<Duration> times;
    for (const Arrival& arrival : arrivals[to]) times.push_back(arrival.took);
    return times;
  }
  void wait(Duration duration) { now_ += duration; }

 private:
  Scenario scenario_;
  Time now_{};

 public:
  Network network;
  Duration patience = 5s;
};

}  // namespace kestrel::sim
