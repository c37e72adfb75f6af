// How old the fleet's view is and what it costs, with the real census on a virtual network.
#include <CLI/CLI.hpp>
#include <cmath>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

struct Settings {
  FleetConfig fleet{.peers = 5000, .sites = 50, .dials = 16};
  double transfer_s = 540;
  unsigned churn_per_minute = 0;
  bool sign_progress = false;
};

class Experiment {
 public:
  explicit Experiment(const Settings& settings)
      : settings_(settings), fleet_(settings.fleet), up_since_(settings.fleet.peers) {
    fleet_.holdings = [this](std::uint32_t index, Time now) { return std::vector{holding(index, now)}; };
    fleet_.readings = [this](std::uint32_t index, Time now) {
      const double noise = now >= finish_of(index) ? 0 : Random(index ^ now.time_since_epoch().count()).uniform() - 0.5;
      return Readings{0.3 + 0.08 * noise, 600ms, 50e9, Bottleneck::link};
    };
  }

  void run() {
    fleet_.run_for(60s);
    measure("joined, unwatched", 20s);
    watching_ = true;
    const Time start = fleet_.now();
    while (!step().settled) {
    }
    fmt::print("first view settled after {} s with {} rows, {:.0f} kB at the watcher\n", (fleet_.now() - start) / 1s,
               step().rows.size(), static_cast<double>(fleet_[0].bytes_received) / 1e3);
    measure("warming up", 15s);
    measure("transferring", 120s);
    finish_from_ = fleet_.now();
    measure("all finish within 20 s", 45s);
    measure("finished, watched", 30s);
    watching_ = false;
    fleet_.run_for(kWatchLease + 40s);
    measure("finished, unwatched", 30s);
  }

 private:
  [[nodiscard]] Time finish_of(std::uint32_t index) const {
    return finish_from_ == kNever ? kNever : finish_from_ + Duration(Random::mix(index) % 20'000'000);
  }

  // Progress is the time, so that a row shows when it was sampled.
  [[nodiscard]] Holding holding(std::uint32_t index, Time now) const {
    const Duration elapsed = now - start_;
    const std::uint64_t stamp = settings_.sign_progress ? elapsed / 1s : 0;
    return {.bundle = "maps",
            .number = 3,
            .total_bytes = kBundleBytes + (now < finish_of(index) ? stamp : 0),
            .verified = now >= finish_of(index),
            .progress = to_seconds(elapsed) / settings_.transfer_s,
            .bytes_per_second = 22e6 * (0.7 + 0.6 * Random(index ^ now.time_since_epoch().count()).uniform())};
  }

  View step() {
    churn();
    if (watching_) fleet_[0].census.watch(fleet_.now());
    fleet_.run_for(1s);
    return watching_ ? fleet_[0].census.view(fleet_.now()) : View{};
  }

  // A peer dies without a word, and comes back a minute later at a new address.
  void churn() {
    for (; !dead_.empty() && dead_.front().second <= fleet_.now(); dead_.pop()) {
      fleet_.restart(dead_.front().first);
      up_since_[dead_.front().first] = fleet_.now();
    }
    for (owed_deaths_ += settings_.churn_per_minute; owed_deaths_ >= 60; owed_deaths_ -= 60) {
      const auto index = static_cast<std::uint32_t>(1 + random_.below(settings_.fleet.peers - 1));
      if (!fleet_.is_up(index)) continue;
      fleet_.kill(index);
      dead_.emplace(index, fleet_.now() + 60s);
    }
  }

  // Of each live peer's row: how long ago what it shows was last true.
  void add_ages(const View& view, std::vector<double>& ages) const {
    for (const Row& row : view.rows) {
      const std::uint32_t index = Fleet::index_of(row);
      if (!fleet_.is_up(index)) continue;
      const Holding& shown = row.status.holdings.at(0);
      const Time sampled = shown.verified ? fleet_.now() : start_ + from_seconds(shown.progress * settings_.transfer_s);
      ages.push_back(to_seconds(fleet_.now() - std::max(sampled, up_since_[index])));
    }
  }

  std::vector<std::uint64_t> bytes_received() {
    std::vector<std::uint64_t> bytes(settings_.fleet.peers);
    for (std::uint32_t i = 0; i < bytes.size(); ++i) bytes[i] = fleet_.is_up(i) ? fleet_[i].bytes_received : 0;
    return bytes;
  }

  void measure(std::string_view phase, Duration duration) {
    const std::vector<std::uint64_t> before = bytes_received();
    std::vector<double> ages;
    for (Duration done{}; done < duration; done += 1s) add_ages(step(), ages);

    // Lost packets took airtime too.
    const double scale = 1 / (1 - settings_.fleet.loss) / to_seconds(duration);
    std::vector<double> rates;
    for (const std::uint64_t after : bytes_received()) {
      rates.push_back(static_cast<double>(after - std::min(after, before[rates.size()])) * scale);
    }
    const double watcher = rates[0];
    rates.erase(rates.begin());
    std::ranges::sort(rates);
    std::ranges::sort(ages);
    const auto at = [](const std::vector<double>& sorted, double share) {
      return sorted[static_cast<std::size_t>(share * static_cast<double>(sorted.size() - 1))];
    };
    fmt::print("{:24} B/s in: watcher {:6.0f} ({:.2f}% of 10 Mbit/s), median peer {:4.0f}, busiest {:5.0f}", phase,
               watcher, watcher / 12'500, at(rates, 0.5), rates.back());
    if (!ages.empty()) {
      const auto late = static_cast<double>(ages.end() - std::ranges::upper_bound(ages, 15.0));
      fmt::print("; age s: median {:.1f}, 99% {:.1f}, max {:.1f}, over 15 s {:.3f}%", at(ages, 0.5), at(ages, 0.99),
                 ages.back(), 100 * late / static_cast<double>(ages.size()));
    }
    fmt::print("\n");
  }

  static constexpr std::uint64_t kBundleBytes = 12'000'000'000;
  Settings settings_;
  Fleet fleet_;
  Time start_ = fleet_.now(), finish_from_ = kNever;
  Random random_{settings_.fleet.seed};
  std::vector<Time> up_since_;
  std::queue<std::pair<std::uint32_t, Time>> dead_;
  unsigned owed_deaths_ = 0;  // in sixtieths
  bool watching_ = false;
};

}  // namespace
}  // namespace kestrel::census::testing

int main(int argc, char** argv) {
  kestrel::census::testing::Settings settings;
  int rtt_min_ms = 20;
  int rtt_max_ms = 1200;
  CLI::App app("Measures the age and the cost of the fleet's view.");
  app.add_option("--peers", settings.fleet.peers)->check(CLI::Range(2, 200'000));
  app.add_option("--sites", settings.fleet.sites)->check(CLI::PositiveNumber);
  app.add_option("--loss", settings.fleet.loss, "Each way, as a share")->check(CLI::Range(0.0, 0.6));
  app.add_option("--rtt-min", rtt_min_ms, "Inside a site, in ms");
  app.add_option("--rtt-max", rtt_max_ms, "Between sites, in ms");
  app.add_option("--churn", settings.churn_per_minute, "Deaths a minute");
  app.add_option("--seed", settings.fleet.seed);
  app.add_flag("--sign-progress", settings.sign_progress, "For comparison: sign every change of progress");
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  CLI11_PARSE(app, argc, argv);
  settings.fleet.rtt_min = std::chrono::milliseconds(rtt_min_ms);
  settings.fleet.rtt_max = std::chrono::milliseconds(rtt_max_ms);
  kestrel::census::testing::Experiment(settings).run();
}
