// The real clock.
#pragma once

#include <algorithm>
#include <ctime>

#include "core/base/time.hpp"

namespace kestrel::host {

constexpr Duration duration_of(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

// Counts through suspend, and ignores changes of the date. All processes on a machine agree on it.
inline Time now() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return Time(duration_of(time));
}

// The date, in Unix time. It may be wrong, so nothing that matters may rest on it alone.
inline std::uint64_t calendar_ms() {
  return std::max<std::int64_t>(std::chrono::system_clock::now().time_since_epoch() / 1ms, 0);
}
inline std::uint64_t calendar_seconds() { return calendar_ms() / 1000; }

// How long to sleep on the way to a deadline. Timeouts stand still while the machine is suspended, so a sleep is kept
// short: that is how late a deadline can be after waking.
inline Duration sleep_towards(Time deadline) {
  const Time start = now();
  return std::clamp(deadline, start, start + 1s) - start;
}

}  // namespace kestrel::host
