// urgent-time SCENARIO MB AFTER_S [KEY=VALUE]...: the simulated time of an urgent bundle of that size, published that
// long after the scenario's start: beside the scenario's bundle, and alone.
#include "sim/engine/urgency.hpp"

int main(int argc, char** argv) {
  using namespace kestrel;
  const std::vector<std::string> words(argv + 1, argv + argc);
  const double mb = words.size() < 3 ? 0 : std::strtod(words[1].c_str(), nullptr);
  const Result<sim::Scenario> scenario =
      mb > 0 ? sim::read_scenario(words[0], {words.begin() + 3, words.end()})
             : failure(Error::Kind::bad_input, "usage: urgent-time SCENARIO MB AFTER_S [KEY=VALUE]...");
  if (!scenario) {
    fmt::print(stderr, "{}\n", scenario.error().message);
    return 2;
  }
  sim::UrgentJob job{static_cast<std::uint64_t>(mb * 1e6), from_seconds(std::strtod(words[2].c_str(), nullptr))};
  const double beside = sim::seconds_for(job, *scenario);
  job.alone = true;
  const double alone = sim::seconds_for(job, *scenario);
  fmt::print("{} seed {}: {:.1f} s beside the other, {:.1f} s alone, ratio {:.2f}\n", scenario->name, scenario->seed,
             beside, alone, beside / alone);
  return 0;
}
