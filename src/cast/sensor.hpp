// Counts and times what a member hears of a cast, in a form that means something without its earlier reports.
#pragma once

#include <deque>

#include "cast/messages.hpp"
#include "rate/meter.hpp"

namespace kestrel::cast {

class Sensor {
 public:
  void add(Time now, Counter counter, const DataHeader& header, double bytes);
  // The caster has sent all before that counter.
  void on_end(Counter end);

  [[nodiscard]] Counter end() const { return end_; }
  [[nodiscard]] bool has_heard() const { return heard_ > 0; }
  [[nodiscard]] double survival() const { return (heard_ + 1.0) / (end_ - first_ + 1.0); }
  [[nodiscard]] Timing timing(Time now);
  // Nothing unless data has flowed lately.
  [[nodiscard]] std::optional<Stretch> stretch(Time now) const;
  // The caster's clock, less the path's own delay.
  [[nodiscard]] rate::Stamp echo(Time now) const { return static_cast<rate::Stamp>(rate::stamp_of(now) - base()); }

 private:
  [[nodiscard]] rate::Stamp base() const { return rate::ahead(least_[0], least_[1]) < 0 ? least_[0] : least_[1]; }

  rate::Meter meter_;
  Counter first_ = 0, end_ = 0;
  std::uint32_t heard_ = 0, heard_when_sampled_ = 0;
  std::deque<rate::Sample> samples_;
  Time sampled_at_ = kLongAgo, heard_at_ = kLongAgo;
  // The least transit of this period and of the one before. Older ones are forgotten, since clocks drift.
  std::array<rate::Stamp, 2> least_{};
  Time period_began_ = kLongAgo;
};

}  // namespace kestrel::cast
