#include "sim/faults/seed.hpp"

#include <cmath>

#include "sim/faults/faults.hpp"
#include "sim/faults/patching.hpp"
#include "sim/faults/theft.hpp"

namespace kestrel::sim {

namespace {

// Far more than any of these fleets needs, and than any time for which a peer is shunned by mistake.
constexpr Duration kCalmTimeMax = 15min;

class Dice : public Random {
 public:
  using Random::Random;
  std::uint32_t from(std::uint32_t low, std::uint32_t high) { return low + below(high - low + 1); }
  double log_between(double low, double high) { return low * std::pow(high / low, uniform()); }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
};

BundleSpec draw_bundle(Dice& dice) {
  BundleSpec bundle{.files = dice.chance(0.3) ? 1 : dice.from(2, 20), .segment_groups = dice.from(2, 6)};
  bundle.geometry = {dice.one_of({256U, 512U, 1152U}), dice.one_of({4U, 8U, 16U}), dice.from(1, 3)};
  bundle.bytes = std::uint64_t{bundle.geometry.symbol_bytes} * dice.from(100, 500) + dice.below(256);
  bundle.compressible_percent = dice.one_of({0, 0, 60});
  return bundle;
}

// `seconds` is about what the transfer would take without faults.
Scenario draw_fleet(std::uint64_t seed, double seconds, Dice& dice) {
  Scenario scenario{.seed = seed, .bundle = draw_bundle(dice)};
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

// The sources and the first two peers can still be dialled, so that the fleet has a way to meet.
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

// Each site's hosts are close together on one channel, which is too slow for a copy each.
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

// The camp's only way out leads through one or two relays. They hold a few segments, and lose their power now and then.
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

// The camp has a crowd, and a link that is slower than its channel. So its gateway casts what it has not finished.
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

// The clocks part meanwhile.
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

void run_trial(std::uint64_t seed, const SeedOptions& options, SeedOutcome& outcome) {
  Dice dice(Random::mix(seed));
  const auto arises = [&](std::string_view situation, double chance) {
    const bool drawn = dice.chance(chance);
    return options.only.empty() ? drawn : std::ranges::count(options.only, situation) > 0;
  };
  const bool no_holder = arises("no_holder", 0.08) && !options.behind_relays;
  const bool liars = arises("liars", 0.15) && !no_holder;
  const bool idle = arises("idle_hours", 0.05) && !no_holder;
  const auto is_named = [&](std::string_view situation) { return std::ranges::count(options.only, situation) > 0; };
  const bool patches = is_named("patches") && !no_holder, going_back = is_named("going_back") && !no_holder;
  const bool update = (arises("update", 0.25) || idle || patches || going_back) && !no_holder;
  const bool nats = arises("nats", 0.3) || arises("nat_forgets", 0) || arises("nat_rebinds", 0);
  const bool onward = is_named("forged_onward_casts"), broadcast = is_named("broadcasts") || options.broadcast;
  const bool on_channel = options.on_channel || onward || broadcast || is_named("casts") || is_named("forged_casts");
  const bool forger = (is_named("forged_casts") || onward || (on_channel && liars && seed % 2 == 0)) && !no_holder;
  outcome.struck = {
      {"no_holder", no_holder}, {"liars", liars}, {"idle_hours", idle}, {"update", update}, {"nats", nats}};

  const double seconds = dice.log_between(3, 15);
  Scenario scenario = draw_fleet(seed, seconds, dice);
  if (update) scenario.bundle.changed_percent = dice.log_between(2, 50);
  if (options.behind_relays) add_relays(scenario, seconds, dice);
  if (idle) add_idle_hours(scenario, dice);
  if (on_channel) add_channels(scenario, dice);
  if (onward) add_gateway(scenario, dice);
  if (broadcast) add_broadcast(scenario, dice);
  if (nats) add_nats(scenario, dice);
  Trial trial(scenario, options.history);
  vary_disks(trial, dice);
  if (forger) trial.forge_casts(scenario.hosts_with(Role::peer).front(), dice.log_between(0.005, 0.5), onward);
  if (liars && !forger)
    trial.make_liar(scenario.hosts_with(Role::peer).front(), static_cast<Lie>(dice.below(kLieNames.size())));
  no_holder ? trial.begin_with_no_holder(dice.uniform()) : trial.begin();

  // Each seed has only some kinds of fault, so that the harsh ones do not always hide what the mild ones would show.
  std::vector<const Faults::Kind*> kinds;
  const double variety = dice.log_between(0.08, 0.7);
  for (const Faults::Kind& kind : Faults::kinds()) {
    const bool chosen = kind.only_by_name ? is_named(kind.name) : arises(kind.name, variety);
    if (chosen && !(no_holder && kind.destroys)) kinds.push_back(&kind);
  }
  Faults faults(trial, dice.next());
  const Duration storm = from_seconds(seconds * dice.log_between(0.7, 2));
  std::optional<Ambush> ambush;
  if (patches || going_back) ambush.emplace(trial, seed);
  if (patches) publish_patches(trial, dice);
  if (going_back) go_back(trial, dice, Duration{dice.below(storm.count())});
  for (std::uint32_t i = kinds.empty() ? 0 : dice.from(4, 24); i > 0; --i) {
    const Faults::Kind* kind = kinds[dice.below(kinds.size())];
    ++outcome.struck[std::string(kind->name)];
    trial.fleet.at(trial.fleet.now() + Duration{dice.below(storm.count())}, [&faults, kind] { faults.strike(*kind); });
  }
  // Now and then the faults outlast the time after which peers give each other up.
  const Time end = trial.fleet.now() + storm + (dice.chance(0.15) ? 2min : 0s);
  trial.fleet.run_until(end, [&] { return !trial.history.violations().empty(); });
  if (trial.history.violations().empty()) {
    faults.calm();
    if (ambush) ambush->rearm();
    trial.settle(kCalmTimeMax);
  }
  if (patches) outcome.struck["patches"] = ambush->cuts();
  if (going_back && trial.content.newest(RealContent::kName).head->priority > 0)
    outcome.struck["going_back"] = ambush->cuts();
  outcome.calm_s = to_seconds(trial.fleet.now() - end);
  if (trial.history.violations().empty()) faults.check_writes();
  outcome.struck["casts"] = trial.casts().sent > 0 ? 1 : 0;
  outcome.struck["forged_casts"] = trial.casts().forged > 0 ? 1 : 0;
  outcome.struck["forged_onward_casts"] = onward && trial.casts().forged > 0 ? 1 : 0;
  outcome.struck["broadcasts"] = trial.casts().announced > 0 ? 1 : 0;
  outcome.violations = trial.history.violations();
}

}  // namespace

std::vector<std::string> situations() {
  std::vector<std::string> names{"liars",      "no_holder",           "update",    "idle_hours",   "nats",
                                 "patches",    "going_back",          "casts",     "forged_casts", "revocation",
                                 "stolen_key", "forged_onward_casts", "broadcasts"};
  for (const Faults::Kind& kind : Faults::kinds()) names.emplace_back(kind.name);
  return names;
}

SeedOutcome run_seed(std::uint64_t seed, const SeedOptions& options) {
  SeedOutcome outcome;
  try {
    if (!run_theft(seed, options, outcome)) run_trial(seed, options, outcome);
  } catch (const std::exception& error) {
    outcome.violations.push_back(std::string("exception: ") + error.what());
  }
  return outcome;
}

}  // namespace kestrel::sim
