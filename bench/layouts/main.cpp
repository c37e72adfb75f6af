// Compares layouts, schedules and ways to decode on one lossy link. docs/internals/coding.md explains the method.
#include <fmt/core.h>
#include <fmt/os.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cmath>
#include <future>
#include <thread>

#include "bench/layouts/plot.hpp"
#include "bench/layouts/transfer.hpp"
#include "core/field/field.hpp"

namespace kestrel::bench {
namespace {

using code::Overlap;

// Waste does not depend on the length of a symbol. So only a trial's first seed, which gives its CPU and memory,
// has the full length.
constexpr std::uint32_t kShortSymbolBytes = 32;
constexpr std::uint32_t kBlindSegmentGroups = 250;
constexpr double kLoss = 0.3;
constexpr std::array kOverlaps{Overlap::disjoint, Overlap::head_to_toe, Overlap::annex, Overlap::expander,
                               Overlap::grid};

struct Options {
  std::uint32_t seeds = 3;
  std::uint32_t jobs = std::max(1U, std::thread::hardware_concurrency());
  std::string plot;
  std::vector<std::string> parts{"targets", "segments", "layouts"};
};

Trial trial_of(Overlap overlap, std::uint32_t borrowed, Schedule schedule, Method method) {
  return {{.own = 50, .borrowed = overlap == Overlap::disjoint ? 0 : borrowed, .overlap = overlap},
          schedule == Schedule::feedback ? 32 : kBlindSegmentGroups,
          schedule,
          method,
          kLoss};
}

std::string layout_name(const Trial& trial) {
  static constexpr std::array kNames{"disjoint", "head-to-toe", "annex", "expander", "grid"};
  const code::Geometry& geometry = trial.geometry;
  std::string name = fmt::format("{} {}", kNames.at(static_cast<int>(geometry.overlap)), geometry.own);
  if (geometry.overlap == Overlap::disjoint) return name;
  return fmt::format("{}+{}, {}", name, geometry.borrowed, trial.method == Method::joint ? "joint" : "peeling");
}

std::string schedule_name(Schedule schedule) {
  return std::array{"blind, random", "blind, round-robin", "feedback"}.at(static_cast<int>(schedule));
}

// One trial's outcomes, by seed.
struct Series {
  Trial trial;
  std::vector<Outcome> outcomes;

  [[nodiscard]] double mean(double Outcome::*field) const {
    double sum = 0;
    for (const Outcome& outcome : outcomes) sum += outcome.*field;
    return sum / static_cast<double>(outcomes.size());
  }
};

void run_all(std::vector<Series>& all, std::uint32_t jobs) {
  std::vector<std::pair<Series*, std::size_t>> tasks;
  for (Series& series : all) {
    for (std::size_t seed = 0; seed < series.outcomes.size(); ++seed) tasks.emplace_back(&series, seed);
  }
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < tasks.size(); i = next++) {
      const auto [series, seed] = tasks[i];
      Trial trial = series->trial;
      if (seed > 0) trial.geometry.symbol_bytes = kShortSymbolBytes;
      series->outcomes[seed] = run(trial, seed);
    }
  };
  std::vector<std::future<void>> workers(jobs);
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
}

void print_table(std::string_view title, const std::vector<Series>& all) {
  fmt::print(
      "\n{}\n\n| schedule | layout | groups a segment | loss % | burst | seeds | waste % | worst seed | rounds "
      "| last 1% decoded, % of time | last 1% of rank | row operations | CPU ms/MB | memory / bytes |\n"
      "|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n",
      title);
  for (const Series& series : all) {
    const Trial& trial = series.trial;
    const bool knows_rank = trial.method == Method::joint || trial.geometry.overlap == Overlap::disjoint;
    fmt::print(
        "| {} | {} | {} | {:.0f} | {:g} | {} | {:.2f} | {:.2f} | {} | {:.1f} | {} | {:.0f} | {:.2f} | {:.2f} |\n",
        schedule_name(trial.schedule), layout_name(trial), trial.segment_groups, 100 * trial.loss, trial.burst,
        series.outcomes.size(), 100 * series.mean(&Outcome::waste),
        100 * std::ranges::max(series.outcomes, {}, &Outcome::waste).waste,
        trial.schedule == Schedule::feedback ? fmt::format("{:.2f}", series.mean(&Outcome::rounds)) : "-",
        100 * series.mean(&Outcome::tail_decoded),
        knows_rank ? fmt::format("{:.1f}", 100 * series.mean(&Outcome::tail_rank)) : "-",
        series.mean(&Outcome::row_operations), series.outcomes[0].cpu_ms_per_mb, series.outcomes[0].segment_memory);
  }
  std::fflush(stdout);
}

// Returns whether every target is met.
bool check_targets(const Options& options) {
  // One run of disjoint groups varies by several points, so their mean needs many.
  constexpr std::size_t kDisjointSeeds = 400;
  constexpr double kTolerance = 0.01;
  Trial product = trial_of(Overlap::grid, 0, Schedule::feedback, Method::joint);
  product.geometry = {};
  const std::vector<Outcome> many(kDisjointSeeds);
  const std::vector<Outcome> some(std::max(options.seeds, 10U));
  std::vector<Series> all{{trial_of(Overlap::disjoint, 0, Schedule::random, Method::peeling), many},
                          {trial_of(Overlap::disjoint, 0, Schedule::round_robin, Method::peeling), many},
                          {trial_of(Overlap::grid, 24, Schedule::round_robin, Method::joint), some},
                          {trial_of(Overlap::grid, 12, Schedule::feedback, Method::joint), some},
                          {product, some}};
  run_all(all, options.jobs);
  print_table("Known values and targets", all);

  const auto waste = [&](std::size_t i) { return all[i].mean(&Outcome::waste); };
  const std::vector<std::pair<std::string_view, bool>> checks{
      {"disjoint groups at random waste the known 56.0%, within a point", std::abs(waste(0) - 0.560) < kTolerance},
      {"disjoint groups in turn waste the known 30.6%, within a point", std::abs(waste(1) - 0.306) < kTolerance},
      {"blind, overlap wastes at most 1.5%", waste(2) <= 0.015},
      {"with feedback, it wastes at most 1% in 2.2 rounds", waste(3) <= 0.01 && all[3].mean(&Outcome::rounds) <= 2.2}};
  fmt::print("\n");
  for (const auto& [claim, met] : checks) fmt::print("{}: {}\n", met ? "met" : "MISSED", claim);
  return std::ranges::all_of(checks, [](const auto& check) { return check.second; });
}

void compare_segment_lengths(const Options& options) {
  std::vector<Series> all;
  for (const std::uint32_t groups : {2, 3, 4, 8, 12, 20, 32}) {
    for (const Overlap overlap : kOverlaps) {
      all.push_back({{{.overlap = overlap}, groups}, std::vector<Outcome>(options.seeds)});
    }
  }
  run_all(all, options.jobs);
  print_table("The default group size, by length of segment", all);
}

void compare_layouts(const Options& options) {
  const std::vector<std::pair<double, double>> links{{0, 1}, {0.2, 1}, {kLoss, 1}, {0.35, 1}, {kLoss, 4}};
  for (const auto& [loss, burst] : links) {
    std::vector<Series> all;
    for (const Schedule schedule : {Schedule::random, Schedule::round_robin, Schedule::feedback}) {
      for (const Overlap overlap : kOverlaps) {
        for (const Method method : {Method::peeling, Method::joint}) {
          if (overlap == Overlap::disjoint && method == Method::joint) continue;  // no different
          all.push_back({trial_of(overlap, 12, schedule, method), std::vector<Outcome>(options.seeds)});
          all.back().trial.loss = loss;
          all.back().trial.burst = burst;
        }
      }
    }
    run_all(all, options.jobs);
    print_table(fmt::format("{:.0f}% loss{}", 100 * loss, burst > 1 ? ", in bursts" : ""), all);
  }
}

// Each curve is the run with the median waste among its seeds.
void plot(const Options& options) {
  constexpr std::size_t kSeeds = 9;
  const std::array colours{"#d55e00", "#b8860b", "#56b4e9", "#0b4f9e"};
  std::vector<Panel> panels;
  for (const Schedule schedule : {Schedule::random, Schedule::round_robin, Schedule::feedback}) {
    const std::vector<Outcome> seeds(kSeeds);
    std::vector<Series> all{{trial_of(Overlap::disjoint, 0, schedule, Method::peeling), seeds},
                            {trial_of(Overlap::grid, 12, schedule, Method::peeling), seeds},
                            {trial_of(Overlap::grid, 12, schedule, Method::joint), seeds},
                            {trial_of(Overlap::grid, 24, schedule, Method::joint), seeds}};
    run_all(all, options.jobs);
    Panel& panel = panels.emplace_back(Panel{schedule_name(schedule), {}});
    for (std::size_t i = 0; i < all.size(); ++i) {
      std::ranges::sort(all[i].outcomes, {}, &Outcome::waste);
      panel.curves.push_back({layout_name(all[i].trial), colours.at(i), all[i].outcomes[kSeeds / 2]});
    }
  }
  const std::string title = fmt::format("100,000 packets in 2,000 groups at 30% loss (median of {} runs)", kSeeds);
  fmt::output_file(options.plot).print("{}", plot_progress(title, panels, kFileSymbols / (1 - kLoss)));
}

int study(int argc, char** argv) {
  Options options;
  CLI::App app("Compares layouts and schedules. Fails if a known value or a target is missed.");
  app.add_option("--seeds", options.seeds, "Runs for each row")->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--jobs", options.jobs, "Threads")->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--plot", options.plot, "Write progress against packets sent to this SVG file");
  app.add_option("parts", options.parts, "The tables to make")
      ->check(CLI::IsMember(options.parts))
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  fmt::print("Kernel: {}\n", field::kernel().name);
  const auto chosen = [&](std::string_view part) { return std::ranges::count(options.parts, part) > 0; };
  const bool met = !chosen("targets") || check_targets(options);
  if (chosen("segments")) compare_segment_lengths(options);
  if (chosen("layouts")) compare_layouts(options);
  if (!options.plot.empty()) plot(options);
  return met ? 0 : 1;
}

}  // namespace
}  // namespace kestrel::bench

int main(int argc, char** argv) {
  try {
    return kestrel::bench::study(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
