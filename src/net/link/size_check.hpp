// Notices a path that carries small datagrams and silently drops large ones.
#pragma once

#include <algorithm>
#include <cstddef>

#include "core/base/time.hpp"

namespace kestrel::link {

// While large datagrams leave, the other end is asked now and then for the size of the largest that arrived.
// After a miss it is asked more often, each time behind a filler of the size in question.
class SizeCheck {
 public:
  void on_sent(Time now, std::size_t bytes) {
    if (bytes <= std::max(kSureBytes, largest_)) return;
    largest_ = bytes;
    due_ = std::min(due_, now + kInterval);
  }
  // When to ask.
  [[nodiscard]] Time due() const { return due_; }
  // Gives the size of the filler to send first, or zero.
  std::size_t on_asking(Time now) {
    due_ = now + (too_narrow() ? kInterval : misses_ > 0 && !waiting_ ? 200ms : 1s);
    waiting_ = true;
    return misses_ > 0 ? largest_ : 0;
  }
  [[nodiscard]] bool too_narrow() const { return misses_ >= kMissesMax; }
  // Returns true when the path has just proved too narrow.
  bool on_answer(std::size_t largest_arrived) {
    waiting_ = false;
    if (largest_arrived < largest_) return ++misses_ == kMissesMax;
    *this = {};
    return false;
  }

 private:
  static constexpr std::size_t kSureBytes = 500;  // the handshake got through
  static constexpr Duration kInterval = 5s;
  static constexpr unsigned kMissesMax = 20;  // by chance, under one in a billion at 35% loss

  std::size_t largest_ = 0;
  Time due_ = kNever;
  unsigned misses_ = 0;
  bool waiting_ = false;
};

}  // namespace kestrel::link
