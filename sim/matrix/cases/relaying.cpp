// Promise 5, what relaying gains and wastes, and the tail.
#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {
namespace {

Scenario satellite_fleet(std::uint32_t sources, std::uint32_t peers, double mb, double burst) {
  Scenario scenario = flat_fleet(sources, peers, 20, mb);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 150, host.link.burst = burst;
  return scenario;
}

void thirty_percent_loss_costs_at_most_half_as_much_again(Run& run) {
  const Json lossy = run.finish(flat_fleet(3, 9, 20, 40, 30));
  const double clean = run.finish(flat_fleet(3, 9, 20, 40, 0))["p50_s"];
  run.record(lossy);
  run.at_most("over_no_loss", lossy["p50_s"].get<double>() / clean, 1.5, Seeds::all);
}

// The sources can fill only half of the laptops' links. Packets pass in clumps, as through a shaper or an access
// point, so neither end can tell whose queue it is.
void laptops_trade_beside_full_sources(Run& run) {
  const auto fleet = [](double loss_percent) {
    Scenario scenario = flat_fleet(3, 6, 8, 16, loss_percent);
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = 1, host.link.slot_ms = 5;
    return scenario;
  };
  const Json lossy = run.finish(fleet(30)), clean = run.finish(fleet(0));
  run.at_most("over_no_loss", lossy["p50_s"].get<double>() / clean["p50_s"].get<double>(), 1.5, Seeds::all);
  run.at_most("no_loss_over_bound", clean["p50_over_own"], 1.2, Seeds::all);
}

void recoding_earns_its_place_on_a_chain(Run& run) {
  Scenario scenario = satellite_fleet(1, 6, 16, 1);
  scenario.chain = Chain::hosts;
  const Json with = run.finish(scenario);
  scenario.recode = false;
  run.at_most("over_no_recoding", with["last_s"].get<double>() / run.finish(scenario)["last_s"].get<double>(), 0.999,
              Seeds::all);
  double useless = 0;
  for (std::size_t host = 1; host <= 6; ++host)
    useless = std::max<double>(useless, with["hosts"][host]["useless_share"]);
  run.at_most("worst_useless_share", useless, 0.045, Seeds::all);
  run.at_least("recoded_share", mean_of_hosts(with, "recoded_share", 2, 7), 0.5);
}

void little_is_wasted_on_satellite_links(Run& run) {
  const Json result = run.finish(satellite_fleet(3, 9, 64, 4));
  run.record(result);
  run.at_most("waste", result["useless_share"], 0.03);
}

void little_is_wasted_while_a_fleet_waits_for_thin_sources(Run& run) {
  Scenario scenario = flat_fleet(3, 50, 2, 4);
  for (HostSpec& host : std::span(scenario.hosts).first(3)) host.link.up_mbit = 0.2;
  const auto fleet = run.start(scenario);
  fleet->run_for(45s);
  const Json result = summarise(*fleet);
  run.at_most("useless_share", result["useless_share"], 0.05);
  run.at_least("delivered_share", result["delivered_share"], 0.1);
}

void nobody_straggles_when_networks_stall(Run& run) {
  Scenario scenario = flat_fleet(3, 60, 10, 30);
  for (HostSpec& host : scenario.hosts) host.link.stall_ms = 40;
  const Json result = run.finish(scenario);
  run.record(result);
  run.at_most("last_over_median", result["last_s"].get<double>() / result["p50_s"].get<double>(), 1.06);
}

// One peer, so that it is sure to be a child of the source that fails when 99% has come.
void the_tail_is_short(Run& run, const EventSpec& upset) {
  const auto fleet = run.start(flat_fleet(3, 1, 40, 256));
  Run::wait_for_share(*fleet, 3, 0.99);
  fleet->apply(upset);
  const Json result = Run::finish(*fleet);
  run.at_most("tail_share", result["tail_share_p50"], 0.03);
  run.at_most("useless_share", result["useless_share"], 0.02);
}

// Either source could fill the peer's link alone, so losing one should cost only the time that it takes to notice.
void the_last_segments_come_from_someone_else(Run& run, EventSpec mishap) {
  Scenario scenario = flat_fleet(2, 1, 20, 20);
  scenario.hosts[2].link.down_mbit = 10;
  const double undisturbed = run.finish(scenario)["last_s"];
  double slowest = 0;
  for (const std::uint32_t source : {0U, 1U}) {
    const auto fleet = run.start(scenario);
    Run::wait_for_share(*fleet, 2, 0.95);
    mishap.hosts = {source};
    fleet->apply(mishap);
    slowest = std::max<double>(slowest, Run::finish(*fleet)["last_s"]);
  }
  run.at_most("delay_s", slowest - undisturbed, 2);
}

EventSpec trickle(double mbit) { return {.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::up_mbit, mbit}}}; }

}  // namespace

void add_relaying_cases(Cases& cases) {
  const EventSpec death{.action = Action::kill, .hosts = {0}};
  cases.push_back({"relaying/promise5", thirty_percent_loss_costs_at_most_half_as_much_again});
  cases.push_back({"relaying/full_sources", laptops_trade_beside_full_sources});
  cases.push_back({"relaying/chain", recoding_earns_its_place_on_a_chain});
  cases.push_back({"relaying/satellite", little_is_wasted_on_satellite_links});
  cases.push_back({"relaying/thin_sources", little_is_wasted_while_a_fleet_waits_for_thin_sources});
  cases.push_back({"relaying/stalls", nobody_straggles_when_networks_stall});
  cases.push_back({"tail/undisturbed", [](Run& run) { the_tail_is_short(run, {}); }});
  cases.push_back({"tail/parent_dies", [=](Run& run) { the_tail_is_short(run, death); }});
  cases.push_back({"tail/parent_trickles", [](Run& run) { the_tail_is_short(run, trickle(0.05)); }});
  cases.push_back({"tail/one_of_two_dies", [=](Run& run) { the_last_segments_come_from_someone_else(run, death); }});
  cases.push_back(
      {"tail/one_of_two_trickles", [](Run& run) { the_last_segments_come_from_someone_else(run, trickle(0.02)); }});
}

}  // namespace kestrel::sim::matrix
