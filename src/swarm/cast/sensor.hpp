// Counts and times what a member hears of a cast, in a form that means something without its earlier reports.
#pragma once

#include <deque>

#include "net/rate/meter.hpp"
#include "swarm/cast/beacons.hpp"
#include "swarm/cast/loss_history.hpp"

namespace kestrel::cast {

// The least of the transits of this period and of the one before.
class LeastTransit {
 public:
  void add(Time now, rate::Stamp transit, Duration period);
  [[nodiscard]] rate::Stamp get() const { return rate::ahead(least_[0], least_[1]) < 0 ? least_[0] : least_[1]; }

 private:
  std::array<rate::Stamp, 2> least_{};
  Time began_at_ = kLongAgo;
};

class Sensor {
 public:
  void add(Time now, Counter counter, const DataHeader& header, double bytes);
  // The caster has sent all before that counter.
  void on_end(Counter end);

  [[nodiscard]] Counter end() const { return end_; }
  [[nodiscard]] double survival() const { return (heard_ + 1.0) / (end_ - first_ + 1.0); }
  // The rate at which packets that were sent together follow each other, or zero.
  [[nodiscard]] double link() const {
    return beacons_.link() > 0 || samples_.empty() ? beacons_.link() : samples_.back().link;
  }
  [[nodiscard]] Dozing dozing() const { return {to_seconds(beacons_.period()), beacons_.link()}; }
  [[nodiscard]] Hearing hearing() const { return losses_.hearing(); }
  [[nodiscard]] bool is_bursting(Time now) const { return beacons_.is_bursting(now); }
  // Nothing unless data has flowed lately.
  [[nodiscard]] std::optional<Stretch> stretch(Time now) const;
  Direct take_direct();
  // The caster's clock, less the path's own delay.
  [[nodiscard]] rate::Stamp echo(Time now) const { return static_cast<rate::Stamp>(rate::stamp_of(now) - base_.get()); }

 private:
  void take_sample(Time now);

  rate::Meter meter_;
  BeaconFinder beacons_;
  LossHistory losses_;
  Counter first_ = 0, end_ = 0, newest_ = 0;
  std::uint32_t heard_ = 0, heard_when_sampled_ = 0;
  std::deque<rate::Sample> samples_;
  Time began_at_ = kLongAgo, sampled_at_ = kLongAgo, heard_at_ = kLongAgo;
  LeastTransit base_, direct_base_;
  std::uint32_t direct_heard_ = 0, direct_told_ = 0;
  double direct_waits_ = 0;  // of those that have come since, summed
};

}  // namespace kestrel::cast
