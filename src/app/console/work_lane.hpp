// Tasks that may block for good, as on a share whose server has gone, kept apart from those of other lanes.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "core/base/time.hpp"

namespace kestrel::console {

// Runs its tasks one at a time, in order. It has a thread only while it has tasks, and nobody waits for that, so a task
// must own all that it uses. Make it with std::make_shared.
class WorkLane : public std::enable_shared_from_this<WorkLane> {
 public:
  // From any thread. False if the lane is stuck or overfull, or no thread is to be had.
  [[nodiscard]] bool post(std::function<void()> task);

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::function<void()>> tasks_;
  Time busy_since_ = kNever;
  bool has_thread_ = false;
};

}  // namespace kestrel::console
