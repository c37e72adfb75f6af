// One machine: the real Node, its storage, its socket and its CPU.
#pragma once

#include "app/node/node.hpp"
#include "fleet/census/census.hpp"
#include "sim/engine/clock.hpp"
#include "sim/engine/flow.hpp"
#include "sim/engine/storage.hpp"
#include "sim/engine/streams.hpp"

namespace kestrel::sim {

class Host;

// Sees, and may change, what passes between a Node and its surroundings. Called on that host's thread.
class Tap {
 public:
  virtual ~Tap() = default;
  // Just before a start, while the host's `config` may still be changed.
  virtual void on_boot(Host& /*host*/) {}
  virtual void on_start(Time /*now*/, Host& /*host*/) {}
  virtual void on_stop(Time /*now*/, Host& /*host*/) {}
  virtual void on_event(Time /*now*/, Host& /*host*/, const node::Event& /*event*/) {}
  virtual void on_request(Time /*now*/, Host& /*host*/, store::Request& /*request*/) {}
  // These two return false to swallow it.
  virtual bool on_notice(Time /*now*/, Host& /*host*/, store::Notice& /*notice*/) { return true; }
  virtual bool on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& /*datagram*/) { return true; }
};

// Over all of a host's processes.
struct Tally {
  node::PacketCounts packets;
  std::uint64_t data_bytes_sent = 0, control_bytes_sent = 0;
  std::uint64_t segments_failed = 0, peers_shunned = 0;
  std::uint64_t polls = 0, socket_drops = 0;

  Tally& operator+=(const Tally& other);
};

// The public calls are for between windows, except run().
class Host final : private node::Ports {
 public:
  Host(const Scenario& scenario, std::uint32_t index, Network& network, std::unique_ptr<Storage> storage);

  // Handles all that is due from `begin` until just before `end`.
  void run(Time begin, Time end);
  [[nodiscard]] Time next() const;

  void start_at(Time at) { start_at_ = at; }
  // The peer stays down until start_at() says otherwise.
  void kill(Time now, bool power_cut = false);
  void pause_until(Time until) { free_at_ = until; }
  // Whether the peer is down, and nothing will start it.
  [[nodiscard]] bool gone() const { return !node_ && start_at_ == kNever; }
  // As after a suspend that the others did not notice.
  void jump_clock(Duration by);
  // From now on its clock is fast by this much.
  void set_clock_ppm(Time now, double ppm);
  void set_contacts(std::vector<link::Address> contacts, bool unresolved = false);
  // One, or two that share its one link.
  void set_uplinks(std::vector<node::Uplink> uplinks);
  // From now on, the milestones are about this version.
  void expect(const Release& release);

  [[nodiscard]] std::uint32_t index() const { return index_; }
  [[nodiscard]] const HostSpec& spec() const { return scenario_.hosts[index_]; }
  [[nodiscard]] bool running() const { return node_ != nullptr; }
  // Whether the program around the Node would start it again, for a new setting.
  [[nodiscard]] bool is_misplaced() const { return running() && status().placement != placement_; }
  [[nodiscard]] Storage& storage() { return *storage_; }
  // Empty while the peer is down.
  [[nodiscard]] node::NodeStatus status() const;
  // Opens the fleet's view, or keeps it open, for census::kWatchLease.
  void watch(Time now);
  // As the program around the Node would, if the peer runs. The task gets the peer's own time.
  void post(Time now, const std::function<void(node::Node&, Time)>& task);
  // Empty while the peer is down.
  [[nodiscard]] census::View view() const;
  [[nodiscard]] Tally tally() const;
  // The share of the expected version's fresh bytes that useful packets have brought.
  [[nodiscard]] double share() const;

  struct Milestones {
    Time heard = kNever, first_percent = kNever, last_percent = kNever, completed = kNever;
  } reached;
  node::Config config;               // for each start. The keys and the seed are filled in then
  Duration reboot_time = 1s;         // after a power cut that the disk chose, or a start that failed
  bool dials_streams = false;        // to its contacts, as the daemon does. Every host takes them
  Duration calendar_error{};         // the simulation begins at a midnight
  std::set<link::Way> dead_uplinks;  // nothing passes these
  bool dead_only_outwards = false;
  std::size_t route = 0;                               // as in link::Carrier
  std::map<link::Way, std::uint64_t> bytes_by_uplink;  // sent
  std::vector<Tap*> taps;
  std::vector<Flow> flows;  // that it sends

 private:
  void send(const link::Address& to, ByteView datagram) override;
  [[nodiscard]] std::size_t backlog(link::Way way) const override { return streams_.backlog(way); }
  void multicast(cast::Scope scope, const link::Address& towards, ByteView datagram) override;
  // A group is sent to by a named interface, whose MTU is known.
  [[nodiscard]] std::size_t datagram_bytes_max(const link::Address& to) const override {
    return to.is_multicast() ? std::lround(scenario_.hosts[index_].link.mtu) - to.header_bytes()
                             : link::kDatagramBytesMax;
  }
  [[nodiscard]] std::uint64_t buffer_drops() const override { return tally_.socket_drops; }
  [[nodiscard]] Calendar calendar() const override {
    return {(now_.time_since_epoch() + 20'000 * 24h + calendar_error) / 1s};
  }
  [[nodiscard]] link::Carrier carrier(const link::Local& from, const link::Address& to) const override;
  void use_uplink(link::Way way) override { used_uplink_ = way; }
  void listen(bool on) override { listening_ = on; }
  void send(const link::Address& to, ByteView datagram, std::uint8_t hop_limit);
  void submit(store::Request request) override;
  void emit(node::Event event) override;

  [[nodiscard]] Time next_turn() const;
  [[nodiscard]] Time next_local() const;
  void start();
  void deliver(DatagramPtr datagram);
  void give_contacts();
  void hand_over(Datagram& datagram);
  void take_turn();
  void note_milestones();
  crypto::Secret draw_secret();
  // The peer's own clock, which has nothing to do with any other's.
  [[nodiscard]] Time clock() const { return clock_.read(now_); }

  const Scenario& scenario_;
  std::uint32_t index_;
  Network& network_;
  std::unique_ptr<Storage> storage_;
  Random random_;
  std::unique_ptr<node::Node> node_;

  Time now_{}, start_at_ = kNever, poll_at_ = kNever, free_at_{};
  Clock clock_;
  double slowness_;  // the time that passes for each unit of CPU time. Zero with no limit
  double owed_us_ = 0;
  std::deque<DatagramPtr> socket_;
  Streams streams_{[this](const link::Address& to, ByteView segment) { send(to, segment, 1); }};
  std::vector<store::Notice> notices_;
  std::vector<link::Address> contacts_;
  std::vector<link::Address> saved_addresses_;  // from one start to the next, as the daemon keeps them
  Bytes saved_spending_;                        // likewise
  node::Placement placement_;
  std::vector<node::Uplink> uplinks_;
  link::Way used_uplink_ = 0;
  bool contacts_changed_ = false, unresolved_ = false;
  bool listening_ = false;  // to the LAN's group

  Tally tally_;  // without the running process
  bundle::VersionId expected_{};
  double expected_packets_ = 1;
  std::uint64_t innovative_before_ = 0;
  double datagrams_to_milestone_ = 0;
};

}  // namespace kestrel::sim
