// A bottleneck's rate until it first meets a queue.
//
// Batches show the link's rate in the first round trip. But those that a policer or a time slot lets through show far
// too much, so the rate is also bounded by what has arrived. Those of a slow sender show too little, so it grows past
// them while no queue forms.
#pragma once

#include "net/rate/gauge.hpp"

namespace kestrel::rate {

class Ramp {
 public:
  Ramp(End end, double opening) : end_(end), opening_(opening), capacity_(opening) {}

  // `binding` says that the flows use all of the rate, and `empty` that there is no queue.
  void update(const Reading& reading, bool binding, bool empty);

  [[nodiscard]] double capacity() const { return capacity_; }
  [[nodiscard]] double rate() const;
  // Whether enough has arrived for a queue to mean anything.
  [[nodiscard]] bool under_way() const;

 private:
  End end_;
  double opening_, capacity_;
  double arrivals_ = 0, arrivals_peak_ = 0;  // in about a round trip
  double carried_ = 0;                       // the most, with no queue
  double arrivals_total_ = 0, idle_rounds_ = 0;
};

}  // namespace kestrel::rate
