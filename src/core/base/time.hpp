// Elapsed time. It is always passed in, counts through suspend, and has nothing to do with the calendar.
#pragma once

#include <chrono>

namespace kestrel {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
struct ElapsedClock {};
using Time = std::chrono::time_point<ElapsedClock, Duration>;

constexpr Time kNever = Time::max();
constexpr Time kLongAgo = Time{Duration::min() / 4};  // safe to subtract from any real time

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace kestrel
