#include "sim/engine/urgency.hpp"

#include "sim/engine/real_content.hpp"

namespace kestrel::sim {

double seconds_for(const UrgentJob& job, Scenario scenario, const std::function<void(Simulation&)>& watch) {
  scenario.payloads = true;
  scenario.bundle.changed_percent.reset();
  scenario.bundle.files = BundleSpec{}.files;
  if (job.alone) scenario.bundle.bytes = 100'000;
  Simulation fleet(scenario);
  // A file time that falls on a whole second makes the store wait as it would on FAT. On a real disk that is rare.
  for (Host& host : fleet.hosts()) dynamic_cast<DiskStorage&>(host.storage()).disk.options().clock_tick = 1ms + 1us;
  if (!fleet.prime()) return INFINITY;
  fleet.run_for(job.after);

  Random random(~scenario.seed);
  auto& office = dynamic_cast<DiskStorage&>(fleet.host(scenario.hosts_with(Role::source).front()).storage());
  const auto head = dynamic_cast<RealContent&>(fleet.content())
                        .publish(office, "orders", make_tree({.bytes = job.bytes}, random), {}, job.priority);
  const auto has_it = [&](const Host& host) {
    return std::ranges::any_of(host.status().bundles, [&](const node::BundleStatus& bundle) {
      return bundle.head.id() == head.value().id() && bundle.phase == census::Phase::complete;
    });
  };
  const Time published = fleet.now();
  while (!std::ranges::all_of(fleet.hosts(), has_it)) {
    if (fleet.seconds(fleet.now()) > scenario.deadline_s) return INFINITY;
    fleet.run_for(20ms);
    if (watch) watch(fleet);
  }
  return to_seconds(fleet.now() - published);
}

}  // namespace kestrel::sim
