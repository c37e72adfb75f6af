// Keeps the packets of one segment apart, so that a run of losses takes few of them.
#pragma once

#include <algorithm>

#include "core/base/time.hpp"

namespace kestrel::cast {

class Spacer {
 public:
  // Whether a packet may leave now, which it then counts.
  bool takes(Time now, Duration spacing) {
    if (now < free_at_ && spacing > 0s) return false;
    free_at_ = std::max(free_at_, now - kMadeUp) + spacing;
    return true;
  }

 private:
  static constexpr Duration kMadeUp = 8ms;  // since packets leave in batches

  Time free_at_ = kLongAgo;
};

}  // namespace kestrel::cast
