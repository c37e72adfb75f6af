// What a NAT remembers of one host's traffic.
#pragma once

#include <unordered_map>

#include "core/base/random.hpp"
#include "sim/engine/datagram.hpp"
#include "sim/engine/scenario.hpp"

namespace kestrel::sim {

// The hosts behind one NAT take turns in its ports. So each has a table of its own, which only its thread uses.
class NatTable {
 public:
  // The host is number `rank` of the NAT's `hosts`.
  NatTable(const NatSpec& spec, std::uint32_t rank, std::uint32_t hosts, std::uint64_t seed);
  // Which of a NAT's hosts a port belongs to.
  static std::uint32_t rank_of(std::uint16_t port, std::uint32_t hosts) { return port % hosts; }

  // The outside port of a datagram that the host sends.
  std::uint16_t send(Time now, const Endpoint& to);
  // Whether the host has lately sent from this port to that very address and port.
  [[nodiscard]] bool admits(Time now, const Endpoint& from, std::uint16_t port) const;
  void forget();

 private:
  struct Mapping {
    std::uint16_t port = 0;
    Time used_at = kLongAgo;
  };

  [[nodiscard]] bool lives(const Mapping& mapping, Time now) const { return now - mapping.used_at < memory_; }
  std::uint16_t use(Mapping& mapping, Time now);

  NatKind kind_;
  Duration memory_;
  std::uint32_t rank_, hosts_;
  Random random_;
  Mapping shared_;  // an ordinary NAT's, for all destinations
  std::unordered_map<std::uint64_t, Mapping> by_destination_;
  Time swept_at_{};
};

}  // namespace kestrel::sim
