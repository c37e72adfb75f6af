#include "app/host/groups.hpp"

#include <sys/socket.h>

#include "app/host/routes.hpp"
#include "core/crypto/hash.hpp"

namespace kestrel::host {
namespace {

constexpr int kRoutedHops = 32;
constexpr std::uint64_t kStrayDropsMax = 20;  // between two looks. More than that is a stream

}  // namespace

Groups::Groups(Settings settings) : settings_(std::move(settings)) {
  auto& [v4, v6, routed] = groups_;
  // The top of 239.255.0.0/16 is assigned to other protocols.
  const crypto::Hash hash = crypto::hmac(settings_.fleet_secret, as_bytes("kestrel cast 1 group"));
  v4.address = link::Address::v4(0xefff0000 | hash[0] % 254 << 8 | hash[1], kSharedPort);
  v6.address = {{0xff, 0x14}, kSharedPort};  // one of link scope could be bound to on only one interface
  std::ranges::copy(ByteView(hash).first(8), v6.address.ip.begin() + 8);
  routed.address = settings_.routed.value_or(link::Address{});
  routed.routed = true;
  routed.wanted = settings_.routed.has_value();
  tend_inlet(routed);
}

// A satellite receiver is often on an interface that has no address, and by which nothing is sent.
std::vector<Interface> Groups::interfaces_of(const Group& group) {
  const link::Address& listening = settings_.listening;
  if (!interfaces_) interfaces_ = list_interfaces();
  std::vector<Interface> fit = interfaces_.value_or(std::vector<Interface>{});
  std::erase_if(fit, [&](const Interface& one) {
    if (one.loopback || listening.is_loopback()) return one.loopback != listening.is_loopback();
    if (group.routed) return !settings_.routed_interface.empty() && one.name != settings_.routed_interface;
    return !one.multicasts || !(is_wildcard(listening) ? !one.subnets.empty() : one.has(listening));
  });
  return fit;
}

// ---- Hearing ----

void Groups::listen(bool on) {
  const link::Address& listening = settings_.listening;
  for (Group& group : std::span(groups_).first(2)) {
    const bool wanted = on && (listening.ip == Ip{} || listening.is_v4() == group.address.is_v4());
    if (std::exchange(group.wanted, wanted) != wanted) tend_inlet(group);
  }
}

void Groups::tend_inlet(Group& group) {
  group.inlet_trouble.clear();
  if (!group.wanted) {
    closed_drops_ += group.inlet ? group.inlet->socket().drops() : 0;
    group.inlet.reset();
    group.outlets.clear();
    return;
  }
  const auto join = [&]() -> Status {
    if (!group.inlet) group.inlet.emplace(KESTREL_TRY(UdpSocket::open(group.address, Sharing::shared)));
    const std::vector<Interface> interfaces = interfaces_of(group);
    if (interfaces.empty() && group.routed && !settings_.routed_interface.empty())
      return failure(Error::Kind::not_found, "--multicast-interface {} is missing or down", settings_.routed_interface);
    return group.inlet->join_on(interfaces);
  };
  const Status joined = join();
  // Many machines have IPv6 turned off, and lose nothing by it.
  if (!joined && (group.routed || group.address.is_v4())) group.inlet_trouble = joined.error().message;
}

// No program can hear what the kernel drops, so all that can be done is to say so.
void Groups::watch_reverse_path(Group& group) {
  const bool deaf = group.inlet && group.inlet->silent() && group.address.is_v4();
  const auto before = std::exchange(reverse_path_drops_, deaf ? std::optional(reverse_path_drops()) : std::nullopt);
  if (!before || reverse_path_drops_ <= *before + kStrayDropsMax) return;
  group.inlet_trouble = fmt::format(
      "nothing arrives from {}, and the system's reverse-path filter (rp_filter) is dropping packets. Give the "
      "receiving interface a route to the sender: ip route add SENDER dev INTERFACE",
      group.address.text());
}

void Groups::add_receivers(std::vector<UdpReceiver*>& to) {
  for (Group& group : groups_) {
    if (group.inlet) to.push_back(&group.inlet->receiver());
  }
}

// ---- Sending ----

std::optional<Groups::Way> Groups::find_lan_way(const Group& group, const link::Address& towards) {
  const std::vector<Interface> fit = interfaces_of(group);
  if (fit.empty()) return std::nullopt;
  if (!is_wildcard(settings_.listening)) return Way{fit.front().index, settings_.listening.ip};
  const std::optional<unsigned> index = interface_towards(towards);
  const std::optional<Ip> source = source_towards(towards, group.family());
  if (!index || !source || std::ranges::count(fit, *index, &Interface::index) == 0) return std::nullopt;
  return Way{*index, *source};
}

// It never guesses among several networks, since a broadcast would fill the wrong one for as long as it runs.
std::optional<Groups::Way> Groups::find_routed_way(Group& group) {
  std::vector<Interface> fit = interfaces_of(group);
  const auto narrow = [&](const auto& is_meant) {
    if (std::ranges::any_of(fit, is_meant)) std::erase_if(fit, std::not_fn(is_meant));
  };
  narrow([&](const Interface& one) { return one.has(settings_.listening); });
  narrow([routed = interface_towards(group.address)](const Interface& one) { return one.index == routed; });
  routed_outlet_ = fit.size() == 1 ? fit.front().name : "";
  if (fit.size() == 1) return Way{fit.front().index, is_wildcard(settings_.listening) ? Ip{} : settings_.listening.ip};
  fail_to_send(group, fmt::format("no route says by which interface to send to {}. Name it with --multicast-interface",
                                  group.address.text()));
  return std::nullopt;
}

std::optional<Groups::Way> Groups::way_to(Group& group, const link::Address& towards) {
  const auto [known, is_new] = ways_.try_emplace(group.routed ? group.address.ip : towards.ip);
  if (is_new) known->second = group.routed ? find_routed_way(group) : find_lan_way(group, towards);
  return known->second;
}

// By name, so that an interface which is made anew keeps its cast.
cast::NetworkId Groups::network_of(const link::Address& address) {
  const std::optional<Way> way = way_to(lan_group(address), address);
  if (!way || !interfaces_) return 0;
  return std::hash<std::string>{}(std::ranges::find(*interfaces_, way->first, &Interface::index)->name);
}

const link::Address& Groups::aim(cast::Scope scope, const link::Address& towards) {
  Group& group = scope == cast::Scope::routed ? groups_.back() : lan_group(towards);
  group.way = way_to(group, towards);
  return group.address;
}

Result<UdpSocket> Groups::open_outlet(const Group& group, const Way& way) {
  const bool is_v4 = group.address.is_v4();
  UdpSocket socket =
      KESTREL_TRY(UdpSocket::open(is_v4 && way.second == Ip{} ? link::Address::v4(0, 0) : link::Address{way.second}));
  const Fd& fd = socket.fd;
  allow_fragments(fd.get(), true);  // a cast has one size for all its paths
  const int index = static_cast<int>(way.first), hops = group.routed ? kRoutedHops : 1;
  const ip_mreqn interface {
    .imr_ifindex = index
  };
  const bool aimed = is_v4 ? ::setsockopt(fd.get(), IPPROTO_IP, IP_MULTICAST_IF, &interface, sizeof interface) == 0 &&
                                 set_option(fd, IPPROTO_IP, IP_MULTICAST_TTL, hops) &&
                                 set_option(fd, IPPROTO_IP, IP_MULTICAST_LOOP, 0)
                           : set_option(fd, IPPROTO_IPV6, IPV6_MULTICAST_IF, index) &&
                                 set_option(fd, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, hops) &&
                                 set_option(fd, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
  // Once it is connected, nobody can send to it.
  if (aimed && connect_to(fd, socket.family, group.address)) return socket;
  return system_failure("send to the multicast group", group.address.text());
}

std::shared_ptr<UdpSender> Groups::sender_to(const link::Address& to) {
  const auto group = std::ranges::find(groups_, to, &Group::address);
  if (group == groups_.end() || !group->way) return nullptr;
  auto outlet = group->outlets.find(*group->way);
  if (outlet == group->outlets.end()) {
    Result<UdpSocket> opened = open_outlet(*group, *group->way);
    if (!opened) return fail_to_send(*group, opened.error().message), nullptr;
    outlet = group->outlets.emplace(*group->way, std::make_shared<Outlet>(std::move(*opened))).first;
  }
  return {outlet->second, &outlet->second->sender};
}

void Groups::flush(Time now) {
  for (Group& group : groups_) {
    for (auto& [way, outlet] : group.outlets) outlet->sender.flush(now);
  }
}

void Groups::take_refusals(Group& group) {
  for (auto& [way, outlet] : group.outlets) {
    if (const auto why = outlet->sender.take_refusal())
      return fail_to_send(group, fmt::format("cannot send to the multicast group {}: {}", group.address.text(), *why));
  }
}

void Groups::fail_to_send(Group& group, std::string trouble) {
  group.outlet_trouble = std::move(trouble);
  group.outlets.clear();
  failed_ = true;
}

// ---- Both ----

Time Groups::poll(Time now) {
  for (Group& group : groups_) take_refusals(group);
  if (now >= looked_at_ + (failed_ ? kLookAfterFailure : kLookEvery)) {
    looked_at_ = now;
    interfaces_.reset();
    ways_.clear();
    for (Group& group : groups_) {
      tend_inlet(group);
      if (!failed_) group.outlet_trouble.clear();
    }
    failed_ = false;
    watch_reverse_path(groups_.back());
  }
  Time due = kNever;
  for (Group& group : groups_) {
    if (group.inlet) due = std::min({due, group.inlet->poll(now), looked_at_ + kLookEvery});
  }
  return due;
}

int Groups::fd(std::size_t group) const {
  const std::optional<GroupInlet>& inlet = groups_.at(group).inlet;
  return inlet ? inlet->socket().fd.get() : -1;
}

std::uint64_t Groups::drops() const {
  std::uint64_t sum = closed_drops_;
  for (const Group& group : groups_) sum += group.inlet ? group.inlet->socket().drops() : 0;
  return sum;
}

std::string Groups::trouble() const {
  for (const Group& group : groups_) {
    if (!group.inlet_trouble.empty()) return group.inlet_trouble;
    if (!group.outlet_trouble.empty()) return group.outlet_trouble;
  }
  return "";
}

}  // namespace kestrel::host
