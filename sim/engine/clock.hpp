// One machine's clock, which runs a little fast or slow.
#pragma once

#include <cmath>

#include "core/base/time.hpp"

namespace kestrel::sim {

// `now` is the simulation's own time.
class Clock {
 public:
  void set(Time now, Time reading) { set_at_ = now, reading_ = reading; }
  void set_ppm(Time now, double ppm) { set(now, read(now)), gain_ = ppm / 1e6; }

  [[nodiscard]] Time read(Time now) const {
    const Duration since = now - set_at_;
    return reading_ + since + Duration{std::llround(gain_ * since.count())};
  }
  // A time, within a microsecond of the first, at which it reads at least this.
  [[nodiscard]] Time when(Time reading) const {
    const Duration ahead = reading - reading_;
    const Time near = set_at_ + ahead - Duration{std::llround(gain_ / (1 + gain_) * ahead.count())};
    return read(near) < reading ? near + 1us : near;
  }

 private:
  Time set_at_{}, reading_{};
  double gain_ = 0;
};

}  // namespace kestrel::sim
