// Coming back to full speed after outages, sleep, idleness and changes of a link.
#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {
namespace {

// The speed of useful packets from 3 s after the upset, as a share of what it was before.
double speed_after(const Run& run, Action upset, double for_s) {
  const auto fleet = run.start(flat_fleet(3, 5, 20, 100));
  const auto gain = [&] {
    const double before = fleet->host(5).share();
    fleet->run_for(2s);
    return fleet->host(5).share() - before;
  };
  fleet->run_for(5s);
  const double usual = gain();
  fleet->apply({.action = upset, .for_s = for_s, .hosts = {5}});
  fleet->run_for(from_seconds(for_s) + 3s);
  return gain() / usual;
}

// The queue is shorter than the delay that a budget aims at, so only its drops show that it is full.
void a_short_queue_stops_overflowing_after_a_spell_of_loss(Run& run) {
  Scenario scenario = flat_fleet(3, 1, 400, 400, 0);
  scenario.hosts[3].link.down_mbit = 40;
  scenario.hosts[3].link.queue_ms = 10;
  const auto fleet = run.start(scenario);
  fleet->run_for(10s);
  fleet->apply({.action = Action::set, .for_s = 2, .hosts = {3}, .to = {{&LinkSpec::loss_percent, 50}}});
  run.at_most("dropped_percent", Run::finish(*fleet)["dropped_percent"], 10, Seeds::nineteen_in_twenty);
}

// The child's requests get through, and nothing comes back.
void little_is_sent_into_a_black_hole(Run& run) {
  const auto fleet = run.start(flat_fleet(1, 1, 20, 40, 0));
  fleet->run_for(4s);
  fleet->apply({.action = Action::set, .hosts = {1}, .to = {{&LinkSpec::loss_percent, 100}}});
  fleet->run_for(3s);
  const std::uint64_t before = fleet->host(0).tally().data_bytes_sent;
  fleet->run_for(10s);
  run.at_most("mb", static_cast<double>(fleet->host(0).tally().data_bytes_sent - before) / 1e6, 1.5);
}

// An update begins with a trickle of lists, which brings few packets to learn the new loss from.
void an_update_does_not_crawl_over_links_that_were_clean(Run& run) {
  Scenario scenario = flat_fleet(1, 6, 40, 40, 0);
  scenario.payloads = true;
  scenario.bundle.files = 1000;
  const auto fleet = run.start(scenario);
  Run::finish(*fleet);
  fleet->apply({.action = Action::set, .hosts = {1, 2, 3, 4, 5, 6}, .to = {{&LinkSpec::loss_percent, 30}}});
  const Time published_at = fleet->now();
  fleet->publish();
  Run::finish(*fleet);
  run.at_most("update_s", to_seconds(fleet->now() - published_at), 6, Seeds::all);
}

void after_hours_asleep_data_flows_within_seconds_and_without_a_flood(Run& run) {
  const auto fleet = run.start(flat_fleet(2, 1, 10, 40));
  const Host& laptop = fleet->host(2);
  Run::wait_for_share(*fleet, 2, 0.3);
  fleet->apply({.action = Action::pause, .for_s = 3 * 3600, .hosts = {2}});
  fleet->run_for(3h - 1s);
  const double asleep = laptop.share();
  const std::uint64_t sent_before = laptop.tally().control_bytes_sent;
  fleet->run_for(6s);
  run.at_least("gain", laptop.share() - asleep, 0.02);
  const auto control_bytes = static_cast<double>(laptop.tally().control_bytes_sent - sent_before);
  run.at_most("control_share_of_uplink", control_bytes / (5 * 10e6 / 8), 0.05);
}

void drift_in_idle_hours_does_not_slow_the_next_version(Run& run) {
  Scenario scenario = flat_fleet(2, 4, 10, 8);
  scenario.idle_hours = 2;
  const double steady = run.finish(scenario)["last_s"];
  for (std::size_t i = 0; i < scenario.hosts.size(); ++i) scenario.hosts[i].clock_ppm = i % 2 == 0 ? -20 : 20;
  run.at_most("over_steady_clocks", run.finish(scenario)["last_s"].get<double>() / steady, 1.1);
}

}  // namespace

void add_recovery_cases(Cases& cases) {
  for (const double seconds : {1.0, 5.0, 20.0, 100.0}) {
    cases.push_back({fmt::format("recovery/outage,{}s", seconds),
                     [=](Run& run) { run.at_least("speed", speed_after(run, Action::cut, seconds), 0.9); }});
  }
  cases.push_back(
      {"recovery/restart", [](Run& run) { run.at_least("speed", speed_after(run, Action::kill, 2), 0.5); }});
  cases.push_back({"recovery/short_queue", a_short_queue_stops_overflowing_after_a_spell_of_loss});
  cases.push_back({"recovery/black_hole", little_is_sent_into_a_black_hole});
  cases.push_back({"recovery/new_loss", an_update_does_not_crawl_over_links_that_were_clean});
  cases.push_back({"recovery/sleep", after_hours_asleep_data_flows_within_seconds_and_without_a_flood});
  cases.push_back({"recovery/drift", drift_in_idle_hours_does_not_slow_the_next_version});
}

}  // namespace kestrel::sim::matrix
