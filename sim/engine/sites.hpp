// The links that hosts share: each site's medium, and the tree of links between sites and regions.
//
// A datagram goes up from its sender's site to the first region that has its receiver in it, or to the top, and down
// from there. Each link that it crosses has its own loss, but an uplink to the top and the downlink from there are one
// crossing, with the larger of their two losses. All of it runs on one thread, between windows.
#pragma once

#include <functional>

#include "sim/engine/access.hpp"

namespace kestrel::sim {

struct Site : Access {
  MeteredQueue medium;
  netem::Loss outbound_loss;
  netem::Slots beacons;
  Time next_beacon{};
  std::uint32_t awaiting_beacon = 0;  // packets
};

class Sites {
 public:
  // Is given each datagram that has passed the last shared link, and a copy of a multicast one for each listener.
  using Arrive = std::function<void(DatagramPtr)>;
  Sites(const Scenario& scenario, std::uint64_t seed, Arrive arrive);

  [[nodiscard]] Site& operator[](std::uint32_t site) { return sites_[site]; }
  void set_link(std::uint32_t site, const LinkSpec& spec);
  void set_wired(std::uint32_t host, bool wired) { members_[host].wired = wired; }
  void start_clock(Time now);

  // These two may be called from any thread. A datagram that shares nothing need not be posted.
  [[nodiscard]] bool shares_nothing(const Datagram& datagram) const;
  void post(DatagramPtr datagram);

  [[nodiscard]] Time next() const { return waiting_.next(); }
  // Carries datagrams up to that time.
  void run_until(Time end);

 private:
  using Leg = Datagram::Position::Leg;
  static constexpr std::uint32_t kTop = Datagram::Position::kNoSite;
  struct Member {
    std::uint32_t site = 0;
    bool wired = false;
  };
  struct Branch {
    std::uint32_t region = kTop;
    std::vector<std::uint32_t> hosts, sites;  // directly in it
  };

  void carry(DatagramPtr datagram);
  // Each of these takes one leg and returns true if the datagram has another. If not, it may have handed it on.
  bool cross_near_medium(DatagramPtr& datagram);
  bool cross_up(Datagram& datagram);
  bool cross_down(Datagram& datagram);
  bool cross_far_medium(DatagramPtr& datagram);
  bool cross_after_beacon(Datagram& datagram);
  // Chooses the next leg of a datagram that is in `site`, or sends a multicast one's copies on their ways.
  bool route(Datagram& datagram, std::uint32_t site);
  void branch_out(const Datagram& datagram, std::uint32_t site);
  void send_copy(const Datagram& datagram, Leg leg, std::uint32_t site);
  void spread(const Datagram& datagram, std::uint32_t site);
  DatagramPtr fork(const Datagram& datagram);
  [[nodiscard]] const MeteredQueue& next_queue(const Datagram& datagram) const;

  const Scenario& scenario_;
  Arrive arrive_;
  std::vector<Site> sites_;
  std::vector<Branch> branches_;  // one for each site
  Branch top_;
  std::vector<Member> members_;
  Mailbox mailbox_;
  DatagramHeap waiting_;
  std::uint64_t forks_ = 0;
};

}  // namespace kestrel::sim
