// Paces all that leaves through one outbound bottleneck, from what its receivers report.
#pragma once

#include "rate/budget.hpp"
#include "rate/inflow.hpp"

namespace kestrel::rate {

class Outlet {
 public:
  // The sums over the flows that are running.
  struct Flows {
    double through = 0, rtt_times_through = 0, noise_times_through = 0, loss_times_through = 0, through_overflowing = 0;
    void add(const Feedback& feedback, Duration rtt);
  };

  void on_feedback(Time now, const Feedback& feedback);
  // Call every few milliseconds while sending.
  void update(Time now, const Flows& flows);

  // When the next burst may leave, which is `now` or earlier if it may leave at once.
  Time ready_at(Time now);
  void spend(double bytes) { bucket_.spend(bytes), sent_.add(bytes); }

  // Bursts make sending cheap. This many packets take about a millisecond.
  [[nodiscard]] int burst_packets() const;
  // Whether flows have lately been kept waiting for the budget.
  [[nodiscard]] bool saturated() const { return waiting_ > 0.5; }
  [[nodiscard]] double rate() const { return budget_.rate(); }
  [[nodiscard]] const Budget& budget() const { return budget_; }

 private:
  Budget budget_;
  Bucket bucket_;
  RecentMinimum queue_;
  Time updated_at_ = kLongAgo;
  bool spilled_ = true;  // since the last update
  Throughput sent_;
  double sent_peak_ = 0, waiting_ = 0, excess_ = 0;
};

}  // namespace kestrel::rate
