// The multicast sockets of a peer's casts. See docs/formats/cast.md.
#pragma once

#include <map>
#include <set>

#include "cast/settings.hpp"
#include "crypto/signature.hpp"
#include "host/interfaces.hpp"
#include "host/udp_receiver.hpp"

namespace kestrel::host {

constexpr std::uint16_t kLanCastPort = 7398, kRoutedCastPort = 7397;  // shared by all peers on a machine

class Groups {
 public:
  static constexpr std::size_t kCount = 3;  // the LAN's for IPv4 and for IPv6, and the routed one

  // It opens no socket until it is told to listen, unless there is a routed group. A peer that is `listening` on
  // loopback uses no other interface.
  Groups(const link::Address& listening, const crypto::Secret& fleet_secret, const std::optional<link::Address>& routed,
         Warn warn);

  // As in cast::Medium.
  void listen(const std::optional<link::Address>& towards);
  // Returns the group to send to, which from now on is sent to on the network by which `towards` is reached.
  const link::Address& aim(cast::Scope scope, const link::Address& towards);
  // One that the system refuses is lost, like any other.
  void send(const link::Address& to, ByteView datagram);
  // As in UdpReceiver.
  std::size_t receive(std::size_t datagrams_max, const Deliver& deliver);
  // Follows changes to the machine's networks. Cheap when nothing is due.
  void poll(Time now);

  // Negative while that group is not listened to.
  [[nodiscard]] int fd(std::size_t group) const;

 private:
  using Ip = decltype(link::Address::ip);
  struct Inlet {
    explicit Inlet(UdpSocket opened) : socket(std::move(opened)), receiver(socket, false) {}

    UdpSocket socket;
    UdpReceiver receiver;
    std::set<unsigned> joined;  // interfaces
  };
  struct Group {
    link::Address address;
    int hops = 1;
    std::optional<Inlet> inlet;
    Fd outlet;
    std::optional<Ip> source;  // of the outlet

    [[nodiscard]] int family() const { return address.is_v4() ? AF_INET : AF_INET6; }
  };

  Group& lan_group(const link::Address& towards) { return groups_.at(towards.is_v4() ? 0 : 1); }
  // The one of this machine's addresses from which it reaches that one.
  std::optional<Interface> interface_towards(const link::Address& to);
  void join(Group& group, unsigned interface);
  static void open_outlet(Group& group, const Interface& interface);
  void complain(std::string_view what, const Group& group);

  link::Address listening_;
  Warn warn_;
  std::array<Group, kCount> groups_;
  std::optional<std::vector<Interface>> interfaces_;  // these two are forgotten every few seconds
  std::map<Ip, std::optional<Interface>> routes_;
  Time renew_at_ = kLongAgo;
  bool complained_ = false;
};

}  // namespace kestrel::host
