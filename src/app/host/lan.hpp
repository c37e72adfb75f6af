// Finds members of the fleet on this machine's LANs, by broadcast.
#pragma once

#include "app/host/udp_socket.hpp"
#include "net/link/beacon.hpp"

namespace kestrel::host {

class Lan {
 public:
  // `peer` is the socket that others should dial. If that is on loopback, the Lan is off: it opens no socket and
  // sends nothing. The seed must differ between peers.
  static Result<Lan> open(const UdpSocket& peer, const crypto::Secret& fleet_secret, std::uint64_t seed);

  // Negative if it is off.
  [[nodiscard]] int fd() const { return fd_.get(); }
  // Call when fd() is readable. Gives the peers that announced themselves.
  std::vector<link::Address> receive(Time now);
  // Does what is due, and returns when to call again. Cheap when nothing is due.
  Time poll(Time now);
  [[nodiscard]] std::vector<link::Address> own_addresses() const;
  // Whether those have changed since the last call.
  bool take_change() { return std::exchange(changed_, false); }

 private:
  // One network, and this peer's address on it.
  struct Segment {
    link::Address own, everyone, netmask;
    unsigned interface = 0;
    std::optional<link::Address> usual{};  // the IPv4 address that this stands in for, towards other IPv4 networks
    bool operator==(const Segment&) const = default;
  };

  Lan(const UdpSocket& peer, const link::Beacons& beacons)
      : listening_(peer.address), family_(peer.family), beacons_(beacons) {}
  [[nodiscard]] std::vector<Segment> find_segments() const;
  [[nodiscard]] bool is_on_own_network(const link::Address& address) const;

  link::Address listening_;
  int family_;
  link::Beacons beacons_;
  Fd fd_;
  std::vector<Segment> segments_;
  bool changed_ = false;
  Time look_at_ = kLongAgo;  // for changes to the segments
};

}  // namespace kestrel::host
