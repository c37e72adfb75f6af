// Endpoints on a small simulated network, in virtual time.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "net/link/endpoint.hpp"
#include "sim/netem/queue.hpp"
#include "sim/null_cipher.hpp"

namespace kestrel::link::testing {

struct Datagram {
  Address from, to;
  Bytes bytes;
  Local at;
};

class Station;

class Network {
 public:
  // Each station has this link upwards, and its rate and queue downwards.
  explicit Network(const netem::LinkConfig& config = {.delay = {.fixed = 50ms}}, std::uint64_t seed = 1)
      : link(config), random(seed) {}

  void attach(Station& station, const Address& address) { stations_[address] = &station; }
  void detach(const Address& address) { stations_.erase(address); }
  void deliver_at(Time at, Datagram datagram) { events_.emplace(at, Event{Step::arrive, std::move(datagram)}); }
  void wake_at(Time at, const Address& address) { events_.emplace(at, Event{Step::wake, {.to = address}}); }
  void run(Duration duration);
  // Returns whether `done` became true within the limit.
  bool run_until(const std::function<bool()>& done, Duration limit, Duration step = 10ms) {
    for (const Time end = now + limit; !done() && now < end;) run(step);
    return done();
  }

  netem::LinkConfig link;
  Random random;
  Time now{1h};
  // Sees every datagram that is sent. False loses it.
  std::function<bool(Datagram&)> filter;

 private:
  enum class Step { arrive, receive, wake };
  struct Event {
    Step step;
    Datagram datagram;
  };
  std::map<Address, Station*> stations_;
  std::multimap<Time, Event> events_;
};

// A machine. Subclasses listen to its endpoint.
class Station : public Wire, public Listener {
 public:
  Station(Network& network, const Address& address, const EndpointConfig& config)
      : net(network),
        endpoint(config, *this, *this),
        address_(address),
        up_(network.link, network.random.next()),
        down_(network.link.bits_per_second, network.link.queue) {
    net.attach(*this, address);
  }
  Station(const Station&) = delete;
  Station& operator=(const Station&) = delete;
  ~Station() override { net.detach(address_); }

  [[nodiscard]] const Address& address() const { return address_; }
  void move_to(const Address& address) {
    net.detach(address_);
    net.attach(*this, address_ = address);
    wake_at_ = kNever;
    attend();
  }
  // From now on it hears only these, and the addresses that it sends to.
  void hide_behind_nat(const std::vector<Address>& opened) { opened_.emplace(opened.begin(), opened.end()); }
  [[nodiscard]] bool behind_nat() const { return opened_.has_value(); }
  // Polls. Call it after using the endpoint.
  void attend() {
    if (asleep) return;
    const Time due = std::max(poll(), net.now + 1us);
    if (due < wake_at_ || wake_at_ <= net.now) {
      wake_at_ = due;
      if (due != kNever) net.wake_at(due, address_);
    }
  }
  void send(const Address& to, ByteView bytes) override {
    if (opened_) opened_->insert(to);
    Datagram datagram{address_, to, to_bytes(bytes)};
    if (net.filter && !net.filter(datagram)) return;
    if (const auto at = up_.carry(net.now, airtime_bytes(datagram))) net.deliver_at(*at, std::move(datagram));
  }

  Network& net;
  Endpoint endpoint;
  bool asleep = false;

 protected:
  virtual Time poll() { return endpoint.poll(net.now); }

 private:
  friend class Network;
  static std::uint32_t airtime_bytes(const Datagram& datagram) { return datagram.bytes.size() + netem::kHeaderBytes; }

  Address address_;
  netem::Link up_;
  netem::Queue down_;
  std::optional<std::set<Address>> opened_;
  Time wake_at_ = kNever;
};

inline void Network::run(Duration duration) {
  const Time end = now + duration;
  while (!events_.empty() && events_.begin()->first <= end) {
    auto node = events_.extract(events_.begin());
    now = node.key();
    auto& [step, datagram] = node.mapped();
    const auto found = stations_.find(datagram.to);
    if (found == stations_.end() || found->second->asleep) continue;
    Station& station = *found->second;
    if (step == Step::arrive) {
      if (station.opened_ && !station.opened_->contains(datagram.from)) continue;
      const auto at = station.down_.pass(now, Station::airtime_bytes(datagram));
      if (!at) continue;
      node.key() = *at;
      step = Step::receive;
      events_.insert(std::move(node));
    } else if (step == Step::receive) {
      station.endpoint.receive(now, datagram.from, datagram.bytes, datagram.at);
      station.attend();
    } else if (station.wake_at_ == now) {
      station.attend();
    }
  }
  now = end;
}

// A member of one fleet. `run` stands for the entropy of one start.
inline EndpointConfig config_of(std::uint32_t identity, std::uint8_t run = 0, bool ciphers = true) {
  EndpointConfig config{
      .fleet_secret = {42}, .entropy = {run}, .cryptography = ciphers ? Cryptography{} : sim::kNullCipher};
  for (std::size_t i = 0; i < sizeof identity; ++i) config.identity[i] = static_cast<std::uint8_t>(identity >> (8 * i));
  return config;
}

// No two share a /24.
inline Address address_of(std::uint32_t number) { return Address::v4(0x0a000001 + (number << 8), 7400); }

}  // namespace kestrel::link::testing
