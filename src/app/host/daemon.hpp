// One running peer: a node::Node on the calling thread, with its socket, its store's threads and its contacts.
#pragma once

#include "app/host/address_files.hpp"
#include "app/host/cadence.hpp"
#include "app/host/control_service.hpp"
#include "app/host/heap.hpp"
#include "app/host/lan.hpp"
#include "app/host/parallel.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/resolver.hpp"
#include "app/host/space_gauge.hpp"
#include "app/host/spare_note.hpp"
#include "app/host/store_threads.hpp"
#include "app/host/streams.hpp"
#include "app/host/system.hpp"
#include "app/host/turn_reader.hpp"
#include "app/host/uplinks.hpp"
#include "app/host/worker.hpp"
#include "app/node/node.hpp"

namespace kestrel::host {

struct DaemonConfig {
  node::Config node;    // but for the identity and all that is random
  store::Config store;  // but for the identity
  link::Address listen;
  std::vector<HostPort> contacts;
  bool lan = true;  // look for peers by broadcast
  StreamSettings streams;
  std::vector<std::string> metered;  // interfaces
  Impairment impairment;
  std::string multicast_interface;  // as in Groups::Settings
};

struct Health {
  node::NodeStatus node;
  std::optional<std::string> refusal;       // why the system would not send a datagram since the last tick
  std::string cast_trouble, routed_outlet;  // as in Groups
  std::string stream_trouble;               // as in Streams
  std::string uplink_note;                  // as in Uplinks
};

// Called on the loop's thread, so it must not block.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void on_event(Time now, const node::Event& event, const node::NodeStatus& status) = 0;
  // Once a second, right after a bundle completes, and at the end.
  virtual void on_tick(Time now, const Health& health) = 0;
  // What holds the peer up now, for other commands that ask.
  [[nodiscard]] virtual std::vector<node::Cause> causes() const { return {}; }
  [[nodiscard]] virtual control::Contact contact() const { return {}; }
  // The exception: called on another thread, to wait a moment until the losses so far have left this process.
  virtual void await_output() = 0;
};

class Daemon final : private node::Ports {
 public:
  // Takes the port, then the state folder. `observer` must outlive the Daemon.
  static Result<std::unique_ptr<Daemon>> open(DaemonConfig config, Observer& observer);
  Daemon(UdpSocket socket, const DaemonConfig& config, Observer& observer);

  [[nodiscard]] const link::Address& address() const { return network_.socket().address; }
  [[nodiscard]] const std::optional<link::Address>& tcp_address() const { return tcp_address_; }
  // Returns after stop(), once all is saved and reported.
  void run();
  // From the loop's thread.
  void stop(store::Pruning pruning) { stopping_ = pruning; }
  [[nodiscard]] bool store_is_held_up() const { return store_->is_held_up(); }
  // Before run(), after it, or from the Observer.
  node::Node& idle_node() { return *node_; }
  // From any thread: has the task run on the loop's. It is dropped if run() returns first.
  void post(std::function<void(node::Node&, Time)> task);
  // The same, for a thread that may outlive this.
  [[nodiscard]] control::PostToLoop poster();

 private:
  void send(const link::Address& to, ByteView datagram) override;
  [[nodiscard]] std::size_t datagram_bytes_max(const link::Address& to) const override {
    return datagram_bytes_towards(to, to.is_multicast() ? network_.groups()->routed_outlet() : "");
  }
  void send_from(const link::Local& from, const link::Address& to, ByteView datagram) override;
  void send_burst(const link::Local& from, const link::Address& to, link::Burst datagrams) override;
  [[nodiscard]] std::size_t backlog(link::Way way) const override { return streams_.backlog(way); }
  void multicast(cast::Scope scope, const link::Address& towards, ByteView datagram) override;
  void multicast_data(cast::Scope scope, const link::Address& towards, const link::Burst& datagrams) override;
  [[nodiscard]] link::Carrier carrier(const link::Local& from, const link::Address& to) const override;
  void use_uplink(link::Way way) override;
  void listen(bool on) override { network_.groups()->listen(on); }
  cast::NetworkId network_of(const link::Address& address) override { return network_.groups()->network_of(address); }
  void submit(store::Request request) override { store_->store().submit(std::move(request)); }
  void emit(node::Event event) override { events_.push_back(std::move(event)); }
  [[nodiscard]] std::uint64_t buffer_drops() const override { return network_.drops(); }

  [[nodiscard]] Calendar calendar() const override;

  void open_lan(const crypto::Secret& fleet_secret);
  void open_control();
  Cadence::Turn take_turn(bool lan_ready, bool routes_changed);
  bool offload(std::function<void()> task);
  void on_notice(store::Notice notice);
  void shut_down();
  void report();
  void save_contacts();
  void restore_spending(const link::PeerId& id);
  void save_spending(std::uint64_t spent);
  Warn warner();

  Observer& observer_;
  std::string state_;
  std::vector<node::Event> events_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  PosixFileSystem disk_;
  Network network_;
  Cadence cadence_;
  Resolver resolver_;
  Uplinks uplinks_;
  Time cable_seen_at_ = kLongAgo;
  Streams streams_;
  std::optional<link::Address> tcp_address_;
  SpaceGauge space_;
  std::optional<Lan> lan_;
  Fd current_mark_;
  std::optional<SpareNote> spare_spending_;  // while the state folder does not take it
  std::unique_ptr<StoreThreads> store_;
  Worker saver_;                              // ends first, while the store has the state folder locked
  std::unique_ptr<control::Server> control_;  // likewise
  std::optional<node::Node> node_;
  TurnReader reader_;
  Heap heap_;
  Worker solvers_{core_count() - 1};
  Time tick_at_ = kLongAgo, events_at_ = kLongAgo, saved_at_ = kLongAgo;
  std::vector<link::Address> saved_contacts_;
  std::uint32_t saved_among_ = 0;  // so many contacts
  Time spending_saved_at_ = kLongAgo;
  std::uint64_t saved_spent_ = 0;
  std::atomic<bool> saves_spending_ = false;  // it must not pile up while the disk hangs
  std::size_t sent_ = 0;
  control::CastStatus::Mode cast_mode_ = control::CastStatus::Mode::casts;
  std::optional<store::Pruning> stopping_;
  bool left_ = false;  // the fleet, so it takes no more datagrams
};

}  // namespace kestrel::host
