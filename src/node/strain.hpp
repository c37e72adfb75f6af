// Whether this peer is short of processor time.
#pragma once

#include <utility>

#include "base/time.hpp"

namespace kestrel::node {

class Strain {
 public:
  // Until `now`, the peer was working or waiting for a processor for so long.
  void add(Time now, Duration busy) {
    busy_ += busy;
    if (now < since_ + kPeriod) return;
    const double share = to_seconds(std::exchange(busy_, {})) / to_seconds(now - std::exchange(since_, now));
    strained_ = share > (strained_ ? kRelieved : kStrained);
  }
  [[nodiscard]] bool strained() const { return strained_; }

 private:
  static constexpr Duration kPeriod = 500ms;
  static constexpr double kStrained = 0.88, kRelieved = 0.75;

  Time since_ = kLongAgo;
  Duration busy_{};
  bool strained_ = false;
};

}  // namespace kestrel::node
