// Controlled delay (RFC 8289): once packets have waited too long for a whole interval, drops them ever more often.
#pragma once

#include "core/base/time.hpp"

namespace kestrel::netem {

class Codel {
 public:
  static constexpr Duration kTarget = 5ms, kInterval = 100ms;

  // Asked of each packet in turn, for the time at which it comes to the head of the queue.
  bool drops(Time now, bool over_target);

 private:
  void schedule_drop(Time after);

  Time may_drop_at_ = kNever;  // an interval after the wait went over its target
  Time next_drop_at_ = kLongAgo;
  bool dropping_ = false;
  int drops_ = 0, drops_at_entry_ = 0;
};

}  // namespace kestrel::netem
