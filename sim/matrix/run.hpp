// One case of the matrix on one seed. A case builds fleets through it, and gives it figures.
#pragma once

#include "sim/engine/fleets.hpp"
#include "sim/engine/summary.hpp"
#include "sim/matrix/figure.hpp"

namespace kestrel::sim::matrix {

class Run {
 public:
  struct Sample {
    std::string figure;
    Rule rule;
    double value;
  };

  explicit Run(std::uint64_t seed) : seed_(seed) {}
  [[nodiscard]] std::uint64_t seed() const { return seed_; }

  // Primed, with this run's seed. Throws if the sources do not complete.
  [[nodiscard]] std::unique_ptr<Simulation> start(Scenario scenario) const;
  // Runs to the end, and gives the summary with a row for each host. Throws if the deadline comes first.
  static Json finish(Simulation& fleet);
  [[nodiscard]] Json finish(Scenario scenario) const { return finish(*start(std::move(scenario))); }
  // Throws if `done` does not come to hold in time.
  static void wait(Simulation& fleet, Duration limit, const std::function<bool()>& done);
  static void wait_for_share(Simulation& fleet, std::uint32_t host, double share);

  // Every seed must give the same figures, in the same order.
  void at_most(std::string figure, double value, double limit, Seeds seeds = Seeds::nine_in_ten);
  void at_least(std::string figure, double value, double limit, Seeds seeds = Seeds::nine_in_ten);
  // A summary's time, drops, delay and useless packets, which only the baseline limits.
  void record(const Json& summary);

  [[nodiscard]] const std::vector<Sample>& samples() const { return samples_; }

 private:
  std::uint64_t seed_;
  std::vector<Sample> samples_;
};

// What a queue takes in the coming seconds.
double mbit_over(Simulation& fleet, const MeteredQueue& queue, Duration duration);
// Over some rows of a summary's hosts.
double mean_of_hosts(const Json& summary, const std::string& key, std::size_t first, std::size_t end);

struct Case {
  std::string name;
  std::function<void(Run&)> run;
};
using Cases = std::vector<Case>;

// One file of sim/matrix/cases each.
void add_cap_cases(Cases& cases);
void add_hop_cases(Cases& cases);
void add_neighbour_cases(Cases& cases);
void add_recovery_cases(Cases& cases);
void add_relaying_cases(Cases& cases);
void add_site_cases(Cases& cases);
void add_weak_host_cases(Cases& cases);
// All of those.
Cases scripted_cases();

// A case that runs a scenario's file to its end, and records the summary.
Case scenario_case(const std::filesystem::path& file, const std::vector<std::string>& settings);

}  // namespace kestrel::sim::matrix
