#include "app/console/work_lane.hpp"

#include <utility>

#include "app/host/clock.hpp"
#include "app/host/threads.hpp"

namespace kestrel::console {
namespace {

constexpr Duration kStuckAfter = 20s, kLinger = 20ms;
constexpr std::size_t kLaneTasksMax = 512;  // visitors that have left may still have one each

}  // namespace

bool WorkLane::post(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  if (tasks_.size() >= kLaneTasksMax || busy_since_ < host::now() - kStuckAfter) return false;
  if (!has_thread_ && !host::try_detach([self = shared_from_this()] { self->run(); })) return false;
  has_thread_ = true;
  tasks_.push_back(std::move(task));
  posted_.notify_one();
  return true;
}

void WorkLane::run() {
  std::unique_lock lock(mutex_);
  while (posted_.wait_for(lock, kLinger, [&] { return !tasks_.empty(); })) {
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    busy_since_ = host::now();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    busy_since_ = kNever;
  }
  has_thread_ = false;
}

}  // namespace kestrel::console
