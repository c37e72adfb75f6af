// A station that writes down what its endpoint tells it.
#pragma once

#include "tests/link/network.hpp"

namespace kestrel::link::testing {

class Recorder : public Station {
 public:
  using Station::Station;
  Recorder(Network& network, std::uint32_t number) : Station(network, address_of(number), config_of(number)) {}

  Bytes greeting() override { return own_greeting; }
  void on_connected(Time /*now*/, ConnectionId connection, ByteView greeting) override {
    open.insert(connection);
    ++connects;
    heard_greeting = to_bytes(greeting);
  }
  void on_message(Time /*now*/, ConnectionId connection, ByteView message) override {
    if (!open.contains(connection)) std::abort();
    messages.push_back(to_bytes(message));
  }
  void on_closed(Time /*now*/, ConnectionId connection) override {
    if (open.erase(connection) != 1) std::abort();
  }
  void on_cloned(Time /*now*/, const Remote& /*remote*/) override { ++clones; }

  void dial(const Station& other, const DialOptions& options = {}) {
    endpoint.dial(net.now, other.address(), options);
    attend();
  }
  // To every connection.
  void say(const Bytes& message) {
    for (const ConnectionId connection : open) endpoint.send(net.now, connection, message);
    attend();
  }
  // Of its first connection.
  [[nodiscard]] const Remote& remote() const { return endpoint.remote(open.empty() ? ConnectionId{} : *open.begin()); }

  Bytes own_greeting, heard_greeting;
  std::set<ConnectionId> open;
  int connects = 0;
  std::vector<Bytes> messages;
  int clones = 0;
};

inline Bytes message_of(std::size_t size) { return Bytes(size, first_byte(Channel::data, 7)); }

// Whether each has just the one connection, and it is the same one.
inline bool joined(const Recorder& a, const Recorder& b) {
  return a.open.size() == 1 && b.open.size() == 1 && a.remote().salt == b.remote().salt;
}

}  // namespace kestrel::link::testing
