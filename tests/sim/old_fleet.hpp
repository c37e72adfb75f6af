// A crowd on long, lossy links that already holds many small bundles, and has been restarted since.
#pragma once

#include "sim/engine/real_content.hpp"
#include "sim/engine/simulation.hpp"
#include "sim/must.hpp"

namespace kestrel::sim {

class OldFleet {
 public:
  struct Spec {
    std::uint32_t laptops = 20, bundles = 1;
    bool hub_only = false;  // the laptops cannot reach each other
    std::uint64_t seed = 1;
    Duration settling = 30s;
  };

  // The earlier bundles have 200 kB in all, and come over clean links.
  explicit OldFleet(const Spec& spec) : fleet(scenario_of(spec)), random_(~spec.seed) {
    // A file time that falls on a whole second makes the store wait as it would on FAT.
    for (Host& host : fleet.hosts()) storage(host).disk.options().clock_tick = 1ms + 1us;
    if (!fleet.prime()) std::abort();
    for (std::uint32_t i = 1; i < spec.bundles; ++i) publish(fmt::format("day-{:03}", i), tree(200'000 / spec.bundles));
    prepared = std::isfinite(seconds_until([&](const node::NodeStatus& status) {
      return std::ranges::count(status.bundles, census::Phase::complete, &node::BundleStatus::phase) == spec.bundles;
    }));
    for (Host& host : fleet.hosts()) {
      LinkSpec link = host.spec().link;
      if (host.index() > 0) link.delay_ms = 299, link.loss_percent = 20;
      fleet.network().set_host_link(host.index(), link);
      fleet.apply({.action = Action::kill, .for_s = host.index() * 0.02, .hosts = {host.index()}});
    }
    fleet.run_for(spec.settling);
  }

  FileTree tree(std::uint64_t bytes) { return make_tree({.bytes = bytes}, random_); }
  RealContent& content() { return dynamic_cast<RealContent&>(fleet.content()); }
  bundle::SignedHead publish(const std::string& name, FileTree files, std::optional<std::uint32_t> priority = {}) {
    return must(content().publish(storage(fleet.host(0)), name, std::move(files), {}, priority));
  }

  // Until every machine has it. Infinite after ten minutes.
  double seconds_for(const bundle::SignedHead& head) {
    return seconds_until([&](const node::NodeStatus& status) {
      return std::ranges::any_of(status.bundles, [&](const node::BundleStatus& bundle) {
        return bundle.head.id() == head.id() && bundle.phase == census::Phase::complete;
      });
    });
  }

  // Of all machines, since the first start.
  Tally tally() {
    Tally all;
    for (const Host& host : fleet.hosts()) all += host.tally();
    return all;
  }

  static DiskStorage& storage(Host& host) { return dynamic_cast<DiskStorage&>(host.storage()); }

  Simulation fleet;
  bool prepared = false;

 private:
  static Scenario scenario_of(const Spec& spec) {
    Scenario scenario{.seed = spec.seed, .payloads = true, .bundle = {.bytes = 200'000 / spec.bundles}};
    scenario.add_hosts(1, {.group = "hub", .role = Role::source, .link = {1000, 1000, 1}});
    const NatSpec nat{.kind = spec.hub_only ? NatKind::port_changing : NatKind::none};
    scenario.add_hosts(spec.laptops, {.group = "laptop", .link = {20, 20, 10}, .nat = nat});
    return scenario;
  }

  double seconds_until(const std::function<bool(const node::NodeStatus&)>& is_done) {
    const Time began = fleet.now();
    for (const Host& host : fleet.hosts()) {
      for (; !is_done(host.status()); fleet.run_for(100ms)) {
        if (fleet.now() > began + 10min) return INFINITY;
      }
    }
    return to_seconds(fleet.now() - began);
  }

  Random random_;
};

}  // namespace kestrel::sim
