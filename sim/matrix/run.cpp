#include "sim/matrix/run.hpp"

#include "sim/must.hpp"

namespace kestrel::sim::matrix {
namespace {

constexpr double kGrainOfLimit = 0.02;

}  // namespace

std::unique_ptr<Simulation> Run::start(Scenario scenario) const {
  scenario.seed = seed_;
  auto fleet = std::make_unique<Simulation>(std::move(scenario));
  if (!fleet->prime()) throw std::runtime_error("the sources did not all complete");
  return fleet;
}

Json Run::finish(Simulation& fleet) {
  if (!fleet.finish()) throw std::runtime_error("the deadline came first");
  Json summary = summarise(fleet);
  summary["hosts"] = describe_hosts(fleet);
  return summary;
}

void Run::wait(Simulation& fleet, Duration limit, const std::function<bool()>& done) {
  if (!fleet.run_until(fleet.now() + limit, done)) {
    throw std::runtime_error(fmt::format("it waited {} s in vain", to_seconds(limit)));
  }
}

void Run::wait_for_share(Simulation& fleet, std::uint32_t host, double share) {
  wait(fleet, 5min, [&] { return fleet.host(host).share() > share; });
}

void Run::at_most(std::string figure, double value, double limit, Seeds seeds) {
  samples_.push_back({std::move(figure), {.grain = kGrainOfLimit * limit, .limit = limit, .seeds = seeds}, value});
}

void Run::at_least(std::string figure, double value, double limit, Seeds seeds) {
  at_most(std::move(figure), value, limit, seeds);
  samples_.back().rule.higher_is_better = true;
}

void Run::record(const Json& summary) {
  for (const auto& [figure, grain] : {std::pair{"last_over_bound", 0.01},
                                      {"worst_over_own", 0.015},
                                      {"dropped_percent", 0.5},
                                      {"worst_median_wait_ms", 8},
                                      {"useless_share", 0.003}}) {
    samples_.push_back({figure, {.grain = grain}, summary[figure].get<double>()});
  }
}

double mbit_over(Simulation& fleet, const MeteredQueue& queue, Duration duration) {
  const std::uint64_t before = queue.traffic.bytes;
  fleet.run_for(duration);
  return static_cast<double>(queue.traffic.bytes - before) * 8e-6 / to_seconds(duration);
}

double mean_of_hosts(const Json& summary, const std::string& key, std::size_t first, std::size_t end) {
  double sum = 0;
  for (std::size_t host = first; host < end; ++host) sum += summary["hosts"][host][key].get<double>();
  return sum / static_cast<double>(end - first);
}

Cases scripted_cases() {
  Cases cases;
  for (const auto add : {add_cap_cases, add_hop_cases, add_neighbour_cases, add_recovery_cases, add_relaying_cases,
                         add_site_cases, add_weak_host_cases}) {
    add(cases);
  }
  return cases;
}

Case scenario_case(const std::filesystem::path& file, const std::vector<std::string>& settings) {
  return {"fleet/" + file.stem().string(), [=](Run& run) {
            std::vector<std::string> seeded = settings;  // a file's counts, start times and targets are drawn too
            seeded.push_back(fmt::format("seed={}", run.seed()));
            run.record(run.finish(must(read_scenario(file, seeded))));
          }};
}

}  // namespace kestrel::sim::matrix
