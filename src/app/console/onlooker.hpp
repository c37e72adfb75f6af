// A short-lived member of the fleet that only watches. It has no state, fetches nothing and has no row of its own.
#pragma once

#include "app/host/network.hpp"
#include "app/host/resolver.hpp"
#include "app/host/system.hpp"
#include "fleet/census/census.hpp"
#include "net/membership/membership.hpp"
#include "net/trust/gate.hpp"

namespace kestrel::console {

class Onlooker final : private link::Wire, private trust::Inside, private membership::Surroundings {
 public:
  Onlooker(host::UdpSocket socket, const crypto::Secret& fleet_secret, const trust::Papers& papers,
           const std::vector<host::HostPort>& contacts, const host::Warn& warn);
  // Tells its neighbours that it is going.
  ~Onlooker() override;

  // Watches until then, as Census::watch. Returns false if a signal came first.
  bool run_until(Time until, host::StopSignals& signals, bool live = false);
  census::Census& census() { return census_; }
  trust::Gate& gate() { return gate_; }
  // Asks the first contacts that have answered so far for the machines that they have met.
  void canvass();
  [[nodiscard]] std::vector<host::HostPort> silent_contacts() const;
  [[nodiscard]] const std::map<link::Address, link::PeerId>& answering_contacts() const { return first_contacts_; }

 private:
  Time take_turn();
  void send(const link::Address& to, ByteView datagram) override;
  Bytes greeting() override { return {}; }
  void on_deferred(Time now, const link::Address& address, Duration wait, ByteView advice) override;
  void on_reached(const link::Address& address, const link::PeerId& peer) override;
  void on_connected(Time now, link::ConnectionId connection, ByteView greeting) override;
  void on_message(Time now, link::ConnectionId connection, ByteView message) override;
  void on_closed(Time now, link::ConnectionId connection) override;
  void on_staying(Time now, link::ConnectionId connection) override { census_.on_connected(now, connection); }
  [[nodiscard]] bool carries_status(link::ConnectionId connection) const override { return census_.uses(connection); }

  link::EndpointConfig config_;
  Random seeds_;
  std::shared_ptr<host::Mailbox> mailbox_ = std::make_shared<host::Mailbox>();
  host::Network network_;
  host::Resolver resolver_;
  std::map<link::Address, link::PeerId> first_contacts_;  // that have answered
  trust::Gate gate_;
  link::Endpoint& endpoint_ = gate_.endpoint();
  membership::Membership membership_;
  census::Census census_;
  Time now_;
};

}  // namespace kestrel::console
