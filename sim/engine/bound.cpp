#include "sim/engine/bound.hpp"

#include <cmath>
#include <limits>

namespace kestrel::sim {

namespace {

constexpr double kUnlimited = std::numeric_limits<double>::infinity();
constexpr double kFullPacketMbit = 1500 * 8e-6;

LinkSpec best_of(LinkSpec link, const std::vector<EventSpec>& events, std::vector<std::uint32_t> EventSpec::*targets,
                 std::uint32_t index) {
  using L = LinkSpec;
  LinkSpec best = link;
  const auto grant = [&] {
    for (const auto rate : {&L::up_mbit, &L::down_mbit, &L::medium_mbit}) {
      best.*rate = link.*rate > 0 ? std::max(best.*rate, link.*rate) : kUnlimited;
    }
    best.multicast_mbit =
        std::max(best.multicast_mbit, link.multicast_mbit > 0 ? link.multicast_mbit : best.medium_mbit);
    best.queue_ms = std::max(best.queue_ms, link.queue_ms);
    for (const auto cost : {&L::loss_percent, &L::multicast_loss_percent, &L::packet_us, &L::dtim_ms}) {
      best.*cost = std::min(best.*cost, link.*cost);
    }
    for (const auto gain : {&L::policer, &L::wired}) best.*gain = best.*gain || link.*gain;
    for (const auto cost : {&L::one_way, &L::multicast_to_unicast, &L::access_point})
      best.*cost = best.*cost && link.*cost;
  };
  grant();
  for (const EventSpec& event : events) {
    if (event.to.empty() || std::ranges::count(event.*targets, index) == 0) continue;
    for (const LinkChange& change : event.to) change.apply(link);
    grant();
  }
  return best;
}

double bucket_s(const LinkSpec& link) { return link.policer ? link.queue_ms / 1e3 : 0; }

}  // namespace

void Bounds::Supply::add(const LinkSpec& link, double useful_share) {
  if (useful_share > 0 && !link.one_way) mbit += link.up_mbit * useful_share;
  head_start_s = std::max(head_start_s, bucket_s(link));
}

void Bounds::Audience::add(double survival) {
  best = std::max(best, survival);
  all_miss *= 1 - survival;
}

Bounds::Bounds(const Scenario& scenario, Cargo cargo)
    : scenario_(scenario),
      cargo_(std::move(cargo)),
      cargo_mbit_(cargo_.bytes * 8e-6),
      holds_(scenario.hosts.size()),
      finishes_(scenario.hosts.size()),
      own_(scenario.hosts.size()) {
  for (const HostSpec& host : scenario.hosts) {
    hosts_.push_back(best_of(host.link, scenario.events, &EventSpec::hosts, hosts_.size()));
  }
  for (const std::uint32_t host : cargo_.holders) holds_[host] = true;
  for (const std::uint32_t host : scenario.finishers()) finishes_[host] = true;
  survey_sites();
  bound_each_peer();
  bound_many_copies();
}

void Bounds::survey_sites() {
  for (const SiteSpec& site : scenario_.sites) {
    sites_.push_back({best_of(site.link, scenario_.events, &EventSpec::sites, sites_.size())});
  }
  const std::vector<std::uint32_t> places = scenario_.chain_places();
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    if (scenario_.hosts[host].role == Role::bystander) continue;
    Place& site = sites_[scenario_.hosts[host].site];
    site.hosts.push_back(host);
    site.chain_place = places[host];
    site.waits = site.waits || finishes_[host];
    if (holds_[host]) site.holds = true, site.holders_mbit = kUnlimited;
    if (!holds_[host]) site.audience.add(hosts_[host].survival());
  }
  for (std::uint32_t index = sites_.size(); index-- > 0;) {  // a region comes before the sites in it
    Place& site = sites_[index];
    site.holders_mbit = site.link.one_way ? 0 : std::min(site.holders_mbit, site.link.up_mbit);
    if (!scenario_.sites[index].region) continue;
    Place& region = sites_[*scenario_.sites[index].region];
    region.holds = region.holds || site.holds;
    region.waits = region.waits || site.waits;
    region.holders_mbit += site.holders_mbit;
    region.audience.add(site.link.survival() * site.audience.chance(routed()));
  }
}

void Bounds::bound_each_peer() {
  const Bound sources = sources_bound();
  std::vector<Bound> way_in(sites_.size(), sources);
  for (std::uint32_t site = 0; site < sites_.size(); ++site) {
    if (const auto region = scenario_.sites[site].region) way_in[site] = way_in[*region];
    if (sites_[site].waits && !sites_[site].holds) way_in[site].raise(way_in_bound(site));
    std::map<double, double> airtimes;
    for (const std::uint32_t peer : sites_[site].hosts) {
      if (!finishes_[peer]) continue;
      const HostSpec& spec = scenario_.hosts[peer];
      const double start_s = std::max(spec.start_s, cargo_.from_s);
      own_[peer] = {downlink_seconds(hosts_[peer], spec.recording, hosts_[peer].survival(), start_s),
                    "a peer's downlink"};
      own_[peer].raise(way_in[site]);
      own_[peer].raise(medium_bound(peer, airtimes));
      fleet_.raise(own_[peer]);
    }
  }
}

Bound Bounds::sources_bound() const {
  Supply supply;
  Audience all;
  Audience in_multicast_range;
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    if (holds_[host]) supply.add(hosts_[host]);
    if (holds_[host] || scenario_.hosts[host].role == Role::bystander) continue;
    all.add(hosts_[host].survival());
    if (routed() || (scenario_.multicast == Multicast::site && sites_[scenario_.hosts[host].site].holds)) {
      in_multicast_range.add(hosts_[host].survival());
    }
  }
  return {seconds(supply, 1 / std::max(all.chance(false), in_multicast_range.chance(true))), "the sources' uplinks"};
}

Bound Bounds::way_in_bound(std::uint32_t site) const {
  const SiteSpec& spec = scenario_.sites[site];
  const Place& place = sites_[site];
  Bound bound{downlink_seconds(place.link, spec.recording, entry_chance(site), cargo_.from_s), "a site's downlink"};

  Supply from_holders;
  for (const std::uint32_t holder : cargo_.holders) {
    if (scenario_.encloses(scenario_.hosts[holder].site, site)) from_holders.mbit = kUnlimited;
  }
  Supply from_others = supply_from_region(spec.region);
  from_others.mbit *= place.link.survival();
  for (std::uint32_t other = 0; other < sites_.size(); ++other) {
    const LinkSpec& link = sites_[other].link;
    if (can_feed(other, site)) from_others.add(link, std::min(link.survival(), place.link.survival()));
    const auto around = scenario_.sites[other].region;
    if (sites_[other].holds && !scenario_.encloses(other, site) && (!around || scenario_.encloses(*around, site))) {
      from_holders.mbit += sites_[other].holders_mbit;
      from_holders.head_start_s = std::max(from_holders.head_start_s, bucket_s(link));
    }
  }
  bound.raise({seconds(from_holders), "the source sites' uplinks"});
  bound.raise({seconds(from_others, 1 / place.audience.chance(routed())), "the other sites' uplinks"});
  return bound;
}

// A peer shares the medium with those that hear at least as well. `airtimes` keeps the site's answers, by survival.
Bound Bounds::medium_bound(std::uint32_t peer, std::map<double, double>& airtimes) const {
  const std::uint32_t site = scenario_.hosts[peer].site;
  const double survival = hosts_[peer].survival();
  if (std::isinf(sites_[site].link.medium_mbit) || hosts_[peer].wired || survival <= 0) return {};
  const Channel channel = channel_of(site);
  if (!airtimes.contains(survival)) {
    std::map<double, std::uint32_t> listeners;
    for (const std::uint32_t host : sites_[site].hosts) {
      const LinkSpec& link = hosts_[host];
      if (finishes_[host] && !link.wired && link.survival() >= survival) ++listeners[link.survival()];
    }
    airtimes[survival] = least_airtime_s(channel, listeners);
  }
  Bound bound{cargo_.from_s + airtimes[survival], "a site's shared medium"};
  const double start_s = std::max(scenario_.hosts[peer].start_s, cargo_.from_s);
  bound.raise(
      {start_s + std::min(channel.unicast_s, channel.multicast_s) / survival, "a peer's copy on its site's medium"});
  return bound;
}

Channel Bounds::channel_of(std::uint32_t site) const {
  const Place& place = sites_[site];
  const LinkSpec& link = place.link;
  const double overhead_s = cargo_mbit_ / kFullPacketMbit * link.packet_us / 1e6;
  Channel channel{cargo_mbit_ / link.medium_mbit + overhead_s, cargo_mbit_ / link.multicast_mbit + overhead_s};
  if (scenario_.multicast != Multicast::none && !link.multicast_to_unicast) {
    channel.multicast_survival = 1 - link.multicast_loss_percent / 100;
  }
  const bool has_wire = std::ranges::any_of(place.hosts, [&](std::uint32_t host) { return hosts_[host].wired; });
  if (!routed() && !place.holds && !has_wire) channel.entry_survival = place.audience.best;
  if (link.access_point && !has_wire) {
    if (!routed()) channel.multicast_s += channel.unicast_s;  // it first goes up to the access point
    channel.outside_copies_per_s = link.down_mbit * link.survival() / cargo_mbit_;
  }
  channel.beacons = cargo_mbit_ / kFullPacketMbit / kPacketsPerBeacon;
  channel.beacon_s = link.dtim_ms / 1e3;
  return channel;
}

void Bounds::bound_many_copies() {
  Supply all;
  Supply dialable;
  double copies = 0;
  double copies_to_changing = 0;  // behind a port-changing NAT, a host can only meet those that have no NAT
  bool holders_dialable = true;
  for (std::uint32_t site = 0; site < sites_.size(); ++site) {
    const NatKind site_nat = scenario_.sites[site].nat.kind;
    if (site_nat == NatKind::port_changing && sites_[site].waits) copies_to_changing += 1 / entry_chance(site);
    for (const std::uint32_t host : sites_[site].hosts) {
      const NatKind own_nat = scenario_.hosts[host].nat.kind;
      const bool open = own_nat == NatKind::none && site_nat == NatKind::none;
      all.add(hosts_[host]);
      if (open) dialable.add(hosts_[host]);
      holders_dialable = holders_dialable && (open || !holds_[host]);
      if (finishes_[host]) copies += 1 / hosts_[host].survival();
      if (finishes_[host] && own_nat == NatKind::port_changing) copies_to_changing += 1 / hosts_[host].survival();
    }
  }
  if (scenario_.multicast == Multicast::none) fleet_.raise({seconds(all, copies), "all hosts' uplinks"});
  if (routed()) return;
  if (holders_dialable) fleet_.raise({seconds(dialable, copies_to_changing), "the dialable hosts' uplinks"});

  // The sites of one region, or of none, are fed by each other and by the region.
  std::map<std::optional<std::uint32_t>, std::pair<Supply, double>> levels;
  for (std::uint32_t site = 0; site < sites_.size(); ++site) {
    const auto region = scenario_.sites[site].region;
    auto& [supply, crossings] = levels.try_emplace(region, supply_from_region(region), 0).first->second;
    supply.add(sites_[site].link);
    if (sites_[site].waits && !sites_[site].holds) crossings += 1 / entry_chance(site);
  }
  for (const auto& [region, level] : levels) fleet_.raise({seconds(level.first, level.second), "all sites' uplinks"});
}

Bounds::Supply Bounds::supply_from_region(std::optional<std::uint32_t> region) const {
  if (!region) return {};
  const Place& place = sites_[*region];
  // Its own hosts are behind no link, and a recording may be above its mean for the whole run.
  if (!place.hosts.empty() || scenario_.sites[*region].recording.trace) return {kUnlimited};
  return {place.link.down_mbit * place.link.survival(), bucket_s(place.link)};
}

double Bounds::entry_chance(std::uint32_t site) const {
  double cleanest = scenario_.sites[site].region ? 1 : 0;
  for (std::uint32_t other = 0; other < sites_.size() && cleanest < 1; ++other) {
    if (can_feed(other, site)) cleanest = std::max(cleanest, sites_[other].link.survival());
  }
  return std::min(cleanest, sites_[site].link.survival()) * sites_[site].audience.chance(routed());
}

bool Bounds::can_feed(std::uint32_t other, std::uint32_t site) const {
  if (other == site || scenario_.sites[other].region != scenario_.sites[site].region) return false;
  const auto is_earlier = [&](std::uint32_t holder) {
    return sites_[scenario_.hosts[holder].site].chain_place < sites_[site].chain_place;
  };
  const bool in_chain = scenario_.chain == Chain::sites && !sites_[other].hosts.empty() &&
                        std::ranges::all_of(cargo_.holders, is_earlier);
  return !in_chain || sites_[other].chain_place + 1 == sites_[site].chain_place;
}

double Bounds::seconds(const Supply& supply, double copies) const {
  if (copies == 0) return 0;
  if (std::isinf(copies) || supply.mbit <= 0) return kUnlimited;
  return cargo_.from_s + std::max(0.0, cargo_mbit_ * copies / supply.mbit - supply.head_start_s);
}

double Bounds::downlink_seconds(const LinkSpec& link, const Recording& recording, double chance, double from_s) const {
  const double at_mean_rate_s = seconds({link.down_mbit, bucket_s(link)}, 1 / chance) - cargo_.from_s;
  if (!recording.trace || at_mean_rate_s <= 0 || std::isinf(at_mean_rate_s)) return from_s + at_mean_rate_s;
  using Seconds = std::chrono::duration<double>;
  const netem::Trace& trace = *recording.trace;
  const auto work = trace.work_by(recording.from + Seconds{from_s}) + Seconds{at_mean_rate_s};
  return Seconds{trace.time_of(work) - recording.from}.count();
}

}  // namespace kestrel::sim
