// Peers that are short of processor time, or have a slow disk.
#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {
namespace {

// Adds to each peer's row the percentage of a core that its datagrams cost until it completed.
Json finish_with_cpu(const Run& run, const Scenario& scenario) {
  const auto fleet = run.start(scenario);
  const auto count = [&](std::uint32_t host) {
    const Network::Access& access = fleet->network().access(host);
    const double kept = scenario.hosts[host].link.survival();
    return static_cast<double>(access.up.traffic.packets) + kept * static_cast<double>(access.down.traffic.packets);
  };
  const std::vector<std::uint32_t> peers = scenario.hosts_with(Role::peer);
  std::map<std::uint32_t, double> datagrams;
  Run::wait(*fleet, 5min, [&] {
    for (const std::uint32_t host : peers) {
      if (fleet->host(host).reached.completed != kNever) datagrams.emplace(host, count(host));
    }
    return datagrams.size() == peers.size();
  });
  Json result = Run::finish(*fleet);
  for (const auto& [host, handled] : datagrams) {
    Json& row = result["hosts"][host];
    row["cpu_percent"] = handled * scenario.datagram_cpu_us / 1e4 / row["completed_s"].get<double>();
  }
  return result;
}

void starved_peers_ask_for_less_serve_less_and_hold_nobody_back(Run& run) {
  constexpr double kCpuPercent = 0.6;
  const auto of_rest = [](const Json& result, const char* key) { return mean_of_hosts(result, key, 3, 11); };
  const auto of_starved = [](const Json& result, const char* key) { return mean_of_hosts(result, key, 11, 13); };
  Scenario scenario = flat_fleet(3, 10, 20, 48);
  scenario.datagram_cpu_us = 4, scenario.intake_cpu_ms_per_mb = 0;
  const Json usual = finish_with_cpu(run, scenario);
  const double unstarved_s = of_rest(usual, "completed_s");
  for (HostSpec& host : std::span(scenario.hosts).last(2)) host.cpu_percent = kCpuPercent;
  const Json result = finish_with_cpu(run, scenario);
  // They would use far more than they are given, use nearly all of that, and are slowed.
  run.at_least("cpu_wanted", of_starved(usual, "cpu_percent") / kCpuPercent, 1.5);
  run.at_least("cpu_used", of_starved(result, "cpu_percent") / kCpuPercent, 0.9);
  run.at_least("their_slowdown", of_starved(result, "completed_s") / unstarved_s, 1.2, Seeds::half);

  run.at_most("others_slowdown", of_rest(result, "completed_s") / unstarved_s, 1.15);
  run.at_most("served_over_others", of_starved(result, "copies_out") / of_rest(result, "copies_out"), 0.999);
  run.at_most("useless_share", of_starved(result, "useless_share"), 0.02);
  run.at_most("socket_drops", result["socket_drops"], 0);
}

void a_peer_fetches_no_further_ahead_than_its_disk_allows(Run& run) {
  constexpr double kMb = 600, kDiskMbS = 5;
  constexpr int kSeconds = 15;
  Scenario scenario = flat_fleet(2, 1, 400, kMb, 0);
  scenario.hosts[2].disk_mb_s = kDiskMbS;
  const auto fleet = run.start(scenario);
  double ahead = 0;
  for (int second = 1; second <= kSeconds; ++second) {
    fleet->run_for(1s);
    ahead = std::max(ahead, kMb * fleet->host(2).share() - kDiskMbS * second);
  }
  run.at_most("waiting_mb", ahead, 100, Seeds::all);
  run.at_least("use_of_disk", kMb * fleet->host(2).share() / (kDiskMbS * kSeconds), 0.9);
}

void a_slow_disk_bounds_what_waits_in_memory(Run& run) {
  Scenario scenario = flat_fleet(1, 1, 40, 100);
  scenario.hosts[1].disk_mb_s = 1;
  const auto fleet = run.start(scenario);
  fleet->run_for(40s);
  const auto decoded_mb = static_cast<double>(fleet->host(1).status().bundles.at(0).decoded_bytes) / 1e6;
  run.at_most("waiting_mb", fleet->host(1).share() * 100 - decoded_mb, 40, Seeds::all);
  run.at_most("last_s", Run::finish(*fleet)["last_s"], 110);
}

}  // namespace

void add_weak_host_cases(Cases& cases) {
  cases.push_back({"weak/processor", starved_peers_ask_for_less_serve_less_and_hold_nobody_back});
  cases.push_back({"weak/disk,fast_link", a_peer_fetches_no_further_ahead_than_its_disk_allows});
  cases.push_back({"weak/disk", a_slow_disk_bounds_what_waits_in_memory});
}

}  // namespace kestrel::sim::matrix
