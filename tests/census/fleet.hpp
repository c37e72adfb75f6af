// A fleet of real endpoints and censuses on a lossy virtual network, with no data and no membership gossip.
#pragma once

#include <fmt/core.h>

#include <queue>

#include "core/crypto/hash.hpp"
#include "fleet/census/census.hpp"
#include "net/netem/link.hpp"
#include "sim/null_cipher.hpp"

namespace kestrel::census::testing {

struct FleetConfig {
  std::uint32_t peers = 40, sites = 4;
  std::uint32_t dials = 4;  // by each peer, half of them inside its site; it ends up with twice as many neighbours
  double loss = 0.3;        // each way
  Duration rtt_min = 20ms, rtt_max = 1200ms;
  bool ciphers = false;
  std::uint64_t seed = 1;
};

// The heads of so many bundles, each at this version.
inline SharedList list_of(std::size_t bundles, std::uint64_t number = 1) {
  std::vector<ListedHead> heads;
  for (std::size_t i = 0; i < bundles; ++i) {
    const std::string name = fmt::format("bundle-{:04}", i);
    heads.push_back({name, number, 1000, crypto::sha256(as_bytes(name + std::to_string(number)))});
  }
  return std::make_shared<const HeadList>(std::move(heads));
}

class Fleet {
 public:
  class Peer final : link::Wire, link::Listener {
   public:
    Peer(Fleet& fleet, std::uint32_t index, const link::EndpointConfig& config)
        : endpoint(config, *this, *this),
          census(
              endpoint, config, [&fleet, index](Time now) { return fleet.status_of(index, now); }, index,
              fleet.lineage(index)),
          fleet_(fleet),
          index_(index) {
      census.set_lineage_listener([&fleet, index](const Lineage& lineage) { fleet.lineage(index) = lineage; });
    }

    link::Endpoint endpoint;
    Census census;
    std::vector<link::ConnectionId> connections;
    // Of the census alone, with all headers.
    std::uint64_t bytes_received = 0;
    Bytes last_message;

   private:
    void send(const link::Address& to, ByteView datagram) override { fleet_.carry(index_, to, datagram); }
    Bytes greeting() override { return {}; }
    void on_connected(Time now, link::ConnectionId connection, ByteView /*greeting*/) override {
      connections.push_back(connection);
      census.on_connected(now, connection);
    }
    void on_message(Time now, link::ConnectionId connection, ByteView message) override {
      bytes_received += message.size() + kPacketOverheadBytes;
      last_message.assign(message.begin(), message.end());
      if (fleet_.garble) fleet_.garble(index_, last_message);
      census.on_message(now, connection, last_message);
    }
    void on_cloned(Time now, const link::Remote& remote) override { census.on_cloned(now, remote.id); }
    void on_closed(Time now, link::ConnectionId connection) override {
      std::erase(connections, connection);
      census.on_closed(now, connection);
    }

    Fleet& fleet_;
    std::uint32_t index_;
  };

  explicit Fleet(const FleetConfig& config) : config_(config), random_(config.seed), machines_(config.peers) {
    for (std::uint32_t i = 0; i < config.peers; ++i) machines_[i].peer = make_peer(i);
    for (std::uint32_t i = 0; i < config.peers; ++i) dial(i);
  }

  // What each peer says of itself. Its name and site are filled in.
  std::function<std::vector<Holding>(std::uint32_t index, Time now)> holdings = [](std::uint32_t, Time) {
    return std::vector<Holding>{{.bundle = "maps", .number = 1, .total_bytes = 1000}};
  };

  std::function<Readings(std::uint32_t index, Time now)> readings;  // if set
  // If set, it is what the peer's holdings and digest come from.
  std::function<SharedList(std::uint32_t index)> lists;
  std::optional<std::uint32_t> publisher;
  bool has_colleagues = false;
  std::optional<link::Address> alias;  // a second address of the peer whose index it ends with
  // May change a message as it arrives, as bad memory would.
  std::function<void(std::uint32_t index, Bytes& message)> garble;

  // The machines that have another's key when they next start.
  std::map<std::uint32_t, std::uint32_t> keys;

  // Whether the link between two peers is down just now.
  std::function<bool(std::uint32_t from, std::uint32_t to)> fades;

  // Larger datagrams are lost, as in a queue that is always nearly full.
  std::size_t datagram_bytes_max = SIZE_MAX;

  static std::string name_of(std::uint32_t index) { return fmt::format("laptop-{:04}", index); }
  static std::uint32_t index_of(const Row& row) { return std::stoul(row.status.name.substr(7)); }
  [[nodiscard]] std::string site_of(std::uint32_t index) const { return fmt::format("camp-{}", index % config_.sites); }
  [[nodiscard]] link::Address address_of(std::uint32_t index) const {
    return link::Address::v4(10U << 24 | index, machines_[index].port);
  }
  [[nodiscard]] Time now() const { return now_; }
  // Of the message that is arriving.
  [[nodiscard]] std::uint32_t sender() const { return index_at(arriving_from_); }
  [[nodiscard]] bool is_up(std::uint32_t index) const { return machines_[index].peer != nullptr; }
  // It is polled next, so that whatever the caller does to it takes effect.
  Peer& operator[](std::uint32_t index) {
    wake(index, now_);
    return *machines_[index].peer;
  }

  // As its disk has it.
  Lineage& lineage(std::uint32_t index) { return machines_[index].lineage; }

  void kill(std::uint32_t index) { machines_[index].peer.reset(); }
  // With the same identity, at a new address.
  void restart(std::uint32_t index) {
    ++machines_[index].port;
    ++lineage(index).starts;
    machines_[index].peer = make_peer(index);
    dial(index);
  }

  void dial(std::uint32_t index) {
    for (std::uint32_t i = 0; i < config_.dials; ++i) {
      auto other = static_cast<std::uint32_t>(random_.below(config_.peers));
      if (i % 2 == 1) other = (other - other % config_.sites + index % config_.sites) % config_.peers;
      if (other == index) other = (index + 1) % config_.peers;
      (*this)[index].endpoint.dial(now_, address_of(other));
    }
  }

  void run_for(Duration duration) {
    const Time end = now_ + duration;
    while (!events_.empty() && events_.top().at <= end) {
      Event event = events_.top();
      events_.pop();
      now_ = event.at;
      Machine& machine = machines_[event.to];
      if (event.datagram.empty() && event.at != machine.wake_at) continue;
      if (event.datagram.empty()) machine.wake_at = kNever;
      if (!machine.peer) continue;
      arriving_from_ = event.from;
      if (!event.datagram.empty()) machine.peer->endpoint.receive(now_, event.from, event.datagram);
      machine.peer->endpoint.poll(now_);
      const Time next = machine.peer->census.poll(now_);
      wake(event.to, std::min(next, machine.peer->endpoint.poll(now_)));
    }
    now_ = end;
  }

 private:
  struct Machine {
    std::unique_ptr<Peer> peer;
    Lineage lineage;
    std::uint16_t port = 1000;
    Time wake_at = kNever;
  };
  struct Event {
    Time at;
    std::uint32_t to;
    link::Address from;
    Bytes datagram;  // empty for a timer
    bool operator<(const Event& other) const { return at > other.at; }
  };

  static std::uint32_t index_at(const link::Address& address) {
    return address.ip[13] << 16 | address.ip[14] << 8 | address.ip[15];
  }

  std::unique_ptr<Peer> make_peer(std::uint32_t index) {
    const auto secret = [](std::uint64_t number) { return crypto::sha256(as_bytes(std::to_string(number))); };
    return std::make_unique<Peer>(
        *this, index,
        link::EndpointConfig{.identity = secret(keys.contains(index) ? keys.at(index) : index),
                             .entropy = secret(random_.next()),
                             .site = site_of(index),
                             .cryptography = config_.ciphers ? link::Cryptography{} : sim::kNullCipher});
  }

  PeerStatus status_of(std::uint32_t index, Time now) const {
    PeerStatus status{.name = name_of(index),
                      .site = site_of(index),
                      .publisher = index == publisher,
                      .has_colleagues = has_colleagues};
    if (readings) status.readings = readings(index, now);
    if (lists) {
      status.list = lists(index);
      status.digest = status.list->digest();
      for (const ListedHead& head : status.list->heads()) status.holdings.push_back(Holding::ready_copy(head));
    } else {
      status.holdings = holdings(index, now);
    }
    return status;
  }

  // A pair's round trip is rtt_min inside a site. Between sites it is drawn once, up to rtt_max. Jitter reorders.
  void carry(std::uint32_t from, const link::Address& address, ByteView datagram) {
    const std::uint32_t to = index_at(address);
    if ((address != address_of(to) && address != alias) || datagram.size() > datagram_bytes_max ||
        random_.chance(config_.loss))
      return;
    if (fades && fades(from, to)) return;
    Random pair(config_.seed ^ (std::uint64_t{std::min(from, to)} << 32 | std::max(from, to)));
    const double far = from % config_.sites == to % config_.sites ? 0 : pair.uniform();
    const Duration rtt = config_.rtt_min + from_seconds(far * to_seconds(config_.rtt_max - config_.rtt_min));
    events_.push({now_ + netem::Delay{rtt / 2, 10ms}.draw(random_), to, address_of(from), to_bytes(datagram)});
  }

  void wake(std::uint32_t index, Time at) {
    at = std::max(at, now_);
    if (at >= machines_[index].wake_at) return;
    machines_[index].wake_at = at;
    events_.push({at, index, {}, {}});
  }

  FleetConfig config_;
  Random random_;
  std::vector<Machine> machines_;
  std::priority_queue<Event> events_;
  Time now_{1h};
  link::Address arriving_from_;
};

}  // namespace kestrel::census::testing
