// Decides on which of this machine's interfaces a peer's casts leave and arrive.
// See docs/guide/networks.md.
#pragma once

#include "app/host/group_inlet.hpp"
#include "app/host/udp_sender.hpp"
#include "core/crypto/signature.hpp"
#include "swarm/cast/settings.hpp"

namespace kestrel::host {

class Groups {
 public:
  static constexpr std::size_t kCount = 3;  // the LAN's for IPv4 and for IPv6, and the routed one
  static constexpr Duration kLookEvery = 2s, kLookAfterFailure = 100ms;  // for changes to the machine's networks

  struct Settings {
    link::Address listening;  // a peer on loopback uses no other interface
    crypto::Secret fleet_secret{};
    std::optional<link::Address> routed;
    std::string routed_interface;  // the only one for that group. Empty leaves the way out to the machine's routes
  };

  // It opens no socket until it is told to listen, unless there is a routed group.
  explicit Groups(Settings settings);

  // Both as in cast::Medium.
  void listen(bool on);
  cast::NetworkId network_of(const link::Address& address);
  // Returns the group to send to. The LAN's is from now on sent to on the network by which `towards` is reached.
  const link::Address& aim(cast::Scope scope, const link::Address& towards);
  // What sends to that group, or null if there is no way to it. Its refusals are seen by the next poll.
  std::shared_ptr<UdpSender> sender_to(const link::Address& to);
  // Flushes all of those.
  void flush(Time now);
  // Appends those of the groups that are listened to.
  void add_receivers(std::vector<UdpReceiver*>& to);
  // Does what is due, and returns when to call again. Cheap when nothing is due.
  Time poll(Time now);

  // Negative while that group is not listened to.
  [[nodiscard]] int fd(std::size_t group) const;
  // As in UdpSocket.
  [[nodiscard]] std::uint64_t drops() const;
  // The name of the interface by which the routed group was last sent to, or empty.
  [[nodiscard]] const std::string& routed_outlet() const { return routed_outlet_; }
  // What on this machine keeps casts from leaving or arriving, and what to do about it. Empty if nothing does.
  [[nodiscard]] std::string trouble() const;

 private:
  using Ip = decltype(link::Address::ip);
  // An interface, and the address to send from. Members report to that one.
  using Way = std::pair<unsigned, Ip>;
  struct Outlet {
    explicit Outlet(UdpSocket opened) : socket(std::move(opened)), sender(socket, [](const std::string&) {}) {}

    UdpSocket socket;
    UdpSender sender;
  };
  struct Group {
    link::Address address;
    bool routed = false, wanted = false;
    std::optional<GroupInlet> inlet;
    std::optional<Way> way;
    std::map<Way, std::shared_ptr<Outlet>> outlets;
    std::string inlet_trouble, outlet_trouble;

    [[nodiscard]] int family() const { return address.is_v4() ? AF_INET : AF_INET6; }
  };

  // Those on which it may be sent and heard.
  std::vector<Interface> interfaces_of(const Group& group);
  void tend_inlet(Group& group);
  Group& lan_group(const link::Address& towards) { return groups_.at(towards.is_v4() ? 0 : 1); }
  std::optional<Way> way_to(Group& group, const link::Address& towards);
  std::optional<Way> find_lan_way(const Group& group, const link::Address& towards);
  std::optional<Way> find_routed_way(Group& group);
  static Result<UdpSocket> open_outlet(const Group& group, const Way& way);
  void take_refusals(Group& group);
  void fail_to_send(Group& group, std::string trouble);
  void watch_reverse_path(Group& group);

  Settings settings_;
  std::array<Group, kCount> groups_;
  std::optional<std::vector<Interface>> interfaces_;  // these two are forgotten at each look
  std::map<Ip, std::optional<Way>> ways_;
  std::string routed_outlet_;
  std::uint64_t closed_drops_ = 0;
  std::optional<std::uint64_t> reverse_path_drops_;  // at the last look, if the routed group was silent
  Time looked_at_ = kLongAgo;
  bool failed_ = false;  // to send, since then
};

}  // namespace kestrel::host
