#include "sim/netem/codel.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel::netem {

namespace {
constexpr Duration kMemory = 16 * Codel::kInterval;  // for so long, the last rate of drops is the best guess
}

bool Codel::drops(Time now, bool over_target) {
  may_drop_at_ = over_target ? std::min(may_drop_at_, now + kInterval) : kNever;
  if (now < may_drop_at_) return dropping_ = false;
  if (!dropping_) {
    dropping_ = true;
    drops_ = drops_at_entry_ = now - next_drop_at_ < kMemory ? std::max(1, drops_ - drops_at_entry_) : 1;
    schedule_drop(now);
    return true;
  }
  if (now < next_drop_at_) return false;
  ++drops_;
  schedule_drop(next_drop_at_);
  return true;
}

void Codel::schedule_drop(Time after) {
  next_drop_at_ = after + std::chrono::round<Duration>(kInterval / std::sqrt(drops_));
}

}  // namespace kestrel::netem
