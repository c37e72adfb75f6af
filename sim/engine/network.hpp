// The links between the hosts. A datagram's path is:
//
//   sender's up queue -> its NAT -> the links that it shares (sites.hpp) -> delay ->
//   receiver's NAT -> receiver's down queue -> receiver's loss
//
// Time moves in windows no longer than lookahead(), so nothing that is sent in a window arrives within it. In a window,
// each host's thread calls begin_window, then send and receive, for that host alone. Then one thread calls end_window.
// Links may be changed only between windows.
#pragma once

#include <deque>

#include "sim/engine/addresses.hpp"
#include "sim/engine/sites.hpp"

namespace kestrel::sim {

// What goes wrong with a host's datagrams. The chances apply to those that it sends.
struct Mischief {
  int cuts = 0;  // while above zero, nothing goes in or out
  double garble = 0, duplicate = 0;
  double reorder = 0;  // held back for up to half a second
  double replay = 0;   // sent again up to half a minute later
};

class Network {
 public:
  struct Access : sim::Access {
    Mischief mischief;
    bool no_udp = false;  // only streams pass, except to the others in its site that have this too
  };

  explicit Network(const Scenario& scenario);
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  ~Network() = default;

  // ---- Between windows ----

  [[nodiscard]] Access& access(std::uint32_t host) { return ports_[host]; }
  [[nodiscard]] Site& site(std::uint32_t site) { return sites_[site]; }
  [[nodiscard]] Addresses& addresses() { return addresses_; }
  void set_host_link(std::uint32_t host, const LinkSpec& spec);
  void set_site_link(std::uint32_t site, const LinkSpec& spec) { sites_.set_link(site, spec); }
  // Zeroes the meters, and takes each recording back to its starting point.
  void start_clock(Time now);
  [[nodiscard]] Duration lookahead() const;
  [[nodiscard]] Time next_site_event() const { return sites_.next(); }
  // Carries datagrams over the sites' links up to that time.
  void end_window(Time end) { sites_.run_until(end); }

  // If set, datagrams for which it is false vanish. Called from any thread.
  std::function<bool(std::uint32_t from, std::uint32_t to)> reaches;

  // ---- For one host ----

  // What the host itself sees. Behind a NAT, only the others there can use it.
  [[nodiscard]] link::Address address(std::uint32_t host) const { return addresses_.of(host).address(); }
  [[nodiscard]] std::uint32_t chain_place(std::uint32_t host) const { return chain_places_[host]; }
  void begin_window(std::uint32_t host, Time end);
  // `to` may be any multicast address: every host in reach hears every group.
  void send(Time now, std::uint32_t from, const link::Address& to, DatagramPtr datagram);
  // For a competing flow's marked datagrams, which need no addresses and which every NAT lets through.
  void send_direct(Time now, std::uint32_t from, std::uint32_t to, DatagramPtr datagram);
  // Within a window: when receive() has more.
  [[nodiscard]] Time next_delivery(std::uint32_t host) const;
  // Between windows: when anything next reaches the host or its down queue.
  [[nodiscard]] Time next_event(std::uint32_t host) const;
  DatagramPtr receive(Time now, std::uint32_t host);

 private:
  struct Port : Access {
    std::uint64_t sent = 0;
    DatagramHeap arriving;
    std::deque<DatagramPtr> delivering;
    // Other hosts' threads use these.
    alignas(64) netem::Delay delay;
    netem::Stalls stalls;
    Mailbox mailbox;
  };

  bool leaves_host(Time now, std::uint32_t from, Datagram& datagram);
  [[nodiscard]] bool joins(std::uint32_t from, std::uint32_t to) const;
  [[nodiscard]] bool is_filtered(const Datagram& datagram) const;
  void depart(DatagramPtr datagram);
  void misbehave(Port& sender, Datagram& datagram);
  void launch(Port& sender, DatagramPtr datagram);
  void fly(DatagramPtr datagram);

  const Scenario& scenario_;
  Random random_;  // for one thread
  std::vector<Port> ports_;
  std::vector<std::uint32_t> chain_places_;
  Addresses addresses_;
  Sites sites_;
};

}  // namespace kestrel::sim
