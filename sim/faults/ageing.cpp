#include "sim/faults/ageing.hpp"

namespace kestrel::sim {

void add_slow_disks(Scenario& scenario, Dice& dice) {
  for (HostSpec& host : scenario.hosts) {
    if (dice.chance(0.2)) host.disk_mb_s = dice.log_between(0.05, 0.5);
  }
}

// Half of the changes are for good.
void plan_changing_round_trips(Simulation& fleet, Duration storm, Dice& dice) {
  const Scenario& scenario = fleet.scenario();
  for (std::uint32_t left = dice.from(0, 6); left > 0; --left) {
    EventSpec event{.action = Action::set, .to = {{&LinkSpec::delay_ms, dice.log_between(3, 300)}}};
    if (dice.chance(0.5)) event.for_s = dice.log_between(1, 60);
    const bool of_site = dice.chance(0.4);
    (of_site ? event.sites
             : event.hosts) = {dice.from(0, (of_site ? scenario.sites.size() : scenario.hosts.size()) - 1)};
    fleet.at(fleet.now() + Duration{dice.below(storm.count())}, [&fleet, event] { fleet.apply(event); });
  }
}

void slow_down_syncs(Trial& trial, Dice& dice) {
  for (const std::uint32_t host : trial.honest()) {
    if (dice.chance(0.2)) trial.storage(host).sync_time = from_seconds(dice.log_between(0.05, 0.3));
  }
}

void live_through_a_past(Trial& trial, Operators& operators, Dice& dice) {
  using trust::Knob, trust::Scope;
  constexpr std::uint32_t kOffice = Operators::kOffice;
  const double pace_s = dice.log_between(0.01, 0.5);  // at which the fleet may or may not keep up
  for (auto left = std::lround(dice.log_between(6, 40)); left > 0 && trial.history.violations().empty(); --left) {
    const std::string name = fmt::format("{}-{}", dice.one_of({"maps", "log"}), left);
    operators.begin(name, 20'000);
    for (std::uint32_t patches = dice.one_of({0, 0, 1, 3}); patches > 0; --patches) operators.patch(kOffice, name);
    if (dice.chance(0.3)) operators.withdraw(kOffice, name);
    if (dice.chance(0.3)) operators.set({{{Scope::bundle, name, Knob::priority}, trust::Value{dice.from(0, 3)}}});
    if (dice.chance(0.3))
      operators.set({{{Scope::machine, fmt::format("sold-{}", left), Knob::down}, trust::Value{1000}}});
    if (dice.chance(0.2)) operators.revoke_past_ids(dice.from(1, 10));
    trial.fleet.run_for(from_seconds(pace_s));
  }
  operators.let_grow();
}

// A peer can be fetching and serving one version of each bundle, and serving the one before.
void keep_bounding_memory(Trial& trial, const Operators& operators) {
  std::uint64_t bound = 0;
  for (const auto& [name, bundle] : operators.bundles()) {
    std::uint64_t largest = 0;
    for (const bundle::SignedHead& head : bundle.heads) largest = std::max(largest, head->total_bytes);
    bound += 3 * largest;
  }
  for (const Host& host : trial.fleet.hosts()) {
    if (const std::uint64_t bytes = host.status().buffer_bytes; bytes > bound)
      trial.history.violation(trial.fleet.now(), host, "its buffers take {} bytes, where {} would do", bytes, bound);
  }
  trial.fleet.at(trial.fleet.now() + 1s, [&] { keep_bounding_memory(trial, operators); });
}

void check_memory_at_rest(Trial& trial, std::uint32_t host) {
  if (const std::uint64_t bytes = trial.fleet.host(host).status().buffer_bytes; bytes > 0)
    trial.history.violation(trial.fleet.now(), trial.fleet.host(host), "its buffers keep {} bytes at rest", bytes);
}

}  // namespace kestrel::sim
