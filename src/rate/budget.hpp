// The rate that one bottleneck can carry, found from throughput and queueing delay. A link's own loss plays no part.
//
// It aims at a short standing queue. While there is a queue, throughput is the link's capacity, and the rate is that
// capacity corrected for the queue's distance from the target. While there is none and the budget is what limits the
// traffic, it probes upward, ever faster. A round is one lag.
#pragma once

#include "rate/fair_floor.hpp"
#include "rate/queue_target.hpp"

namespace kestrel::rate {

class Budget {
 public:
  struct Reading {
    double through;            // crossing the bottleneck lately
    double queue;              // the delay that all its flows have in common
    double noise;              // how much of that may be jitter
    double lag;                // from a change of rate to seeing its effect
    bool binding;              // the flows would take more if they were allowed
    double loss;               // the share that the flows expect to lose
    bool overflowing;          // more is lost than the link itself loses
    bool needs_check = false;  // the link's own loss is in doubt
  };

  void update(double elapsed, Reading reading);
  // A train of packets crossed at this rate. Once the budget has met a queue, it counts only for the floor.
  void suggest(double rate);

  [[nodiscard]] double rate() const { return rate_; }
  [[nodiscard]] double capacity() const { return capacity_; }
  [[nodiscard]] double target() const { return target_.value(); }
  // A shorter queue is taken to drop nothing.
  [[nodiscard]] double empty_below() const;
  [[nodiscard]] bool calm() const { return calm_; }
  // What it keeps against a queue that is not its own.
  [[nodiscard]] const FairFloor& floor() const { return floor_; }
  std::optional<double> take_lasting_delay() { return floor_.take_lasting_delay(); }
  [[nodiscard]] bool starting() const { return starting_; }

 private:
  void track_capacity(double elapsed, const Reading& reading, bool spilling);
  double gain(double rounds, const Reading& reading, bool spilling);
  void drain_if_suspect(double rounds, bool suspect);

  static constexpr double kFirstRate = 300e3;
  double capacity_ = kFirstRate / 2, rate_ = kFirstRate;
  QueueTarget target_;
  FairFloor floor_;
  double queue_mean_ = 0;
  double calm_rounds_ = 10;  // spent at the budget without a queue. It starts high enough to double each round
  double full_rounds_ = 0, overflowing_rounds_ = 0, suspect_rounds_ = 0;
  bool starting_ = true, calm_ = true;
};

}  // namespace kestrel::rate
