#include "sim/faults/drawing.hpp"

#include "sim/faults/seed.hpp"

namespace kestrel::sim {

namespace {

BundleSpec draw_bundle(std::uint64_t seed, Dice& dice) {
  BundleSpec bundle{.files = dice.chance(0.3) ? 1 : dice.from(2, 20), .segment_groups = dice.from(2, 6)};
  bundle.geometry = {dice.one_of({256U, 512U, 1152U}), dice.one_of({4U, 8U, 16U}), dice.from(1, 3)};
  if (seed >= kFirstFullSizeSeed) bundle.geometry.symbol_bytes = code::Geometry{}.symbol_bytes;
  bundle.bytes = std::uint64_t{bundle.geometry.symbol_bytes} * dice.from(100, 500) + dice.below(256);
  bundle.compressible_percent = dice.one_of({0, 0, 60});
  return bundle;
}

}  // namespace

Scenario draw_fleet(std::uint64_t seed, double seconds, Dice& dice) {
  Scenario scenario{.seed = seed, .bundle = draw_bundle(seed, dice)};
  const double mbit = std::max(0.25, scenario.bundle.bytes * 8e-6 * 2 / seconds);
  const double loss_percent = dice.one_of({0, 10, 30, 35});
  const auto add = [&](const char* group, Role role, std::uint32_t site) {
    const LinkSpec link{.up_mbit = mbit * dice.log_between(0.5, 2),
                        .down_mbit = mbit * dice.log_between(0.7, 2),
                        .delay_ms = dice.log_between(5, 150),
                        .jitter_ms = dice.one_of({0.0, 0.0, 10.0}),
                        .loss_percent = loss_percent,
                        .burst = dice.one_of({1.0, 1.0, 4.0})};
    scenario.add_hosts(1, {.group = group,
                           .role = role,
                           .site = site,
                           .link = link,
                           .start_s = dice.chance(0.2) ? seconds * dice.uniform() : 0,
                           .disk_mb_s = dice.one_of({0.0, 0.0, 0.0, 0.2})});
  };
  scenario.sites = {{.labelled = dice.chance(0.3)},
                    {.name = "camp",
                     .family = "camp",
                     .link = {.delay_ms = 50},
                     .nat = {dice.chance(0.3) ? NatKind::ordinary : NatKind::none}}};
  for (std::uint32_t i = dice.from(1, 3); i > 0; --i) add("source", Role::source, 0);
  for (std::uint32_t i = dice.from(2, 4); i > 0; --i) add("peer", Role::peer, 0);
  for (std::uint32_t i = dice.one_of({0, 0, 2, 3}); i > 0; --i) add("camper", Role::peer, 1);
  add("stranger", Role::bystander, 0);
  return scenario;
}

void add_nats(Scenario& scenario, Dice& dice) {
  const auto draw = [&] {
    return NatSpec{dice.one_of({NatKind::ordinary, NatKind::port_changing}), dice.one_of({30.0, 30.0, 120.0}),
                   dice.chance(0.5)};
  };
  scenario.sites[1].nat = draw();
  const std::vector<std::uint32_t> peers = scenario.hosts_with(Role::peer);
  HostSpec roamer = scenario.hosts[peers.front()];
  roamer.group = "roamer";
  roamer.nat = draw();
  for (const std::uint32_t peer : std::span(peers).subspan(2)) {
    if (scenario.hosts[peer].site == 0 && dice.chance(0.5)) scenario.hosts[peer].nat = draw();
  }
  scenario.add_hosts(1, roamer);
}

void add_channels(Scenario& scenario, Dice& dice) {
  HostSpec member = scenario.hosts[scenario.hosts_with(Role::peer).front()];
  member.group = "member";
  constexpr int kScale = 4;  // so that there is time to try a cast
  scenario.bundle.bytes *= kScale;
  member.link.down_mbit = std::max(2.0, kScale * member.link.down_mbit);
  scenario.add_hosts(dice.from(1, 3), member);
  scenario.multicast = dice.chance(0.3) ? Multicast::routed : Multicast::site;
  for (SiteSpec& site : scenario.sites) {
    site.link.medium_mbit = member.link.down_mbit * dice.log_between(0.7, 1.5);
    site.link.multicast_loss_percent = dice.one_of({0, 0, 10});
    site.link.access_point = dice.chance(0.3);
    site.link.dtim_ms = site.link.access_point ? dice.one_of({0, 307, 614}) : 0;
  }
  for (HostSpec& host : scenario.hosts) {
    host.link.up_mbit = host.link.down_mbit = 10 * member.link.down_mbit;
    host.link.delay_ms = dice.log_between(1, 4);
    host.link.jitter_ms = 0;
  }
}

void add_relays(Scenario& scenario, double seconds, Dice& dice) {
  std::erase_if(scenario.hosts, [](const HostSpec& host) { return host.site == 1; });
  const LinkSpec link = scenario.hosts[0].link;
  for (std::uint32_t i = dice.from(1, 2); i > 0; --i) {
    const std::uint32_t host = scenario.hosts.size(), site = scenario.sites.size();
    scenario.sites.push_back({.name = fmt::format("hop{}", i), .link = {.delay_ms = 50}});
    const double mb = std::max(0.3, scenario.bundle.bytes / 3e6) * scenario.bundle.geometry.symbol_bytes / 1152;
    scenario.add_hosts(1, {.group = "box", .role = Role::relay, .site = site, .link = link, .relay_mb = mb});
    for (std::uint32_t cuts = dice.from(0, 2); cuts > 0; --cuts)
      scenario.events.push_back({seconds * dice.uniform(), Action::power, dice.log_between(0.1, 5), {host}});
  }
  scenario.add_hosts(dice.from(1, 3), {.group = "camper", .site = 1, .link = link});
  scenario.chain = Chain::sites;
}

void add_gateway(Scenario& scenario, Dice& dice) {
  HostSpec camper = scenario.hosts[scenario.hosts_with(Role::peer).front()];
  camper.group = "neighbour";
  camper.site = 1;
  camper.start_s = 0;
  scenario.add_hosts(dice.from(3, 7), camper);
  scenario.multicast = Multicast::site;
  LinkSpec& camp = scenario.sites[1].link;
  camp.up_mbit = camp.down_mbit = camp.medium_mbit * dice.log_between(0.2, 0.4);
  camp.dtim_ms = 0;
}

void add_broadcast(Scenario& scenario, Dice& dice) {
  scenario.multicast = Multicast::routed;
  const double channel = std::min(scenario.sites[0].link.medium_mbit, scenario.sites[1].link.medium_mbit);
  scenario.hosts[scenario.hosts_with(Role::source).front()].broadcast_mbit = channel * dice.log_between(0.1, 0.3);
}

void add_narrow_paths(Scenario& scenario, double seconds, Dice& dice) {
  for (std::uint32_t host = 0; host < scenario.hosts.size(); ++host) {
    if (!dice.chance(0.4)) continue;
    const LinkChange mtu{&LinkSpec::mtu, dice.one_of({1200.0, 1200.0, 1000.0})};
    scenario.events.push_back(
        {dice.one_of({0.0, seconds * dice.uniform()}), Action::set, dice.log_between(2, 60), {host}, {}, {mtu}});
  }
}

void add_idle_hours(Scenario& scenario, Dice& dice) {
  scenario.idle_hours = dice.log_between(0.5, 4);
  for (HostSpec& host : scenario.hosts) host.clock_ppm = dice.one_of({-1, 1}) * dice.log_between(5, 200);
}

void vary_disks(Trial& trial, Dice& dice) {
  for (const std::uint32_t host : trial.honest()) {
    MemoryDisk::Options& options = trial.storage(host).disk.options();
    options.reflinks = dice.chance(0.5);
    options.hard_links = Random::mix(trial.fleet.scenario().seed + host) % 4 != 0;
    options.exchanges = dice.chance(0.8);
    options.leases = dice.chance(0.7);
    options.clock_tick = dice.one_of<Duration>({1ms, 4ms, 2s});
    trial.storage(host).sync_time = dice.one_of<Duration>({1ms, 5ms, 40ms});
  }
}

}  // namespace kestrel::sim
