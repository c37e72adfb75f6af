#include "app/host/uplinks.hpp"

#include <fmt/format.h>

namespace kestrel::host {
namespace {

constexpr Duration kLookEvery = 2s;  // if the kernel does not tell of changes, as it never does of IPsec
constexpr Duration kHeadStart = 1500ms, kHandshakesLast = 10s;
constexpr std::size_t kAddressesMax = 16384;

// The VPN rule: only what a default route would send by a plain uplink may go by another.
bool is_movable(const link::Address& to, const std::set<unsigned>& plain) {
  return !to.is_multicast() && takes_default_route(to) && plain.contains(interface_towards(to).value_or(0)) &&
         !may_take_ipsec(to);
}

auto& remembered(auto& known, const auto& key, const auto& find_out) {
  if (const auto found = known.find(key); found != known.end()) return found->second;
  if (known.size() == kAddressesMax) known.clear();
  return known[key] = find_out();
}

}  // namespace

bool Uplinks::poll(Time now, bool fd_is_ready) {
  const bool looks = fd_is_ready || now >= look_at_;
  if (looks) look(now);
  if (!manager_.poll(now) && !looks && !is_stale_) return false;
  is_stale_ = false;
  weigh();
  choose();
  if (has_several_) look_at_ = std::min(look_at_, now + kLookEvery);
  return true;
}

void Uplinks::look(Time now) {
  drain(watch_);
  routes_.clear();
  std::optional<std::vector<Interface>> present = list_interfaces(false);
  look_at_ = watch_ && present ? kNever : now + kLookEvery;
  if (!present) return;
  ways_out_ = ways_out();
  links_.clear();
  std::map<std::string, std::string> networks;
  for (Interface& each : *present) {
    Link& link = links_.emplace_back(Link{std::move(each)});
    std::set<std::string> marks;
    for (const WayOut& way : ways_out_) {
      if (way.is_default && way.interface == link.name) link.is_uplink = true, marks.insert(way.router);
    }
    for (auto [own, netmask] : link.subnets) {
      if (!own.is_v4()) std::ranges::fill(std::span(own.ip).last(8), 0);  // that half changes every day
      if (!link.loopback && !own.is_link_local()) marks.insert(own.text());
    }
    if (!marks.empty() && !listen_.is_loopback())
      networks[link.name] = fmt::format("{} {} {}", link.index, link.running, fmt::join(marks, " "));
  }
  manager_.set_networks(now, networks);
}

// A tunnel is as metered as what may lie beneath: the best other uplink of each family, and those with a route to what
// may be its server. A tap or PPP device with a default route needs such a route for its own packets, or it is a link
// of its own.
void Uplinks::weigh() {
  plain_.clear();
  movable_.clear();
  has_several_ = std::ranges::count_if(links_, &Link::is_uplink) > 1;
  for (Link& link : links_) {
    const NetworkManager::Word word = manager_.word_on(link.name);
    link.awaited = word.awaited && !named_.contains(link.name);
    link.metered = named_.contains(link.name) || word.metered || (word.awaited && (is_wary_ || has_several_));
    link.may_be_tunnel = link.known_kind != Interface::Kind::plain && !word.is_dialled;
    if (link.is_uplink && !link.may_be_tunnel) plain_.insert(link.index);
  }
  const std::vector<Link> alone = links_;
  for (Link& link : links_) {
    if (!link.may_be_tunnel) continue;
    bool is_carried = link.known_kind == Interface::Kind::tunnel || !link.is_uplink, metered = false;
    std::set<bool> has_best;  // by WayOut::is_v4
    for (const WayOut& way : ways_out_) {
      const auto other = std::ranges::find(alone, way.interface, &Link::name);
      if (other == alone.end() || other->index == link.index || (way.is_default && has_best.contains(way.is_v4)))
        continue;
      if (way.is_default && !other->may_be_tunnel && other->running) has_best.insert(way.is_v4);
      is_carried |= !way.is_default;
      metered |= other->metered;
    }
    link.metered |= is_carried && metered;
  }
  has_metered_ = std::ranges::any_of(links_, &Link::metered);
}

void Uplinks::choose() {
  const link::Address& anywhere = kAnywhere.at(interface_towards(kAnywhere[0]) ? 0 : 1);
  const Link* first = find(interface_towards(anywhere).value_or(0));
  all_.clear();
  if (first != nullptr && is_wildcard(listen_) && !first->awaited && has_several_ && is_movable(anywhere, plain_)) {
    for (const Link& link : links_) {
      if (link.index >= link::kSecondPath || (&link != first && (!link.is_uplink || !link.running || link.awaited)))
        continue;
      all_.insert(&link == first ? all_.begin() : all_.end(), {static_cast<link::Way>(link.index), link.metered});
    }
    if (all_.size() > 1 && all_.front().way == first->index) return;
  }
  const bool metered = first != nullptr || !is_wildcard(listen_)
                           ? carrier({}, anywhere).metered
                           : std::ranges::any_of(links_, [&](const Link& it) { return named_.contains(it.name); });
  all_.assign(metered ? 1 : 0, {0, true});
}

const Uplinks::Link* Uplinks::find(unsigned index) const {
  const auto found = std::ranges::find(links_, index, &Link::index);
  return found == links_.end() ? nullptr : &*found;
}

std::optional<Route> Uplinks::route(const Ip& from, const link::Address& to) const {
  return remembered(routes_, std::pair(from, to.ip), [&] {
    const std::optional<Route> found = route_to(to, {from});
    return found || listen_.is_loopback() ? found : route_to(to);  // it may no longer have that address
  });
}

std::optional<link::Address> Uplinks::steer(const link::Local& from, const link::Address& to) const {
  if (to.way == link::kSecondPath || (to.way == 0 && all_.size() < 2)) return to.by(0);
  if (!remembered(movable_, to.ip, [&] { return is_movable(to, plain_); }))
    return to.way == 0 ? std::optional(to) : std::nullopt;
  // A reply leaves where its question came in, or the provider would drop it.
  for (const node::Uplink& each : all_) {
    if (const Link* link = find(each.way); link != nullptr && link->has({from.ip})) return to.by(each.way);
  }
  return to.way != 0 || used_ == all_.front().way ? to : to.by(used_);
}

Streams::Chooser Uplinks::chooser() const {
  if (all_.size() < 2) return {};
  std::vector<node::Uplink> order = all_;
  std::ranges::stable_sort(order, {}, [&](const node::Uplink& it) { return std::pair(it.metered, it.way != used_); });
  return [order, plain = plain_](const link::Address& to, std::size_t failed) -> link::Way {
    const link::Way way = order[failed % order.size()].way;
    return is_movable(to, plain) && interface_towards(to) != way ? way : 0;
  };
}

// What comes back arrives at this machine's address, whichever way it sends. With no route to go by, it errs on the
// side of the allowance.
link::Carrier Uplinks::carrier(const link::Local& from, const link::Address& to) const {
  using Reach = link::Carrier::Reach;
  const Ip& own = is_wildcard({from.ip}) ? listen_.ip : from.ip;
  const std::optional<Route> found = route(own, to);
  const Link* link = find(to.way != 0 ? to.way : found ? found->interface : 0);
  bool metered = link != nullptr ? link->metered : has_metered_ && is_wildcard({own});
  if (has_metered_ && !(found && found->is_local && !to.is_loopback()))
    metered |= std::ranges::any_of(links_, [&](const Link& it) { return it.metered && it.has({own}); });
  const bool is_tunnel = link != nullptr && link->known_kind == Interface::Kind::tunnel;
  const bool is_routed = (found && found->by_router) || (link != nullptr && link->may_be_tunnel);
  const bool is_beyond = is_tunnel || (is_routed && to.scope() == link::Address::Scope::world);
  return {metered, is_beyond ? Reach::beyond : is_routed ? Reach::routed : Reach::lan, found ? found->mark : 0};
}

link::Carrier Uplinks::carrier_by(const std::string& interface) const {
  const auto link = std::ranges::find(links_, interface, &Link::name);
  return {link != links_.end() && link->metered, link::Carrier::Reach::beyond};
}

bool Uplinks::holds_back(Time now, const link::Local& from, const link::Address& to) {
  const auto may_be_free = [](const Link& it) { return it.is_uplink && it.awaited; };
  const bool has_free = std::ranges::count(all_, node::Uplink{used_, true}) == 0 ||
                        (has_several_ && std::ranges::any_of(links_, may_be_free));
  if (!has_metered_ || to.way != 0 || !has_free) return false;
  const link::Carrier by = carrier(from, steer(from, to).value_or(to));
  if (!by.metered || by.reach == link::Carrier::Reach::lan) return false;
  auto& [first, latest] = remembered(handshakes_, to.ip, [&] { return std::pair(now, now); });
  if (now > std::exchange(latest, now) + kHandshakesLast) first = now;
  return now < first + kHeadStart;
}

std::string Uplinks::note() const {
  const auto used = std::ranges::find(all_, used_, &node::Uplink::way);
  if (used == all_.end() || used == all_.begin()) return "";
  const std::string& name = find(used_)->name;
  if (used->metered)
    return fmt::format("reaches the fleet by {}, which is metered, since no other uplink answers", name);
  return fmt::format("reaches the fleet by {}, since {} {}", name, find(all_.front().way)->name,
                     all_.front().metered ? "is metered" : "stopped answering");
}

}  // namespace kestrel::host
