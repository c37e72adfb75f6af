#include "app/host/lan.hpp"

#include <sys/socket.h>

#include <set>

#include "app/host/interfaces.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kLookGap = 2s;
constexpr int kReadsMax = 64;  // in one call, so that a flood cannot hold up the peer
constexpr link::Address kAllNodes{{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}, kSharedPort};

link::Address broadcast_of(link::Address address, const link::Address& netmask) {
  for (std::size_t i = address.ip.size() - 4; i < address.ip.size(); ++i) address.ip[i] |= ~netmask.ip[i];
  address.port = kSharedPort;
  return address;
}

}  // namespace

Result<Lan> Lan::open(const UdpSocket& peer, const crypto::Secret& fleet_secret, std::uint64_t seed) {
  Lan lan(peer, link::Beacons(fleet_secret, seed));
  if (peer.address.is_loopback()) return lan;
  lan.fd_ = open_udp(lan.family_);
  const link::Address any =
      lan.family_ == AF_INET ? link::Address::v4(INADDR_ANY, kSharedPort) : link::Address{{}, kSharedPort};
  const SocketAddress raw = SocketAddress::of(any, lan.family_);
  if (!lan.fd_ || !set_option(lan.fd_, SOL_SOCKET, SO_REUSEADDR, 1) || ::bind(lan.fd(), &raw.any, raw.size()) < 0) {
    return system_failure("look for peers on the LAN with UDP", any.text());
  }
  // Or it would get the casts too.
  set_option(lan.fd_, IPPROTO_IP, IP_MULTICAST_ALL, 0);
  set_option(lan.fd_, IPPROTO_IPV6, IPV6_MULTICAST_ALL, 0);
  return lan;
}

std::vector<Lan::Segment> Lan::find_segments() const {
  const auto interfaces = list_interfaces();
  if (!interfaces) return segments_;
  std::vector<Segment> segments;
  for (const Interface& interface : *interfaces) {
    if (!interface.broadcasts) continue;
    for (const auto& [own, netmask] : interface.subnets) {
      if (is_wildcard(listening_) ? family_ == AF_INET && !own.is_v4() : own.ip != listening_.ip) continue;
      const Segment segment{.own = {own.ip, listening_.port},
                            .everyone = own.is_v4() ? broadcast_of(own, netmask) : kAllNodes,
                            .netmask = netmask,
                            .interface = interface.index};
      if (segment.everyone.ip != own.ip) segments.push_back(segment);
    }
  }
  // One IPv6 address stands in where an interface has no IPv4 one, and a link-local one only where it has no other.
  std::ranges::stable_sort(segments, {},
                           [](const Segment& s) { return std::pair(!s.own.is_v4(), s.own.is_link_local()); });
  // Machines whose IPv4 networks differ have no route to each other, except between their link-local addresses.
  std::vector<Segment> detours;
  for (const Segment& segment : segments) {
    const link::Address& first = std::ranges::find(segments, segment.interface, &Segment::interface)->own;
    if (first.is_v4() && !segment.own.is_v4() && segment.own.is_link_local())
      detours.emplace_back(segment).usual = first;
  }
  std::set<unsigned> covered;
  std::erase_if(segments, [&](const Segment& s) { return !covered.insert(s.interface).second && !s.own.is_v4(); });
  std::ranges::copy(detours, std::back_inserter(segments));
  return segments;
}

bool Lan::is_on_own_network(const link::Address& address) const {
  return std::ranges::any_of(segments_, [&](const Segment& segment) {
    return segment.own.is_v4() && broadcast_of(address, segment.netmask) == segment.everyone;
  });
}

std::vector<link::Address> Lan::own_addresses() const {
  std::vector<link::Address> addresses;
  for (const Segment& segment : segments_) {
    if (!segment.usual) addresses.push_back(segment.own);
  }
  return addresses;
}

std::vector<link::Address> Lan::receive(Time now) {
  std::vector<link::Address> found;
  std::array<std::uint8_t, 128> buffer{};
  for (int i = 0; i < kReadsMax; ++i) {
    SocketAddress from;
    socklen_t from_size = sizeof from;
    const ssize_t size = ::recvfrom(fd(), buffer.data(), buffer.size(), 0, &from.any, &from_size);
    if (size < 0) break;
    if (const auto address = beacons_.receive(now, ByteView(buffer).first(static_cast<std::size_t>(size)),
                                              std::bind_front(&Lan::is_on_own_network, this))) {
      found.push_back(address->heard_from(from.address()));
    }
  }
  return found;
}

Time Lan::poll(Time now) {
  if (!fd_) return kNever;
  if (now >= look_at_) {
    look_at_ = now + kLookGap;
    if (std::vector<Segment> segments = find_segments(); segments != segments_) {
      segments_ = std::move(segments);
      for (const Segment& segment : segments_) set_membership(fd_, MCAST_JOIN_GROUP, kAllNodes, segment.interface);
      changed_ = true;
      beacons_.restart(now);
    }
  }
  if (beacons_.poll(now)) {
    for (const Segment& segment : segments_) {
      SocketAddress to = SocketAddress::of(segment.everyone, family_);
      if (!segment.everyone.is_v4()) to.v6.sin6_scope_id = segment.interface;
      const Bytes beacon = beacons_.make(segment.own, segment.usual);
      const Fd sender = open_udp(family_);  // a shared one would fill up if one interface is stuck
      set_option(sender, SOL_SOCKET, SO_BROADCAST, 1);
      ::sendto(sender.get(), beacon.data(), beacon.size(), 0, &to.any, to.size());  // a refusal is like any other loss
    }
  }
  return std::min(look_at_, beacons_.due());
}

}  // namespace kestrel::host
