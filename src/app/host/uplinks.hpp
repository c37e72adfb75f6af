// This machine's uplinks, which are its interfaces with a default route. It says by which of them each datagram leaves,
// and what carries the traffic with any address. See docs/guide/links.md.
#pragma once

#include <map>
#include <set>

#include "app/host/interfaces.hpp"
#include "app/host/network_manager.hpp"
#include "app/host/routes.hpp"
#include "app/host/streams.hpp"
#include "app/node/events.hpp"

namespace kestrel::host {

class Uplinks {
 public:
  // Those that `metered` names are that, whatever NetworkManager says. A peer that listens at one address has one.
  Uplinks(const std::vector<std::string>& metered, const link::Address& listen)
      : named_(metered.begin(), metered.end()), listen_(listen) {}

  // Readable once the system's routes have changed.
  [[nodiscard]] int fd() const { return watch_.get(); }
  // Before anything is sent. Cheap when nothing is due. Returns whether all() or chooser() may have changed.
  bool poll(Time now, bool fd_is_ready);
  // While it is, or there is a choice, a link counts as metered until NetworkManager has had its say.
  void set_wary(bool wary) { is_stale_ |= std::exchange(is_wary_, wary) != wary; }
  // The system's choice is first. If there is no choice, it is empty, or has the way 0 if that is metered.
  [[nodiscard]] const std::vector<node::Uplink>& all() const { return all_; }
  // For what the system would send by any uplink, unless its address names one.
  void use(link::Way way) { used_ = way; }
  // The address with the way that it is to take. Nothing if that uplink must not be tried for it.
  [[nodiscard]] std::optional<link::Address> steer(const link::Local& from, const link::Address& to) const;
  // The same for streams. They try the uplink in use, then the other free ones, and then the rest.
  [[nodiscard]] Streams::Chooser chooser() const;
  // Of an address that has been steered.
  [[nodiscard]] link::Carrier carrier(const link::Local& from, const link::Address& to) const;
  [[nodiscard]] link::Carrier carrier_by(const std::string& interface) const;
  // Whether to drop a handshake that a metered link would carry, so that one by the free uplink in use comes first.
  bool holds_back(Time now, const link::Local& from, const link::Address& to);
  // For a person. Empty while it uses the system's choice.
  [[nodiscard]] std::string note() const;

 private:
  using Ip = decltype(link::Address::ip);
  struct Link : Interface {
    Kind known_kind = kind();
    bool is_uplink = false, may_be_tunnel = false, metered = false, awaited = false;
  };

  void look(Time now);
  void weigh();
  void choose();
  [[nodiscard]] const Link* find(unsigned index) const;
  [[nodiscard]] std::optional<Route> route(const Ip& from, const link::Address& to) const;

  std::set<std::string> named_;
  link::Address listen_;
  Fd watch_ = watch_routes();
  NetworkManager manager_;
  std::vector<WayOut> ways_out_;
  std::vector<Link> links_;
  std::set<unsigned> plain_;  // the uplinks that may be left for another
  std::vector<node::Uplink> all_;
  link::Way used_ = 0;
  bool is_wary_ = false, is_stale_ = false, has_metered_ = false, has_several_ = false;
  Time look_at_ = kLongAgo;
  // Until the next look.
  mutable std::map<Ip, bool> movable_;
  mutable std::map<std::pair<Ip, Ip>, std::optional<Route>> routes_;
  std::map<Ip, std::pair<Time, Time>> handshakes_;  // the first and the latest of a run
};

}  // namespace kestrel::host
