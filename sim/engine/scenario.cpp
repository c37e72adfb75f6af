#include "sim/engine/scenario.hpp"

#include <map>

namespace kestrel::sim {

namespace {

bool takes_away(Action action) {
  using enum Action;
  return action == kill || action == power || action == pause || action == cut;
}

}  // namespace

void LinkChange::apply(LinkSpec& link) const {
  std::visit([&]<class T>(T LinkSpec::*member) { link.*member = static_cast<T>(value); }, field);
}

void Scenario::add_hosts(std::uint32_t count, HostSpec model) {
  const auto before = std::ranges::count(hosts, model.group, &HostSpec::group);
  for (std::uint32_t i = 0; i < count; ++i) {
    model.name = fmt::format("{}-{}", model.group, before + i);
    hosts.push_back(model);
  }
}

std::vector<std::uint32_t> Scenario::hosts_with(Role role) const {
  std::vector<std::uint32_t> found;
  for (std::uint32_t i = 0; i < hosts.size(); ++i) {
    if (hosts[i].role == role) found.push_back(i);
  }
  return found;
}

std::vector<std::uint32_t> Scenario::finishers() const {
  std::vector<std::uint32_t> peers = hosts_with(Role::peer);
  for (const EventSpec& event : events) {
    if (!takes_away(event.action) || event.for_s) continue;
    for (const std::uint32_t host : event.hosts) std::erase(peers, host);
  }
  return peers;
}

bool Scenario::is_away(std::uint32_t host, double at_s) const {
  return std::ranges::any_of(events, [&](const EventSpec& event) {
    const bool lasts = event.at_s <= at_s && (!event.for_s || at_s < event.at_s + *event.for_s);
    return takes_away(event.action) && lasts && std::ranges::count(event.hosts, host) > 0;
  });
}

bool Scenario::encloses(std::uint32_t outer, std::uint32_t site) const {
  return site == outer || (sites[site].region && encloses(outer, *sites[site].region));
}

std::vector<std::uint32_t> Scenario::chain_places() const {
  std::vector<std::uint32_t> places(hosts.size());
  std::map<std::uint32_t, std::uint32_t> place_of;  // each host or site
  for (std::uint32_t host = 0; chain != Chain::none && host < hosts.size(); ++host) {
    places[host] = place_of.emplace(chain == Chain::hosts ? host : hosts[host].site, place_of.size()).first->second;
  }
  return places;
}

}  // namespace kestrel::sim
