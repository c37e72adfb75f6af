// One peer, as a state machine. Datagrams, store notices and the time go in. Datagrams, store requests, events and a
// deadline come out. The daemon and the simulator drive this same class, from one thread.
#pragma once

#include "app/node/events.hpp"
#include "fleet/census/witnesses.hpp"
#include "net/trust/papers.hpp"
#include "store/messages.hpp"
#include "swarm/assemble/solvers.hpp"
#include "swarm/cast/settings.hpp"

namespace kestrel::census {
class Census;
}

namespace kestrel::trust {
class Gate;
}

namespace kestrel::node {

// A peer's outputs. They must not call back into the Node.
class Ports : public link::Wire, public cast::Medium {
 public:
  virtual void submit(store::Request request) = 0;
  virtual void emit(Event event) = 0;
  // From now on, for datagrams that name no way and leave the LAN.
  virtual void use_uplink(link::Way /*way*/) {}
  [[nodiscard]] virtual std::uint64_t buffer_drops() const { return 0; }
  // What the machine takes the date to be.
  struct Calendar {
    std::int64_t unix_seconds = 0, zone_seconds = 0;  // the second is east of UTC
  };
  [[nodiscard]] virtual Calendar calendar() const { return {}; }
};

struct Config {
  link::EndpointConfig link;
  crypto::PublicKey publisher{};
  std::string name;  // of this machine, for the fleet's view
  std::uint64_t seed = 0;
  double up_bits_per_second = 0, down_bits_per_second = 0;  // caps on whole IP packets; zero is none
  bool caps_exempt_site = false;                            // traffic inside the site does not count against them
  bool recode = true;                                       // false only to measure what recoding gains
  std::shared_ptr<const assemble::Coder> coder = std::make_shared<assemble::Coder>();
  cast::Settings casts;
  assemble::Solvers::Offload offload;    // empty if there is no other core
  bool has_hook = false;                 // a copy counts for a go only after set_hook
  std::vector<std::string> only;         // the patterns of --only
  std::uint64_t relay_bytes = 64 << 20;  // of segments in memory, if those patterns make it a relay
  std::vector<std::string> dropped;      // the bundles on the disk that those leave out
  census::Witnesses::Role witness_role;
  census::Lineage lineage;  // see Census::set_lineage_listener
  trust::Papers papers;
  std::map<trust::Knob, trust::Value> options;  // --hours, --allowance and --first

  // The site and the patterns, as the settings among its papers leave them.
  [[nodiscard]] Placement placement(const link::PeerId& id) const;
};

class Node {
 public:
  Node(const Config& config, Ports& ports);
  ~Node();

  void set_contacts(Time now, const std::vector<link::Address>& contacts, bool unresolved = false);
  // As in membership::Membership.
  [[nodiscard]] std::vector<link::Address> worth_saving() const;
  void add_saved(Time now, const std::vector<link::Address>& addresses);
  void add_nearby(const link::Address& address);
  void set_own_addresses(std::vector<link::Address> addresses);  // on its LANs
  void set_cabled(bool cabled);                                  // it reaches its site by Ethernet alone
  // The system's choice is first. Empty if none is known.
  void set_uplinks(std::vector<Uplink> uplinks);

  // One that was just made on this machine.
  void add_repeat(const bundle::Repeat& repeat);
  // The outcome of the latest run of the --on-complete command for this version.
  void set_hook(const bundle::SignedHead& head, census::Obstacle outcome);
  // All that were made on this machine.
  void set_publications(const records::PublicationRecords& records);

  // They begin as the Config has them. `exempt_site` must stay as it is.
  [[nodiscard]] const census::Limits& limits() const;
  void set_limits(Time now, const census::Limits& limits);
  // What its site has spent on metered links, to be kept from one start to the next. Empty if there is nothing.
  [[nodiscard]] Bytes save_spending(Time now) const;
  void restore_spending(Time now, ByteView saved);
  void add_spending(Time now, std::uint64_t bytes);
  // Whether the hours and the allowance let bundles pass to an outsider that is no peer. If so, it charges `bytes`.
  bool pass_outside(const link::Local& at, const link::Address& reader, std::uint64_t bytes);
  // For the fleet's view.
  void set_free_bytes(std::optional<double> bytes);

  // May decrypt in place.
  void receive(Time now, const link::Address& from, ByteSpan datagram, const link::Local& at = {});
  void notify(Time now, const store::Notice& notice);
  // A visitor does not listen to its store before this, or before it has heard a head. Otherwise it would teach a wiped
  // first contact, which would then confirm that to the next push.
  void tell_stored_heads(Time now);
  // Call after each batch of inputs, and at the time that it last returned. Cheap when nothing is due.
  Time poll(Time now);
  // After each turn: for how long it was at work, or ready to be and kept waiting.
  void add_busy_time(Time now, Duration busy);
  // While data flows, inputs may wait until this time, or until poll is due. Otherwise it has come.
  [[nodiscard]] Time next_beat() const;
  // The most by which a poll may be late without harm to a short queue.
  [[nodiscard]] Duration sleep_max() const;

  // Its last status stands for as long as it is off, so call this first when stopping, and carry on while it is
  // looking.
  void look_again();
  [[nodiscard]] bool is_looking() const;
  // The next step of stopping: it only hands its last status over. Go on receiving and polling until that is done.
  void part(Time now);
  [[nodiscard]] bool has_parted(Time now) const;
  // Tells the neighbours that this peer is stopping.
  void leave(Time now);

  [[nodiscard]] NodeStatus status(Time now) const;
  // Poll after changing either.
  census::Census& census();
  trust::Gate& gate();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::node
