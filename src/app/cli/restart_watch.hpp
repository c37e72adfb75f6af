// A peer starts again to take a new site or other patterns. Its store cannot end or begin beside a folder that hangs,
// so until all answer, it stays in the fleet as it is.
#pragma once

#include <atomic>
#include <functional>

#include "store/shared/context.hpp"

namespace kestrel::cli {

class RestartWatch {
 public:
  // Never blocks. `wake` is called on another thread, when it is worth asking again.
  bool is_safe(Time now, const store::Config& folders, bool store_is_held_up, std::function<void()> wake);
  // True once, when that has taken long.
  bool has_become_late(Time now) { return asked_at_ < now - kLateAfter && !std::exchange(is_late_, true); }

 private:
  static constexpr Duration kLateAfter = 5s;

  std::shared_ptr<std::atomic<Time>> answered_at_;  // by all the folders, in the latest round
  Time asked_at_ = kNever;
  bool is_late_ = false;
};

}  // namespace kestrel::cli
