#include "host/groups.hpp"

#include <sys/socket.h>

#include <cstring>

#include "crypto/hash.hpp"
#include "link/datagram.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kRenewEvery = 2s;
constexpr int kRoutedHops = 32;

template <class T>
bool set_struct(const Fd& fd, int level, int name, const T& value) {
  return ::setsockopt(fd.get(), level, name, &value, sizeof value) == 0;
}

}  // namespace

Groups::Groups(const link::Address& listening, const crypto::Secret& fleet_secret,
               const std::optional<link::Address>& routed, Warn warn)
    : listening_(listening), warn_(std::move(warn)) {
  // The top of 239.255.0.0/16 is assigned to other protocols.
  const crypto::Hash hash = crypto::hmac(fleet_secret, as_bytes("kestrel cast 1 group"));
  groups_[0].address = link::Address::v4(0xefff0000 | hash[0] % 254 << 8 | hash[1], kLanCastPort);
  groups_[1].address = {{0xff, 0x12}, kLanCastPort};
  std::ranges::copy(ByteView(hash).first(8), groups_[1].address.ip.begin() + 8);
  groups_[2].address = routed.value_or(link::Address{});
  groups_[2].hops = kRoutedHops;
}

int Groups::fd(std::size_t group) const {
  return groups_.at(group).inlet ? groups_.at(group).inlet->socket.fd.get() : -1;
}

void Groups::complain(std::string_view what, const Group& group) {
  if (std::exchange(complained_, true)) return;
  warn_(fmt::format("{}. This peer may miss casts", system_failure(what, group.address.text()).value().message));
}

std::optional<Interface> Groups::interface_towards(const link::Address& to) {
  const auto [route, is_new] = routes_.try_emplace(to.ip);
  if (!is_new) return route->second;
  if (!interfaces_) interfaces_ = list_interfaces();
  std::optional<Ip> source =
      is_wildcard(listening_) ? source_towards(to, to.is_v4() ? AF_INET : AF_INET6) : listening_.ip;
  for (const Interface& interface : interfaces_.value_or(std::vector<Interface>{})) {
    // With no route for it, a group is sent to on the first network that there is.
    if (!source && to.is_multicast() && interface.address.is_v4() == to.is_v4() && !interface.address.is_loopback())
      source = interface.address.ip;
    // All of 127.0.0.0/8 is loopback's.
    const bool loops = source && link::Address{*source}.is_loopback() && interface.address.is_loopback();
    if (interface.address.is_v4() == to.is_v4() && (interface.address.ip == source || loops))
      route->second = Interface{.address = {*source}, .index = interface.index};
  }
  return route->second;
}

void Groups::join(Group& group, unsigned interface) {
  const bool v4 = group.address.is_v4();
  if (!group.inlet) {
    const link::Address any{v4 ? link::Address::v4(INADDR_ANY, 0).ip : Ip{}, group.address.port};
    Result<UdpSocket> opened = UdpSocket::open(any, Sharing::shared);
    if (!opened) return complain("listen on", group);
    // Or it would get every group that any program has joined.
    set_option(opened->fd, IPPROTO_IP, IP_MULTICAST_ALL, 0);
    if (!v4) set_option(opened->fd, IPPROTO_IPV6, IPV6_MULTICAST_ALL, 0);
    group.inlet.emplace(std::move(*opened));
  }
  if (!group.inlet->joined.insert(interface).second) return;
  group_req request{.gr_interface = interface};
  const SocketAddress raw = SocketAddress::of(group.address, group.family());
  std::memcpy(&request.gr_group, &raw.any, raw.size());
  if (!set_struct(group.inlet->socket.fd, v4 ? IPPROTO_IP : IPPROTO_IPV6, MCAST_JOIN_GROUP, request))
    complain("join", group);
}

void Groups::listen(const std::optional<link::Address>& towards) {
  if (!towards) {
    for (Group& group : std::span(groups_).first(2)) group.inlet.reset(), group.outlet = {}, group.source.reset();
  } else if (const auto interface = interface_towards(*towards)) {
    join(lan_group(*towards), interface->index);
  }
}

void Groups::open_outlet(Group& group, const Interface& interface) {
  group.source = interface.address.ip;
  Fd fd = open_udp(group.family());
  const auto index = static_cast<int>(interface.index);
  const bool aimed = group.address.is_v4()
                         ? set_struct(fd, IPPROTO_IP, IP_MULTICAST_IF, ip_mreqn{.imr_ifindex = index}) &&
                               set_option(fd, IPPROTO_IP, IP_MULTICAST_TTL, group.hops) &&
                               set_option(fd, IPPROTO_IP, IP_MULTICAST_LOOP, 0)
                         : set_option(fd, IPPROTO_IPV6, IPV6_MULTICAST_IF, index) &&
                               set_option(fd, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, group.hops) &&
                               set_option(fd, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
  // Members report to the address that the cast comes from.
  const SocketAddress own = SocketAddress::of(interface.address, group.family());
  group.outlet = aimed && ::bind(fd.get(), &own.any, own.size()) == 0 ? std::move(fd) : Fd();
}

const link::Address& Groups::aim(cast::Scope scope, const link::Address& towards) {
  Group& group = scope == cast::Scope::lan ? lan_group(towards) : groups_.back();
  const std::optional<Interface> interface = interface_towards(scope == cast::Scope::lan ? towards : group.address);
  if (!interface) group.outlet = {}, group.source.reset();
  if (interface && group.source != interface->address.ip) open_outlet(group, *interface);
  return group.address;
}

void Groups::send(const link::Address& to, ByteView datagram) {
  for (const Group& group : groups_) {
    if (group.address != to || !group.outlet) continue;
    const SocketAddress raw = SocketAddress::of(to, group.family());
    ::sendto(group.outlet.get(), datagram.data(), datagram.size(), 0, &raw.any, raw.size());
  }
}

std::size_t Groups::receive(std::size_t datagrams_max, const Deliver& deliver) {
  const Deliver casts_only = [&](Time at, const link::Address& from, ByteSpan datagram, const link::Local& /*local*/) {
    if (link::is_of_cast(datagram)) deliver(at, from, datagram, {});
  };
  std::size_t count = 0;
  for (Group& group : groups_) count += group.inlet ? group.inlet->receiver.receive(datagrams_max, casts_only) : 0;
  return count;
}

// A satellite receiver is often on an interface by which nothing is sent, so the routed group is joined on all.
void Groups::poll(Time now) {
  if (now < renew_at_) return;
  renew_at_ = now + kRenewEvery;
  interfaces_.reset();
  routes_.clear();
  Group& routed = groups_.back();
  if (!routed.address.is_multicast()) return;
  for (const Interface& interface : list_interfaces().value_or(std::vector<Interface>{})) {
    if (interface.address.is_v4() == routed.address.is_v4() &&
        interface.address.is_loopback() == listening_.is_loopback())
      join(routed, interface.index);
  }
}

}  // namespace kestrel::host
