// kestrel-matrix: runs each case on many seeds, and compares its figures with their limits and the stored baseline.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <regex>

#include "sim/matrix/baseline.hpp"
#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {
namespace {

struct Options {
  std::string only;
  std::vector<std::string> scenarios, settings;
  std::string baseline = KESTREL_MATRIX_FOLDER "/baseline.txt";
  std::uint32_t seeds = 20, first_seed = 1;
  unsigned jobs = std::thread::hardware_concurrency();
  bool record = false, all = false, each = false, stop = false;
};

Cases choose_cases(const Options& options) {
  Cases cases;
  std::set<std::filesystem::path> files(options.scenarios.begin(), options.scenarios.end());
  if (files.empty()) {
    for (const auto& file : std::filesystem::directory_iterator(KESTREL_MATRIX_FOLDER "/scenarios")) files.insert(file);
    cases = scripted_cases();
  }
  for (const auto& file : files) cases.push_back(scenario_case(file, options.settings));
  const std::regex only(options.only);
  std::erase_if(cases, [&](const Case& a_case) { return !std::regex_search(a_case.name, only); });
  if (cases.empty()) throw std::runtime_error("no case has such a name");
  return cases;
}

// Gathers the runs of each case, and judges the case when its last one ends. Thread-safe.
class Results {
 public:
  Results(const Options& options, Baseline baseline) : options_(options), baseline_(std::move(baseline)) {}

  void add(const Case& a_case, Run run, const std::string& error) {
    const std::scoped_lock lock(mutex_);
    Runs& runs = runs_[a_case.name];
    if (error.empty()) {
      const std::uint64_t seed = run.seed();
      runs.good.emplace(seed, std::move(run));
    } else {
      fmt::print("FAILS {}, seed {}: {}\n", a_case.name, run.seed(), error);
      ++failed_;
    }
    if (++runs.ended < options_.seeds || runs.good.empty()) return;
    for (std::size_t i = 0; i < runs.good.begin()->second.samples().size(); ++i) judge_figure(a_case, runs, i);
    std::ignore = std::fflush(stdout);
  }

  [[nodiscard]] int passed() const { return passed_; }
  [[nodiscard]] int failed() const { return failed_; }
  [[nodiscard]] const Baseline& measured() const { return measured_; }

 private:
  struct Runs {
    std::map<std::uint64_t, Run> good;  // by seed
    std::uint32_t ended = 0;
  };

  void judge_figure(const Case& a_case, const Runs& runs, std::size_t index) {
    const Run::Sample& first = runs.good.begin()->second.samples()[index];
    std::vector<double> values;
    values.reserve(runs.good.size());
    for (const auto& [seed, run] : runs.good) values.push_back(run.samples().at(index).value);
    const std::string key = a_case.name + ":" + first.figure;
    const Spread spread = measured_[key] = Spread::of(values, first.rule);
    std::optional<Spread> stored;
    if (baseline_.contains(key)) stored = baseline_.at(key);

    auto trouble = judge(first.rule, values, options_.record ? std::nullopt : stored);
    if (!trouble && !stored && !options_.record && options_.scenarios.empty()) trouble = "it has no baseline: --record";
    ++(trouble ? failed_ : passed_);
    if (!trouble && !options_.all && !options_.each) return;
    const auto shown = [](const Spread& s) {
      return fmt::format("{:.4g} / {:.4g} / {:.4g}", s.median, s.p90, s.worst);
    };
    fmt::print("{:<5} {:<62} {:<28}{}{}\n", trouble ? "FAILS" : "ok", key, shown(spread),
               stored ? " was " + shown(*stored) : "", trouble ? ": " + *trouble : "");
    if (options_.each) fmt::print("      {:.4g}\n", fmt::join(values, " "));
  }

  const Options& options_;
  const Baseline baseline_;
  std::mutex mutex_;
  std::map<std::string, Runs> runs_;
  Baseline measured_;
  std::atomic<int> passed_ = 0, failed_ = 0;
};

int run_matrix(const Options& options) {
  const Cases cases = choose_cases(options);
  const Baseline baseline = options.scenarios.empty() ? read_baseline(options.baseline) : Baseline{};
  Results results(options, baseline);
  fmt::print("{} cases on seeds {} to {}. Figures are median / 90th percentile / worst.\n", cases.size(),
             options.first_seed, options.first_seed + options.seeds - 1);
  const auto tasks = static_cast<std::uint32_t>(cases.size()) * options.seeds;
  std::atomic<std::uint32_t> next = 0;
  {
    std::vector<std::jthread> threads(options.jobs);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (std::uint32_t task = next++; task < tasks && !(options.stop && results.failed() > 0); task = next++) {
          const Case& a_case = cases[task / options.seeds];
          Run run(options.first_seed + task % options.seeds);
          std::string error;
          try {
            a_case.run(run);
          } catch (const std::runtime_error& thrown) {
            error = thrown.what();
          }
          results.add(a_case, std::move(run), error);
        }
      });
    }
  }
  if (options.record) {
    Baseline merged = results.measured();
    if (!options.only.empty()) merged.insert(baseline.begin(), baseline.end());
    write_baseline(options.baseline, merged);
  }
  fmt::print("matrix: {} passed, {} failed\n", results.passed(), results.failed());
  return results.failed() == 0 ? 0 : 1;
}

}  // namespace
}  // namespace kestrel::sim::matrix

int main(int argc, char** argv) {
  kestrel::sim::matrix::Options options;
  CLI::App app("Runs simulated fleets on many seeds, and compares their figures with limits and a stored baseline.");
  app.add_option("pattern", options.only, "Only the cases whose names match this regular expression");
  app.add_option("--seeds", options.seeds, "How many seeds")->check(CLI::Range(1, 100'000));
  app.add_option("--first-seed", options.first_seed, "The first of them");
  app.add_option("--jobs", options.jobs, "How many to run at a time")->check(CLI::Range(1, 4096));
  app.add_option("--baseline", options.baseline, "The baseline's file");
  auto* record = app.add_flag("--record", options.record, "Store these figures as the baseline. Limits still apply");
  auto* files = app.add_option("--scenario", options.scenarios, "Run these files in place of the matrix's own cases")
                    ->check(CLI::ExistingFile)
                    ->excludes(record);
  app.add_option("--set", options.settings, "Change a value in those files")->allow_extra_args(false)->needs(files);
  app.add_flag("--all", options.all, "Print the figures that pass too");
  app.add_flag("--each", options.each, "Print each seed's value too");
  app.add_flag("--stop", options.stop, "Stop at the first failure")->excludes(record);
  CLI11_PARSE(app, argc, argv);
  try {
    return kestrel::sim::matrix::run_matrix(options);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
