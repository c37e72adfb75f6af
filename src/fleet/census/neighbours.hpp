// The connections that the census may use.
#pragma once

#include "core/base/random.hpp"
#include "fleet/census/messages.hpp"

namespace kestrel::census {

class Neighbours {
 public:
  Neighbours(link::Endpoint& endpoint, std::string site, std::uint64_t seed)
      : endpoint_(endpoint), site_(std::move(site)), random_(seed) {}

  void add(Time now, link::ConnectionId connection) {
    all_.push_back(connection);
    added_at_[connection] = now;
  }
  // Returns whether it was there.
  bool remove(link::ConnectionId connection) {
    added_at_.erase(connection);
    return std::erase(all_, connection) > 0;
  }
  [[nodiscard]] Time added_at(link::ConnectionId connection) const { return added_at_.at(connection); }
  [[nodiscard]] bool contains(link::ConnectionId connection) const { return std::ranges::count(all_, connection) > 0; }
  [[nodiscard]] const std::vector<link::ConnectionId>& all() const { return all_; }
  // More than one only for a clone, or just after a restart.
  [[nodiscard]] std::vector<link::ConnectionId> with_id(const link::PeerId& id) const {
    std::vector<link::ConnectionId> found = endpoint_.connections_with(id);
    std::erase_if(found, [&](link::ConnectionId each) { return !added_at_.contains(each); });
    return found;
  }
  // Requires that there is one.
  link::ConnectionId any() { return all_[random_.below(all_.size())]; }

  [[nodiscard]] const link::Remote& remote(link::ConnectionId connection) const { return endpoint_.remote(connection); }
  [[nodiscard]] bool elsewhere(link::ConnectionId connection) const { return remote(connection).site != site_; }
  [[nodiscard]] bool is_own(const link::Address& address) const { return endpoint_.is_own(address); }
  void set_stopping(link::ConnectionId connection) { endpoint_.set_stopping(connection); }
  void check(Time now, link::ConnectionId connection) { endpoint_.check(now, connection); }
  Random& random() { return random_; }

  // Returns the bytes that it takes on the network.
  std::size_t send(Time now, link::ConnectionId connection, const Message& message) {
    const Bytes bytes = encode(now, message);
    endpoint_.send(now, connection, bytes);
    return bytes.size() + kPacketOverheadBytes;
  }

 private:
  link::Endpoint& endpoint_;
  std::string site_;
  Random random_;
  std::vector<link::ConnectionId> all_;
  std::map<link::ConnectionId, Time> added_at_;
};

}  // namespace kestrel::census
