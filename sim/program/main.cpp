// kestrel-sim: runs one scenario, and prints its figures.
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "sim/must.hpp"
#include "sim/program/timeline.hpp"

namespace kestrel::sim {
namespace {

struct Options {
  std::string path;
  std::vector<std::string> settings;
  unsigned threads = 0;
  double period_s = 1;
  bool timeline = false, hosts = false, json = false, log = false;
};

class LogPrinter final : public Tap {
 public:
  explicit LogPrinter(Simulation& fleet) : fleet_(fleet) {}
  void on_event(Time now, Host& host, const node::Event& event) override {
    const auto print = [&](std::string_view text) {
      fmt::print("{:10.6f} {}: {}\n", fleet_.seconds(now), host.spec().name, text);
    };
    if (const auto* log = std::get_if<node::LogEvent>(&event)) print(log->message);
    if (const auto* culprit = std::get_if<node::CulpritEvent>(&event)) print("culprit: " + culprit->reason);
    if (const auto* discarded = std::get_if<node::DiscardedEvent>(&event)) print("discarded: " + discarded->reason);
    if (std::holds_alternative<node::CompleteEvent>(event)) print("complete");
  }

 private:
  Simulation& fleet_;
};

void print_table(const Json& rows) {
  if (rows.empty()) return;
  const auto width = [](const std::string& key) { return std::max<std::size_t>(key.size(), key == "name" ? 16 : 7); };
  for (const auto& cell : rows.front().items()) fmt::print("{:>{}} ", cell.key(), width(cell.key()));
  for (const Json& row : rows) {
    fmt::print("\n");
    for (const auto& cell : row.items()) {
      const Json& value = cell.value();
      fmt::print("{:>{}} ", value.is_string() ? value.get<std::string>() : value.dump(), width(cell.key()));
    }
  }
  fmt::print("\n\n");
}

// These figures alone depend on the machine.
void add_costs(Json& result, std::size_t hosts, std::chrono::duration<double> wall) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  result["memory_kb_per_host"] = static_cast<std::size_t>(usage.ru_maxrss) / hosts;
  result["cpu_ms"] =
      (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000 + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1000;
  result["wall_ms"] = static_cast<std::int64_t>(wall.count() * 1000);
}

int run(Options options) {
  const auto began = std::chrono::steady_clock::now();
  const Scenario scenario = must(read_scenario(options.path, options.settings));
  if (options.threads == 0) {
    options.threads = std::clamp<unsigned>(scenario.hosts.size() / 16, 1, std::thread::hardware_concurrency());
  }
  Simulation fleet(scenario, options.log ? 1 : options.threads);
  LogPrinter printer(fleet);
  for (Host& host : fleet.hosts()) {
    host.dials_streams = true;
    if (options.log) host.taps.push_back(&printer);
  }
  if (!fleet.prime()) throw std::runtime_error("the sources did not all complete, even without loss");
  std::optional<Timeline> timeline;
  if (options.timeline) timeline.emplace(fleet, from_seconds(options.period_s));
  const bool finished = fleet.finish();
  fleet.run_for(from_seconds(scenario.linger_s));

  Json result = summarise(fleet);
  add_costs(result, scenario.hosts.size(), std::chrono::steady_clock::now() - began);
  if (options.json) result.update({{"hosts", describe_hosts(fleet)}, {"sites", describe_sites(fleet)}});
  if (options.hosts) {
    for (const Json& rows : {describe_hosts(fleet), describe_sites(fleet), result["classes"]}) print_table(rows);
  }
  fmt::print("{}\n", result.dump());
  return finished ? 0 : 1;
}

}  // namespace
}  // namespace kestrel::sim

int main(int argc, char** argv) {
  kestrel::sim::Options options;
  CLI::App app("Runs a fleet of real Kestrel peers on a modelled network, in virtual time.");
  app.add_option("scenario", options.path, "The scenario's TOML file")->required()->check(CLI::ExistingFile);
  app.add_option("--set", options.settings, "Change a value: seed=2, loss=0, bundle.mb=64, GROUP_OR_SITE.count=8")
      ->allow_extra_args(false);
  app.add_option("--threads", options.threads, "The result is the same for any number. Default: one for 16 hosts");
  app.add_flag("--timeline", options.timeline, "Print the use of links and the progress in each period");
  app.add_option("--period", options.period_s, "The timeline's period in seconds")->check(CLI::Range(1e-3, 1e6));
  app.add_flag("--hosts", options.hosts, "Print a row for each host, site and class of peer");
  app.add_flag("--json", options.json, "Put each host's and site's figures in the result");
  app.add_flag("--log", options.log, "Print the peers' messages, on one thread");
  CLI11_PARSE(app, argc, argv);
  try {
    return kestrel::sim::run(options);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "{}: {}\n", options.path, error.what());
    return 2;
  }
}
