#include "app/host/uplinks.hpp"

#include "app/host/routes.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kLookEvery = 2s, kAskEvery = 30s;
// Of a lone uplink, which the system uses whatever this peer knows.
constexpr Duration kLookAloneEvery = 10s, kAskAloneEvery = 5min;
// Of the ranges for documentation, which only a default route leads to. Nothing is sent there.
const std::array kAnywhere{link::Address::v4(0xc0000201, 0), link::Address{{0x20, 0x01, 0x0d, 0xb8}}};

bool is_in(const Interface::Subnet& subnet, const link::Address& address) {
  for (std::size_t i = address.is_v4() ? 12 : 0; i < address.ip.size(); ++i) {
    if (((address.ip[i] ^ subnet.own.ip[i]) & subnet.netmask.ip[i]) != 0) return false;
  }
  return address.is_v4() == subnet.own.is_v4();
}

}  // namespace

bool Uplinks::poll(Time now) {
  const bool is_due = now >= looked_at_ + (is_wildcard(listen_) ? kLookEvery : kLookAloneEvery);
  if (!is_due && !question_) return false;
  if (is_due) {
    looked_at_ = now;
    look();
  }
  ask_network_manager(now);
  std::vector<node::Uplink> known;
  for (const Interface& each : interfaces_) {
    const bool is_known = is_metered_ && is_metered_->contains(each.name);
    if (is_known || named_.contains(each.name))
      known.push_back({static_cast<link::Way>(each.index), named_.contains(each.name) || is_metered_->at(each.name)});
  }
  if (!known.empty() && known.front().way != static_cast<link::Way>(interfaces_.front().index)) known.clear();
  if (!has_choice_ || known.size() < 2) known.assign(!known.empty() && known.front().metered ? 1 : 0, {0, true});
  return std::exchange(all_, known) != known;
}

void Uplinks::look() {
  beyond_.clear();
  const std::set<std::string> routes = interfaces_with_default_routes();
  // Listing the interfaces costs far more than reading the routes.
  const bool is_settled = routes.size() < 2 && (!interfaces_.empty() || (named_.empty() && routes.empty()));
  if (std::exchange(routes_, routes) == routes && is_settled) return;
  const std::vector<Interface> present = list_interfaces().value_or(std::vector<Interface>{});
  interfaces_.clear();
  has_choice_ = false;
  if (!is_wildcard(listen_)) {
    std::ranges::copy_if(present, std::back_inserter(interfaces_),
                         [&](const auto& it) { return it.has({listen_.ip}); });
    return;
  }
  const auto chosen =
      std::ranges::find(present, interface_towards(kAnywhere[0]).value_or(interface_towards(kAnywhere[1]).value_or(0)),
                        &Interface::index);
  // Nothing may bypass a VPN. One of those either has no default route of the usual kind, or is a tunnel.
  if (chosen == present.end() || !routes.contains(chosen->name)) {
    std::ranges::copy_if(present, std::back_inserter(interfaces_), [&](const Interface& it) {
      return routes.empty() ? named_.contains(it.name) : routes.contains(it.name);
    });
    return;
  }
  interfaces_ = {*chosen};
  std::ranges::copy_if(present, std::back_inserter(interfaces_), [&](const Interface& it) {
    return routes.contains(it.name) && it.index != chosen->index && (chosen->broadcasts || !it.broadcasts);
  });
  has_choice_ =
      interfaces_.size() > 1 && std::ranges::max(interfaces_, {}, &Interface::index).index < link::kSecondPath;
}

// Each device has two lines, such as "wlan0" and "yes (guessed)". Without NetworkManager, none is metered.
void Uplinks::ask_network_manager(Time now) {
  if (question_ && question_->has_ended()) {
    const std::vector<std::string> lines = question_->read_lines();
    question_->wait();
    is_metered_ = asked_about_;
    for (std::size_t i = 1; i < lines.size(); ++i) {
      if (lines[i].starts_with("yes")) (*is_metered_)[lines[i - 1]] = true;
    }
    question_.reset();
  }
  const auto is_new = [&](const Interface& it) { return !asked_about_.contains(it.name); };
  if (std::ranges::all_of(interfaces_, &Interface::loopback)) return;
  if (now < asked_at_ + (has_choice_ ? kAskEvery : kAskAloneEvery) && std::ranges::none_of(interfaces_, is_new)) return;
  asked_at_ = now;
  asked_about_.clear();
  for (const Interface& each : interfaces_) asked_about_[each.name] = false;
  question_.reset();
  Result<Child> started = Child::start({.arguments = {"/usr/bin/env", "LC_ALL=C", "nmcli", "--get-values",
                                                      "GENERAL.DEVICE,GENERAL.METERED", "device", "show"},
                                        .capture_output = true,
                                        .error_file = "/dev/null"});
  if (started) question_.emplace(std::move(*started));
}

bool Uplinks::is_beyond(const link::Address& to) const {
  const auto by = std::ranges::find(interfaces_, interface_towards(to).value_or(0), &Interface::index);
  return by != interfaces_.end() && to.is_unicast() && !to.is_link_local() &&
         (!by->broadcasts ||
          std::ranges::none_of(by->subnets, [&](const Interface::Subnet& it) { return is_in(it, to); }));
}

std::optional<link::Address> Uplinks::steer(const link::Local& from, const link::Address& to) {
  if (to.way == link::kSecondPath || (to.way == 0 && all_.size() < 2)) return to.by(0);
  const auto [known, is_new] = beyond_.try_emplace(to.ip);
  if (is_new) known->second = is_beyond(to);
  if (!known->second) return to.way == 0 ? std::optional(to) : std::nullopt;
  // A reply leaves where its question came in, or the provider would drop it.
  for (const Interface& each : interfaces_) {
    if (each.has({from.ip})) return to.by(static_cast<link::Way>(each.index));
  }
  return to.way != 0 || used_ == all_.front().way ? to : to.by(used_);
}

std::string Uplinks::note() const {
  const auto used = std::ranges::find(all_, used_, &node::Uplink::way);
  if (used == all_.end() || used == all_.begin()) return "";
  const std::string& name = std::ranges::find(interfaces_, used_, &Interface::index)->name;
  if (used->metered)
    return fmt::format("reaches the fleet by {}, which is metered, since no other uplink answers", name);
  return fmt::format("reaches the fleet by {}, since {} {}", name, interfaces_.front().name,
                     all_.front().metered ? "is metered" : "stopped answering");
}

}  // namespace kestrel::host
