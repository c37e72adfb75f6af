// A peer's own --up and --down.
#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {
namespace {

// The links are four times as fast as the cap. Host 0 is the only source, so all want more of it.
void caps_hold(Run& run, double cap, double loss) {
  const auto share_of_cap = [&](std::uint32_t host, double HostSpec::*limit, MeteredQueue Network::Access::*way) {
    Scenario scenario = flat_fleet(1, 5, 4 * cap, 30 * cap, loss);
    scenario.hosts[host].*limit = cap;
    const auto fleet = run.start(scenario);
    fleet->run_for(10s);
    return mbit_over(*fleet, fleet->network().access(host).*way, 20s) / cap;
  };
  const double up = share_of_cap(0, &HostSpec::up_cap_mbit, &Network::Access::up);
  const double down = share_of_cap(2, &HostSpec::down_cap_mbit, &Network::Access::down);
  run.at_most("up_most", up, 1.02, Seeds::all);
  run.at_least("up_least", up, 0.98);
  run.at_most("up_while_fetching", share_of_cap(2, &HostSpec::up_cap_mbit, &Network::Access::up), 1.02, Seeds::all);
  run.at_most("down_most", down, 1.02);
  run.at_least("down_least", down, 0.98);
}

void cap_holds_over_every_ten_seconds_on_a_fast_link(Run& run, double cap) {
  Scenario scenario = flat_fleet(1, 1, 1000, 40 * cap, 0);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 0.1;
  scenario.hosts[0].up_cap_mbit = cap;
  const auto fleet = run.start(scenario);
  const MeteredQueue& up = fleet->network().access(0).up;
  double most = 0;
  for (int i = 0; i < 6; ++i) most = std::max(most, mbit_over(*fleet, up, 10s));
  run.at_most("most", most / cap, 1.02, Seeds::all);
  run.at_least("mean", mbit_over(*fleet, up, 60s) / cap, 0.95);
}

void caps_leave_a_sites_own_traffic_alone_on_request(Run& run, bool exempt) {
  Scenario scenario = flat_fleet(1, 1, 40, 60);
  for (HostSpec& host : scenario.hosts) {
    host.link.delay_ms = 1, host.up_cap_mbit = host.down_cap_mbit = 4, host.caps_exempt_site = exempt;
  }
  const auto fleet = run.start(scenario);
  fleet->run_for(3s);
  const double mbit = mbit_over(*fleet, fleet->network().access(1).down, 10s);
  run.at_most("most_mbit", mbit, exempt ? 44 : 4.08, Seeds::all);
  run.at_least("least_mbit", mbit, exempt ? 36 : 3.92);
}

// Drift must not make a distant peer, which has no label, look like a member of the site.
void cap_holds_after_idle_hours(Run& run, double ppm) {
  Scenario scenario = flat_fleet(1, 1, 20, 6);
  scenario.sites[0].labelled = false;
  scenario.idle_hours = 2;
  scenario.hosts[0].clock_ppm = ppm;
  scenario.hosts[1].down_cap_mbit = 2, scenario.hosts[1].caps_exempt_site = true;
  const auto fleet = run.start(scenario);
  fleet->run_for(3s);
  const double mbit = mbit_over(*fleet, fleet->network().access(1).down, 20s);
  run.at_most("most_mbit", mbit, 2.04, Seeds::all);
  run.at_least("least_mbit", mbit, 1.9);
}

}  // namespace

void add_cap_cases(Cases& cases) {
  for (const double cap : {1.0, 5.0}) {
    for (const double loss : {0.0, 30.0}) {
      cases.push_back({fmt::format("caps/{}mbit,loss={}", cap, loss), [=](Run& run) { caps_hold(run, cap, loss); }});
    }
  }
  for (const double cap : {0.032, 0.3, 3.0}) {
    cases.push_back({fmt::format("caps/fast_link,{}mbit", cap),
                     [=](Run& run) { cap_holds_over_every_ten_seconds_on_a_fast_link(run, cap); }});
  }
  for (const bool exempt : {false, true}) {
    cases.push_back({fmt::format("caps/in_a_site,exempt={}", exempt),
                     [=](Run& run) { caps_leave_a_sites_own_traffic_alone_on_request(run, exempt); }});
  }
  for (const double ppm : {-20.0, 20.0}) {
    cases.push_back(
        {fmt::format("caps/idle_hours,ppm={}", ppm), [=](Run& run) { cap_holds_after_idle_hours(run, ppm); }});
  }
}

}  // namespace kestrel::sim::matrix
