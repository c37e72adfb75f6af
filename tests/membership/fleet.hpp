// Many peers that run membership and nothing else, and measures of the graph that they form.
#pragma once

#include <cmath>
#include <numeric>
#include <utility>

#include "net/membership/membership.hpp"
#include "tests/link/network.hpp"

namespace kestrel::membership::testing {

using link::testing::address_of;
using link::testing::Datagram;

// The field's links: 40 Mbit/s, a round trip of 100 ms and 30% loss.
constexpr netem::LinkConfig kFieldLink{.bits_per_second = 40e6, .delay = {.fixed = 50ms}, .loss = 0.3};

inline std::uint32_t number_of(const link::Address& address) { return address.ip[13] * 256U + address.ip[14]; }

class Member : public link::testing::Station, public Surroundings {
 public:
  Member(link::testing::Network& network, std::uint32_t number, const link::EndpointConfig& config)
      : Station(network, address_of(number), config), membership(endpoint, *this, config.site, network.random.next()) {}

  // About as long as a signed head.
  Bytes greeting() override { return Bytes(150); }
  void on_connected(Time now, link::ConnectionId connection, ByteView /*greeting*/) override {
    if (membership.on_connected(now, connection)) on_neighbour(now, connection, true);
  }
  link::Reception screen(Time now, const link::Remote& caller) override { return membership.screen(now, caller); }
  void on_deferred(Time now, const link::Address& from, Duration wait, ByteView advice) override {
    membership.on_deferred(now, from, wait, advice);
  }
  void on_staying(Time /*now*/, link::ConnectionId /*connection*/) override {}
  [[nodiscard]] bool carries_status(link::ConnectionId /*connection*/) const override { return false; }
  void on_neighbour(Time now, link::ConnectionId connection, bool is_neighbour) override {
    if (neighbours.erase(connection) == (is_neighbour ? 1U : 0U)) std::abort();
    if (!is_neighbour) return;
    const std::uint32_t other = neighbours[connection] = number_of(endpoint.remote(connection).address);
    ++connects;
    if (is_near) membership.set_standing(now, connection, {.near = is_near(other)});
  }
  void on_message(Time now, link::ConnectionId connection, ByteView message) override {
    membership.on_message(now, connection, message);
  }
  void on_closed(Time now, link::ConnectionId connection) override {
    neighbours.erase(connection);
    membership.on_closed(now, connection);
  }
  template <class Predicate>
  [[nodiscard]] std::size_t count(Predicate fits) const {
    return std::ranges::count_if(neighbours, [&](const auto& entry) { return fits(entry.second); });
  }

  Membership membership;
  std::map<link::ConnectionId, std::uint32_t> neighbours;  // their numbers
  std::function<bool(std::uint32_t)> is_near;              // stands in for measured round trips
  std::size_t connects = 0;

 protected:
  Time poll() override {
    endpoint.poll(net.now);
    return membership.poll(net.now);
  }
};

class Fleet {
 public:
  // The first `contact_count` members are everyone's contacts.
  explicit Fleet(std::uint32_t contact_count = 3, const netem::LinkConfig& link = kFieldLink, std::uint64_t seed = 1)
      : net(link, seed) {
    for (std::uint32_t i = 0; i < contact_count; ++i) contacts.push_back(address_of(i));
  }

  // Starts a member, or restarts it if the number is in use.
  Member& start(std::uint32_t number, const std::string& site = {}) {
    link::EndpointConfig config = link::testing::config_of(number, static_cast<std::uint8_t>(net.random.next()), false);
    config.site = site;
    return start(number, config);
  }
  Member& start(std::uint32_t number, const link::EndpointConfig& config) {
    members.erase(number);
    Member& member = members.try_emplace(number, net, number, config).first->second;
    member.membership.set_contacts(net.now, contacts);
    member.attend();
    return member;
  }
  // Starts members in a random order of arrival, all within a few milliseconds.
  void start_all(std::uint32_t count, const std::function<std::string(std::uint32_t)>& site = {}) {
    std::vector<std::uint32_t> order(count);
    std::iota(order.begin(), order.end(), 0);
    keep_random(order, count, net.random);
    for (const std::uint32_t number : order) {
      start(number, site ? site(number) : "");
      net.run(Duration{20ms} / count);
    }
  }

  template <class Measure>
  [[nodiscard]] std::vector<double> sorted(Measure measure) const {
    std::vector<double> values;
    values.reserve(members.size());
    for (const auto& [number, member] : members) values.push_back(static_cast<double>(measure(member)));
    std::ranges::sort(values);
    return values;
  }
  // Counting only neighbours that are running.
  [[nodiscard]] std::vector<double> degrees() const {
    return sorted([&](const Member& member) { return member.count([&](auto n) { return members.contains(n); }); });
  }
  // The most hops from one member to any other, or -1 if some cannot be reached.
  [[nodiscard]] int hops_from(std::uint32_t first) const {
    std::set<std::uint32_t> reached{first};
    int hops = 0;
    for (std::vector<std::uint32_t> edge{first}; reached.size() < members.size(); ++hops) {
      if (edge.empty()) return -1;
      for (const std::uint32_t number : std::exchange(edge, {})) {
        for (const auto& [connection, other] : members.at(number).neighbours) {
          if (members.contains(other) && reached.insert(other).second) edge.push_back(other);
        }
      }
    }
    return hops;
  }
  // The share of what a random walk remembers that survives each step: the second eigenvalue of its matrix. A random
  // graph of degree 32 has 0.35. A graph with a narrow waist has nearly 1.
  [[nodiscard]] double memory_of_walk() {
    std::vector<double> values(members.rbegin()->first + 1);
    for (double& value : values) value = net.random.uniform();
    double shrinkage = 0;
    for (int step = 0; step < 60; ++step) {
      std::vector<double> next(values.size());
      double mean = 0;
      for (const auto& [number, member] : members) {
        for (const auto& [connection, other] : member.neighbours) next[number] += values.at(other);
        next[number] /= static_cast<double>(std::max<std::size_t>(member.neighbours.size(), 1));
        mean += next[number] / static_cast<double>(members.size());
      }
      for (const auto& [number, member] : members) next[number] -= mean;
      shrinkage = std::sqrt(std::inner_product(next.begin(), next.end(), next.begin(), 0.0));
      std::ranges::transform(next, values.begin(), [&](double value) { return value / shrinkage; });
    }
    return shrinkage;
  }
  [[nodiscard]] double bytes_sent_each() const {
    const auto sent = sorted([](const Member& member) { return member.endpoint.counters().control_bytes_sent; });
    return std::accumulate(sent.begin(), sent.end(), 0.0) / static_cast<double>(sent.size());
  }

  link::testing::Network net;
  std::vector<link::Address> contacts;
  std::map<std::uint32_t, Member> members;
};

}  // namespace kestrel::membership::testing
