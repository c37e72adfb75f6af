// Sharing a link with other traffic, and keeping quiet when there is nothing to do.
#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {
namespace {

constexpr double kCampMbit = 20;

// Sources outside, then peers and a bystander behind a clean link, then a bystander outside.
Scenario camp_with_bystanders(std::uint32_t sources, std::uint32_t peers, double queue_ms) {
  Scenario scenario = flat_fleet(sources, peers, 100, 200, 0);
  scenario.sites.push_back(
      {.name = "camp", .link = {.up_mbit = 10, .down_mbit = kCampMbit, .delay_ms = 20, .queue_ms = queue_ms}});
  scenario.add_hosts(2, {.group = "other", .role = Role::bystander, .link = scenario.hosts[0].link});
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 2;
  for (HostSpec& host : std::span(scenario.hosts).subspan(sources, peers + 1)) host.site = 1;
  return scenario;
}

double share_of_camp(Simulation& fleet, std::uint32_t host, Duration over) {
  return mbit_over(fleet, fleet.network().access(host).down, over) / kCampMbit;
}

void tcp_keeps_a_third_beside_a_site(Run& run, double queue_ms) {
  Scenario scenario = camp_with_bystanders(3, 3, queue_ms);
  scenario.flows = {{.from = 7, .to = 6, .start_s = 5}};
  const auto fleet = run.start(scenario);
  fleet->run_for(10s);
  run.at_least("tcp_share", share_of_camp(*fleet, 6, 20s), 1.0 / 3);
}

void a_peer_keeps_a_quarter_and_leaves_a_third(Run& run, std::uint32_t sources, double queue_ms, double tcp_later_s) {
  const std::uint32_t peer = sources, browser = sources + 1;
  Scenario scenario = camp_with_bystanders(sources, 1, queue_ms);
  scenario.hosts[peer].start_s = std::max(0.0, -tcp_later_s);
  scenario.flows = {{.from = browser + 1, .to = browser, .start_s = std::max(0.0, tcp_later_s)}};
  const auto fleet = run.start(scenario);
  fleet->run_for(30s);
  run.at_least("own_share", share_of_camp(*fleet, peer, 30s), 1.0 / 4);
  run.at_least("tcp_share", share_of_camp(*fleet, browser, 30s), 1.0 / 3);
}

void a_longer_path_is_not_taken_for_tcps_queue(Run& run, double delay_ms) {
  const auto fleet = run.start(camp_with_bystanders(1, 1, 1000));
  fleet->run_for(5s);
  fleet->apply({.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::delay_ms, delay_ms}}});
  fleet->run_for(20s);
  run.at_least("own_share", share_of_camp(*fleet, 1, 10s), 0.9);
}

// A camp with no rate set, behind a clean link whose queue holds a second.
void an_idle_link_is_used_without_filling_its_queue(Run& run) {
  Scenario scenario = flat_fleet(3, 8, 100, 40, 0);
  scenario.sites.push_back({.name = "camp", .link = {.up_mbit = 10, .down_mbit = kCampMbit, .queue_ms = 1000}});
  for (HostSpec& host : std::span(scenario.hosts).last(8)) host.site = 1, host.link.delay_ms = 1;
  const auto fleet = run.start(scenario);
  run.record(Run::finish(*fleet));
  const Json camp = describe_sites(*fleet)[1];
  run.at_least("use", camp["down_use"], 0.75);
  run.at_most("wait_ms", camp["down_wait_ms"], 100);
}

void a_finished_fleet_is_nearly_silent_yet_hears_news(Run& run) {
  const auto fleet = run.start(flat_fleet(3, 70, 10, 0.5));
  Run::finish(*fleet);
  fleet->run_for(1min);
  run.at_most("idle_kbit", 1000 * mbit_over(*fleet, fleet->network().access(10).up, 1min), 4);
  fleet->publish();
  const Time published_at = fleet->now();
  Run::wait(*fleet, 1min, [&] {
    return std::ranges::all_of(fleet->hosts(),
                               [](const Host& host) { return host.status().bundles.at(0).head->number == 2; });
  });
  run.at_most("news_s", to_seconds(fleet->now() - published_at), 10, Seeds::all);
}

}  // namespace

void add_neighbour_cases(Cases& cases) {
  for (const double queue_ms : {20.0, 100.0, 1000.0}) {
    cases.push_back({fmt::format("tcp/site,queue={}", queue_ms),
                     [=](Run& run) { tcp_keeps_a_third_beside_a_site(run, queue_ms); }});
  }
  for (const std::uint32_t sources : {1, 3}) {
    for (const double queue_ms : {100.0, 1000.0}) {
      for (const double later_s : {-10.0, 0.0, 5.0}) {
        cases.push_back({fmt::format("tcp/sources={},queue={},later={}", sources, queue_ms, later_s), [=](Run& run) {
                           a_peer_keeps_a_quarter_and_leaves_a_third(run, sources, queue_ms, later_s);
                         }});
      }
    }
  }
  for (const double delay_ms : {80.0, 300.0}) {
    cases.push_back({fmt::format("manners/longer_path,delay={}", delay_ms),
                     [=](Run& run) { a_longer_path_is_not_taken_for_tcps_queue(run, delay_ms); }});
  }
  cases.push_back({"manners/idle_link", an_idle_link_is_used_without_filling_its_queue});
  cases.push_back({"manners/finished_fleet", a_finished_fleet_is_nearly_silent_yet_hears_news});
}

}  // namespace kestrel::sim::matrix
