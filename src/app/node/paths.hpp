// Uses every path that a machine has: it leaves an uplink that is silent or metered, and while it fetches, it makes a
// second connection to its parents by each other uplink or LAN. See docs/guide/links.md.
#pragma once

#include "app/node/node.hpp"
#include "app/node/swarm.hpp"

namespace kestrel::node {

class Paths {
 public:
  // A whole message: the connection costs its sender money.
  static constexpr std::uint8_t kTryOtherAddresses = link::first_byte(link::Channel::spending, 4);

  Paths(link::Endpoint& endpoint, Ports& ports, const Swarm& swarm, std::uint64_t seed)
      : endpoint_(endpoint), ports_(ports), swarm_(swarm), random_(seed) {}

  // The first contacts by every way.
  void set_contacts(const std::vector<link::Address>& contacts);
  // From an earlier run. They need no DNS, which a dead uplink may take with it.
  void set_saved(std::vector<link::Address> saved) { saved_ = std::move(saved); }
  // The system's choice is first.
  void set_uplinks(std::vector<Uplink> uplinks);
  [[nodiscard]] bool has_choice() const { return uplinks_.size() > 1; }
  [[nodiscard]] bool uses_metered() const { return is_metered(used_); }
  // As in membership::Membership.
  void add_nearby(const link::Address& address) { nearby_[ports_.network_of(address)] = address; }
  // A dial was answered or deferred.
  void on_answer(Time now, const link::Address& address);
  // As in link::Listener.
  void on_reached(const link::Address& address, const link::PeerId& peer);
  void try_other_addresses(Time now, link::ConnectionId connection);
  // Call a few times a second. Nothing has come by UDP from beyond the site since `blocked_since`, or that is kNever.
  // `unreached` is as in Fallback.
  void review(Time now, Time blocked_since, bool has_stream, const std::set<link::Address>& unreached);

 private:
  [[nodiscard]] bool is_metered(link::Way way) const;
  [[nodiscard]] std::vector<link::Address> far_parents() const;
  void dial_one(Time now, link::Way way, std::vector<link::Address> addresses, const link::DialOptions& options);
  void note_members();
  void probe(Time now, bool has_stream);
  void probe_unreached(Time now, const std::set<link::Address>& unreached);
  void try_other_lans(Time now);
  void add_paths(Time now);
  void close_needless(Time now);
  void close_metered(Time now);

  link::Endpoint& endpoint_;
  Ports& ports_;
  const Swarm& swarm_;
  Random random_;
  std::vector<link::Address> contacts_, streams_, saved_;
  std::vector<link::Address> members_;  // of the site, that have lately been neighbours. The latest is last
  std::map<cast::NetworkId, link::Address> nearby_;  // the latest on each LAN, until it has been tried
  std::vector<Uplink> uplinks_;
  link::Way used_ = 0;                                             // for every connection that names no other
  std::set<std::pair<link::PeerId, link::Way>> seconds_;           // that it has made
  std::map<link::PeerId, std::set<link::Address>> lan_addresses_;  // at which its neighbours have answered
  Time blocked_since_ = kNever, switched_at_ = kLongAgo, probed_at_ = kLongAgo, sought_at_ = kLongAgo;
  Time add_at_ = kLongAgo, wanted_at_ = kLongAgo, close_metered_at_ = kLongAgo;
  Duration add_gap_{}, close_metered_gap_{};
};

}  // namespace kestrel::node
