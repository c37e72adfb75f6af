// How busy the calling thread is.
#pragma once

#include <algorithm>
#include <utility>

#include "app/host/clock.hpp"

namespace kestrel::host {

class Load {
 public:
  // Whether it has lately been running, or waiting for a core, for over half of the time. Only then is another thread
  // worth its wake-ups. Where cores are scarce, two threads get twice as much of them as one.
  bool busy(Time now) {
    if (now < since_ + kPeriod) return busy_;
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    const Duration elapsed = now - std::exchange(since_, now), helped = std::exchange(helped_, {});
    const Duration ran = duration_of(time) - std::exchange(used_, duration_of(time));
    const Duration taken = std::max(ran, std::exchange(turns_, {})) + helped;
    // Once the work is shared, the thread must be much idler before it takes all of it back. One that hardly runs has
    // nothing to share.
    return busy_ = taken * (busy_ ? 4 : 2) > elapsed && (ran + helped) * 8 > elapsed;
  }
  // Counts the time from when it had work until that was done.
  void add_turn(Duration turn) { turns_ += turn; }
  // Counts work that other threads have done for it as its own.
  void add_help(Duration work) { helped_ += work; }

 private:
  static constexpr Duration kPeriod = 50ms;

  Time since_ = kLongAgo;
  Duration used_{}, turns_{}, helped_{};
  bool busy_ = false;
};

}  // namespace kestrel::host
