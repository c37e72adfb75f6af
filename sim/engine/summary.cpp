#include "sim/engine/summary.hpp"

#include <cmath>

namespace kestrel::sim {

namespace {

// Null unless it is finite.
Json rounded(double value, int places = 2) {
  const double scale = std::pow(10, places);
  return std::isfinite(value) ? Json(std::round(value * scale) / scale) : Json();
}
Json share_of(double part, double whole) { return rounded(part / whole, 4); }
Json milliseconds(Duration duration) { return rounded(1e3 * to_seconds(duration), 1); }

// By nearest rank, over hosts. A figure that is not a number counts as the worst.
template <class Figure>
double quantile(const std::vector<std::uint32_t>& hosts, double share, Figure figure) {
  std::vector<double> values;
  for (const std::uint32_t host : hosts) {
    const double value = figure(host);
    values.push_back(std::isnan(value) ? INFINITY : value);
  }
  std::ranges::sort(values);
  return values.empty() ? NAN : values[static_cast<std::size_t>(std::ceil(share * values.size())) - 1];
}

std::vector<Bounds> bounds_of(Simulation& fleet) {
  std::vector<Bounds> bounds;
  for (const Cargo& cargo : fleet.cargoes()) bounds.emplace_back(fleet.scenario(), cargo);
  return bounds;
}

double completed_s(Simulation& fleet, std::uint32_t host) {
  return std::max(0.0, fleet.seconds(fleet.host(host).reached.completed));
}

double own_bound_s(const std::vector<Bounds>& bounds, std::uint32_t host) {
  double longest = 0;
  for (const Bounds& each : bounds) longest = std::max(longest, each.own(host).seconds);
  return longest;
}

// The share of a peer's time that came after 99% of its packets.
double tail_share(Simulation& fleet, std::uint32_t index) {
  const Host& host = fleet.host(index);
  const double end = completed_s(fleet, index);
  return (end - std::min(end, fleet.seconds(host.reached.last_percent))) / (end - host.spec().start_s);
}

void add_packet_figures(Simulation& fleet, const std::vector<std::uint32_t>& hosts, Json& out) {
  Tally sum;
  DelayHistogram delays;
  for (const std::uint32_t host : hosts) {
    sum += fleet.host(host).tally();
    sum.control_bytes_sent -= fleet.tally_at_zero(host).control_bytes_sent;
    sum.data_bytes_sent -= fleet.tally_at_zero(host).data_bytes_sent;
    delays += fleet.network().access(host).delays;
  }
  out["useless_share"] = share_of(sum.packets.received - sum.packets.innovative, sum.packets.received);
  out["recoded_share"] = share_of(sum.packets.recoded, sum.packets.received);
  out["control_share"] = share_of(sum.control_bytes_sent, sum.data_bytes_sent);
  out["queue_delay_p50_ms"] = milliseconds(delays.quantile(0.5));
  out["queue_delay_p95_ms"] = milliseconds(delays.quantile(0.95));
}

Json describe_classes(Simulation& fleet, const std::vector<Bounds>& bounds) {
  const std::vector<std::uint32_t> finishers = fleet.scenario().finishers();
  const auto time = [&](std::uint32_t host) { return completed_s(fleet, host); };
  const auto own_bound = [&](std::uint32_t host) { return own_bound_s(bounds, host); };
  Json rows = Json::array();
  for (auto [name, hosts] : classes_of(fleet.scenario())) {
    std::erase_if(hosts, [&](std::uint32_t host) { return !std::ranges::binary_search(finishers, host); });
    if (hosts.empty()) continue;
    Json row{{"name", name},
             {"peers", hosts.size()},
             {"p50_s", rounded(quantile(hosts, 0.5, time))},
             {"last_s", rounded(quantile(hosts, 1, time))},
             {"own_bound_s", rounded(quantile(hosts, 0.5, own_bound))},
             {"worst_over_own", rounded(quantile(hosts, 1, [&](auto host) { return time(host) / own_bound(host); }))}};
    add_packet_figures(fleet, hosts, row);
    rows.push_back(std::move(row));
  }
  return rows;
}

// A queue that carried under a tenth of the mean has no real traffic, and its wait harms nobody.
Duration worst_median_wait(const std::vector<const MeteredQueue*>& queues, std::uint64_t carried_bytes) {
  Duration worst{};
  for (const MeteredQueue* queue : queues) {
    if (10 * queue->traffic.bytes * queues.size() > carried_bytes) worst = std::max(worst, queue->waits.quantile(0.5));
  }
  return worst;
}

void add_traffic_figures(Simulation& fleet, Json& out) {
  Traffic sent;
  Tally sum;
  std::vector<const MeteredQueue*> queues;
  for (const Host& host : fleet.hosts()) {
    const Access& access = fleet.network().access(host.index());
    queues.insert(queues.end(), {&access.up, &access.down});
    sent += access.up.traffic;
    sum += host.tally();
  }
  for (std::uint32_t i = 0; i < fleet.scenario().sites.size(); ++i) {
    const Site& site = fleet.network().site(i);
    queues.insert(queues.end(), {&site.up, &site.down, &site.medium});
  }
  Traffic all;
  for (const MeteredQueue* queue : queues) all += queue->traffic;
  out["dropped_percent"] = rounded(100.0 * all.dropped_bytes / (sent.bytes + sent.dropped_bytes));
  out["worst_median_wait_ms"] = milliseconds(worst_median_wait(queues, all.bytes));
  out["wire_bytes"] = sent.bytes;
  out["datagrams"] = sent.packets;
  out["polls"] = sum.polls;
  out["socket_drops"] = sum.socket_drops;
  out["segments_failed"] = sum.segments_failed;
  out["peers_shunned"] = sum.peers_shunned;
  for (const Json& site : describe_sites(fleet)) {
    if (site["holds_source"] == false) out["site_copies_max"] = std::max(out["site_copies_max"], site["copies_in"]);
  }
  for (const Host& host : fleet.hosts()) {
    for (const Flow& flow : host.flows) {
      const double seconds = fleet.seconds(fleet.now()) - fleet.scenario().flows[flow.index()].start_s;
      out["flows_mbit"].push_back(rounded(flow.delivered_bytes() * 8e-6 / seconds));
    }
  }
}

void add_source_figures(Simulation& fleet, Json& out) {
  const std::vector<std::uint32_t> sources = fleet.scenario().hosts_with(Role::source);
  double bytes = 0;
  for (const std::uint32_t host : sources) bytes += fleet.network().access(host).up.traffic.bytes;
  out["source_copies_out"] = share_of(bytes, fleet.cargoes().empty() ? 0 : fleet.cargoes().back().bytes);
  if (!fleet.scenario().watch) return;
  out["counted"] = std::ranges::count_if(fleet.host(sources.front()).view().rows, [](const census::Row& row) {
    const auto& holdings = row.status.holdings;
    return !row.silent() && !holdings.empty() && std::ranges::all_of(holdings, &census::Holding::verified);
  });
}

void add_link_figures(const Access& access, double seconds, Time now, Json& out) {
  for (const auto& [name, queue] : {std::pair{"up", &access.up}, std::pair{"down", &access.down}}) {
    const Traffic& traffic = queue->traffic;
    out[fmt::format("{}_use", name)] = share_of(queue->bits_sent(now), queue->bits_per_second() * seconds);
    out[fmt::format("{}_wait_ms", name)] = rounded(1e3 * to_seconds(traffic.waited) / traffic.packets, 1);
    out[fmt::format("{}_drops", name)] = share_of(traffic.dropped_bytes, traffic.dropped_bytes + traffic.bytes);
  }
}

}  // namespace

std::vector<HostClass> classes_of(const Scenario& scenario) {
  std::vector<HostClass> classes;
  for (std::uint32_t host = 0; host < scenario.hosts.size(); ++host) {
    const std::string name = scenario.hosts[host].group + "@" + scenario.sites[scenario.hosts[host].site].family;
    const auto known = std::ranges::find(classes, name, &HostClass::name);
    (known != classes.end() ? *known : classes.emplace_back(HostClass{name})).hosts.push_back(host);
  }
  return classes;
}

Json summarise(Simulation& fleet) {
  const Scenario& scenario = fleet.scenario();
  const std::vector<std::uint32_t> peers = scenario.finishers();
  const std::vector<Bounds> bounds = bounds_of(fleet);
  Bound bound;
  for (const Bounds& each : bounds) bound.raise(each.fleet());
  const auto time = [&](std::uint32_t host) { return completed_s(fleet, host); };
  const auto over_own = [&](std::uint32_t host) { return time(host) / own_bound_s(bounds, host); };
  const auto tail = [&](std::uint32_t host) { return tail_share(fleet, host); };
  const auto first = [&](std::uint32_t host) {
    return fleet.seconds(fleet.host(host).reached.first_percent) - scenario.hosts[host].start_s;
  };
  const auto heard = [&](std::uint32_t host) { return fleet.seconds(fleet.host(host).reached.heard); };
  const auto incomplete = std::ranges::count_if(peers, [&](std::uint32_t host) { return std::isinf(time(host)); });
  double delivered = 0;
  for (const std::uint32_t host : peers) delivered += fleet.host(host).share();

  Json out{{"scenario", scenario.name},
           {"seed", scenario.seed},
           {"status", incomplete > 0 ? "incomplete" : "ok"},
           {"peers", peers.size()},
           {"incomplete", incomplete},
           {"p50_s", rounded(quantile(peers, 0.5, time))},
           {"p99_s", rounded(quantile(peers, 0.99, time))},
           {"last_s", rounded(quantile(peers, 1, time))},
           {"bound_s", rounded(bound.seconds)},
           {"bound_cut", bound.cut},
           {"last_over_bound", rounded(quantile(peers, 1, time) / bound.seconds, 3)},
           {"p50_over_own", rounded(quantile(peers, 0.5, over_own), 3)},
           {"worst_over_own", rounded(quantile(peers, 1, over_own), 3)},
           {"delivered_share", share_of(delivered, peers.size())},
           {"heard_last_s", rounded(quantile(peers, 1, heard))},
           {"first_percent_p50_s", rounded(quantile(peers, 0.5, first))},
           {"first_percent_last_s", rounded(quantile(peers, 1, first))},
           {"tail_share_p50", rounded(quantile(peers, 0.5, tail), 4)},
           {"tail_share_p99", rounded(quantile(peers, 0.99, tail), 4)}};
  std::vector<std::uint32_t> members = scenario.hosts_with(Role::source);
  std::ranges::copy(scenario.hosts_with(Role::peer), std::back_inserter(members));
  if (!fleet.idle_rates().empty()) {
    const auto monthly_mb = [&](std::uint32_t host) { return fleet.idle_rates()[host] * 30 * 86400 / 1e6; };
    out["idle_mb_month_p50"] = rounded(quantile(peers, 0.5, monthly_mb), 1);
    out["idle_mb_month_max"] = rounded(quantile(peers, 1, monthly_mb), 1);
  }
  add_source_figures(fleet, out);
  add_packet_figures(fleet, members, out);
  add_traffic_figures(fleet, out);
  out["classes"] = describe_classes(fleet, bounds);
  return out;
}

Json describe_hosts(Simulation& fleet) {
  Json rows = Json::array();
  for (const Host& host : fleet.hosts()) {
    if (host.spec().role == Role::bystander) continue;
    const Access& access = fleet.network().access(host.index());
    Json row{{"name", host.spec().name},
             {"site", fleet.scenario().sites[host.spec().site].name},
             {"role", kRoles.at(static_cast<std::size_t>(host.spec().role))},
             {"completed_s", rounded(completed_s(fleet, host.index()))},
             {"share", rounded(host.share(), 3)},
             {"first_percent_s", rounded(fleet.seconds(host.reached.first_percent))},
             {"tail_share", rounded(tail_share(fleet, host.index()), 3)},
             {"copies_out", share_of(access.up.traffic.bytes, fleet.cargoes().back().bytes)},
             {"neighbours", host.status().neighbours}};
    add_packet_figures(fleet, {host.index()}, row);
    add_link_figures(access, fleet.seconds(fleet.now()), fleet.now(), row);
    rows.push_back(std::move(row));
  }
  return rows;
}

Json describe_sites(Simulation& fleet) {
  const Scenario& scenario = fleet.scenario();
  double bytes = 0;
  for (const Cargo& cargo : fleet.cargoes()) bytes += cargo.bytes;
  Json rows = Json::array();
  for (std::uint32_t index = 0; index < scenario.sites.size(); ++index) {
    const Site& site = fleet.network().site(index);
    const bool holds = std::ranges::any_of(scenario.hosts, [&](const HostSpec& host) {
      return scenario.encloses(index, host.site) && host.role == Role::source;
    });
    Json row{{"name", scenario.sites[index].name},
             {"holds_source", holds},
             {"copies_in", share_of(site.down.traffic.bytes - site.down.traffic.lost_bytes, bytes)},
             {"copies_out", share_of(site.up.traffic.bytes, bytes)}};
    add_link_figures(site, fleet.seconds(fleet.now()), fleet.now(), row);
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace kestrel::sim
