// Shares one inbound bottleneck among the flows that cross it.
#pragma once

#include <span>
#include <vector>

#include "rate/budget.hpp"
#include "rate/inflow.hpp"

namespace kestrel::rate {

class Intake {
 public:
  struct Flow {
    Inflow* inflow;
    Path* path;
  };

  void on_data(Time now, Inflow& flow, const Inflow::Arrival& arrival);
  // Measures, then sets the grant of each of `flows`, which are all that have asks open. Call every few milliseconds.
  void update(Time now, std::span<const Flow> flows, double cap);

  // Whether the flows would fill the budget. If not, more parents would help.
  [[nodiscard]] bool saturated() const { return saturated_; }
  // From 0 to 1: how much of the time lately the link has had room that the flows did not use.
  [[nodiscard]] double hunger() const { return hunger_; }
  [[nodiscard]] double rate() const { return rate_; }
  // A parent sends at least a packet a second, so the cap has room for only so many.
  [[nodiscard]] double flows_max() const { return std::max(1.0, std::floor(cap_ / (1.5 * kPacketBytes))); }
  [[nodiscard]] double through() const { return through_.value(); }
  // The delay that all its flows have had in common lately.
  [[nodiscard]] double queue() const { return queue_trend_; }
  [[nodiscard]] const Budget& budget() const { return budget_; }
  // Of the link's own loss. A full queue drops in runs too.
  [[nodiscard]] double burstiness() const { return loss_.burstiness(); }
  [[nodiscard]] Loss loss() const { return loss_.expected(loss_.natural({})); }

 private:
  struct Sums {
    std::vector<double> queues;  // of the flows that are running
    double taken = 0, through = 0, lag_times_through = 0, jitter_times_through = 0;
  };

  void measure(Time now, double elapsed, std::span<const Flow> flows);
  Sums measure_flows(Time now, double elapsed, std::span<const Flow> flows, const Inflow::Shared& shared);
  // `agreed_queue` is what enough flows show to be at this end.
  Inflow::Allowance allow(double elapsed, double least_queue, double agreed_queue);
  void track_hunger(double elapsed);
  void share_out(std::span<const Flow> flows);

  Budget budget_;
  Throughput through_;
  SteadyThroughput steady_through_;
  RecentMinimum queue_;
  LossMeter loss_;
  Time updated_at_ = kLongAgo;
  double rate_ = budget_.rate(), cap_ = kUnlimited;
  double hunger_ = 1, queue_trend_ = 0;
  bool saturated_ = false;
};

}  // namespace kestrel::rate
