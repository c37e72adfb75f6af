// kestrel-faults: runs seeds of mixed faults, and names those that break a promise.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>

#include "sim/engine/workers.hpp"
#include "sim/faults/seed.hpp"

namespace kestrel::sim {
namespace {

struct Options {
  std::uint64_t first = 1;
  std::uint32_t count = 1;
  unsigned threads = std::thread::hardware_concurrency();
  std::vector<std::string> only;
  bool on_channel = false, behind_relays = false, broadcast = false, mixed = false, aged = false;
  std::string histories;
  bool fail_fast = false;
};

thread_local std::string crash_note;

void on_crash(int signal) {
  std::ignore = write(STDERR_FILENO, crash_note.data(), crash_note.size());
  std::ignore = std::signal(signal, SIG_DFL);
  std::ignore = std::raise(signal);
}

int run(const Options& options) {
  for (const int signal : {SIGSEGV, SIGABRT, SIGFPE, SIGBUS}) std::ignore = std::signal(signal, on_crash);
  std::mutex mutex;
  std::atomic<std::uint64_t> next = options.first;
  std::atomic<int> failed = 0;
  std::map<std::string, int> struck;
  std::multimap<double, std::uint64_t> calm_times;
  Workers(options.threads).run(options.count, [&](std::uint32_t /*task*/) {
    if (options.fail_fast && failed > 0) return;
    const std::uint64_t seed = next++;
    crash_note = fmt::format("seed {}: crashed\n", seed);
    std::ofstream history;
    if (!options.histories.empty()) history.open(fmt::format("{}/{}.jsonl", options.histories, seed));
    const SeedOutcome outcome =
        run_seed(seed, {options.only, history.is_open() ? &history : nullptr, options.on_channel, options.behind_relays,
                        options.broadcast, options.mixed, options.aged});

    const std::scoped_lock guard(mutex);
    for (const auto& [name, count] : outcome.struck) struck[name] += count;
    if (outcome.violations.empty()) {
      calm_times.emplace(outcome.calm_s, seed);
      return;
    }
    ++failed;
    fmt::print("seed {}: {}\n", seed, outcome.violations.front());
    std::ignore = std::fflush(stdout);
  });

  nlohmann::ordered_json result{{"passed", calm_times.size()}, {"failed", failed.load()}};
  if (!calm_times.empty()) {
    result["calm_p50_s"] = std::next(calm_times.begin(), std::ssize(calm_times) / 2)->first;
    result["calm_max_s"] = calm_times.rbegin()->first;
    result["slowest_seed"] = calm_times.rbegin()->second;
  }
  result["struck"] = struck;
  fmt::print("{}\n", result.dump());
  return failed > 0 ? 1 : 0;
}

}  // namespace
}  // namespace kestrel::sim

int main(int argc, char** argv) {
  kestrel::sim::Options options;
  CLI::App app("Runs small fleets under faults drawn from seeds, and checks the promises at every step.");
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--count", options.count, "How many seeds to run")->check(CLI::Range(1, 1 << 30));
  app.add_option("--threads", options.threads, "Seeds at a time");
  app.add_flag("--broadcast", options.broadcast, "As --on-channel, and the first source broadcasts too");
  app.add_flag("--on-channel", options.on_channel, "Put each site on one channel, so that its peers cast");
  app.add_flag("--behind-relays", options.behind_relays, "Put a camp behind relays that store nothing");
  app.add_option("--only", options.only, "Only these situations")
      ->delimiter(',')
      ->check(CLI::IsMember(kestrel::sim::situations()));
  app.add_flag("--mixed", options.mixed, "Run the mixed seeds, in which the features meet each other")
      ->excludes("--broadcast", "--on-channel", "--behind-relays", "--only");
  app.add_flag("--aged", options.aged, "Add a past, slow disks, changing round trips and a bound on memory")
      ->needs("--mixed");
  app.add_option("--histories", options.histories, "Write each seed's history to SEED.jsonl in this folder")
      ->check(CLI::ExistingDirectory);
  app.add_flag("--fail-fast", options.fail_fast, "Start no more seeds after a failure");
  CLI11_PARSE(app, argc, argv);
  return kestrel::sim::run(options);
}
