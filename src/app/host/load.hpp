// How busy the calling thread is.
#pragma once

#include <utility>

#include "app/host/clock.hpp"

namespace kestrel::host {

class Load {
 public:
  // Whether it has lately run for over half of the time. Only then is another thread worth its wake-ups. Under a
  // smaller quota it never is, since both threads would draw on that.
  bool busy(Time now) {
    if (now < since_ + kPeriod) return busy_;
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    const Duration ran = duration_of(time) - std::exchange(used_, duration_of(time)) + std::exchange(helped_, {});
    // Once the work is shared, the thread must be much idler before it takes all of it back.
    return busy_ = ran * (busy_ ? 4 : 2) > now - std::exchange(since_, now);
  }
  // Counts work that other threads have done for it as its own.
  void add(Duration work) { helped_ += work; }

 private:
  static constexpr Duration kPeriod = 50ms;

  Time since_ = kLongAgo;
  Duration used_{}, helped_{};
  bool busy_ = false;
};

}  // namespace kestrel::host
