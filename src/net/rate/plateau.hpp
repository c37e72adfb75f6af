// Tells a longer path from a queue. A queue answers to the rate, so delay that stands still while the rate falls is the
// path's own. The further the rate has fallen, the more that delay may wander.
#pragma once

#include <optional>

#include "net/rate/gauge.hpp"

namespace kestrel::rate {

class Plateau {
 public:
  struct Finding {
    double delay, rate;  // the path's own, and what was carried before that was taken for a queue
  };

  // Call with each reading that shows a queue. A `flooded` queue stays full until the rate has fallen a long way.
  // `competing` says that the queue is believed to be a rival's.
  std::optional<Finding> update(const Reading& reading, bool flooded, bool competing);
  // Delay that stands still on a link with room is put to the test, by keeping the rate under this.
  [[nodiscard]] double limit() const { return limit_; }

 private:
  struct Window {
    double rounds = 0, least = kUnlimited, most = 0, rate = 0;
  };

  Window window_;
  double halvings_ = 0, rate_peak_ = 0;  // of the rate, in the last few windows
  double last_least_ = 0, limit_ = kUnlimited;
  int still_ = 0;  // windows in a row
};

}  // namespace kestrel::rate
