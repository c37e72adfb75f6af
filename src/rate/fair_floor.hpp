// The share that a budget keeps when someone else holds the queue full.
//
// Steering by delay alone would yield the whole link to one bulk TCP flow, so the rate stays above a floor, which
// starts at a quarter of the link. What happens at the floor shows whose the queue is:
// - If less arrives than is sent, the link has slowed or is shared with other peers, and the floor gives way.
// - If a long queue stands still, it is not ours, since peers that steer by delay would drain it. The floor rises.
// - If the queue takes no notice of that either, it is no queue: the path has become longer.
#pragma once

#include <optional>

#include "rate/filters.hpp"

namespace kestrel::rate {

class FairFloor {
 public:
  struct Reading {
    double elapsed, lag;
    double queue, target;
    double wanted;  // the rate by delay alone
    double through, capacity, loss;
    bool binding, overflowing;
  };

  // A train of packets crossed at this rate, which is the link's even if others fill it.
  void note_train(double rate);
  void update(const Reading& reading);

  [[nodiscard]] double value() const;
  // Whether the queue may be TCP's.
  [[nodiscard]] bool contested() const { return contested_; }
  // Delay that has turned out to belong to the path. Each is returned once.
  std::optional<double> take_lasting_delay() { return std::exchange(lasting_delay_, std::nullopt); }

 private:
  void follow_link(const Reading& reading);
  void give_way_if_overloaded(double rounds, const Reading& reading);
  void rise_if_queue_stands(double rounds, const Reading& reading);

  double link_ = 0, claim_ = 0;
  double arriving_ = 1;  // as a share of the floor
  double queue_trend_ = 0;
  double held_rounds_ = 0, spilling_rounds_ = 0, standing_rounds_ = 0;
  double patience_ = 1;  // grows each time that a rise has to be taken back
  std::optional<double> queue_at_rise_, lasting_delay_;
  bool timed_ = false, gave_way_ = false, contested_ = false;
};

}  // namespace kestrel::rate
