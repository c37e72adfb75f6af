// Who has which address, and the NATs between them.
//
// A fleet with no NAT is one private network, in 10/8. In any other, hosts that can be dialled and the NATs' outsides
// have public addresses, and the hosts behind every NAT are numbered from 192.168.0.2, as they really are.
#pragma once

#include "sim/engine/nat.hpp"

namespace kestrel::sim {

class Addresses {
 public:
  static constexpr std::uint16_t kPort = 7400;
  static constexpr std::uint32_t kOwnersMax = 1 << 20;  // hosts and NATs. A new address is this much above the last

  Addresses(const Scenario& scenario, std::uint64_t seed);

  // What the host itself sees.
  [[nodiscard]] Endpoint of(std::uint32_t host) const { return {seats_[host].ip, kPort}; }
  [[nodiscard]] bool is_behind_nat(std::uint32_t host) const { return seats_[host].nat.has_value(); }

  // ---- Between windows ----

  // The host's old address stops working, and so does that of a NAT of its own.
  void readdress(std::uint32_t host);
  // The host's NAT, if it has one, loses what it knew of this host.
  void forget(std::uint32_t host);
  // The same, for all of that NAT's hosts.
  void forget_all(std::uint32_t host);
  // The same, and the NAT gets a new outside address too.
  void rebind(std::uint32_t host);

  // ---- On the thread of the sender, and of the receiver ----

  // Fills in the datagram's source and, unless it is multicast, its receiver. False if it goes nowhere.
  bool resolve(Time now, Datagram& datagram);
  [[nodiscard]] bool admits(const Datagram& datagram) const;

 private:
  struct Seat {
    std::uint32_t ip = 0;
    std::optional<std::uint32_t> nat;
    bool alone = false;  // behind a NAT of its own, which no multicast crosses
    std::unique_ptr<NatTable> table;
  };
  struct Nat {
    NatSpec spec;
    std::uint32_t ip = 0;
    std::vector<std::uint32_t> hosts;
  };

  bool find_outside(Datagram& datagram) const;

  std::uint32_t first_ip_ = 0;  // that of host 0, if it can be dialled. The other hosts follow, and then the NATs
  std::vector<Seat> seats_;
  std::vector<Nat> nats_;
};

}  // namespace kestrel::sim
