#include "app/host/worker.hpp"

#include <system_error>

namespace kestrel::host {

Worker::Worker(std::size_t threads_max) : threads_max_(threads_max) {
  threads_.emplace_back([this] { run(); });  // from the start, since there may be none to be had later
}

Worker::~Worker() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Worker::post(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    try {
      if (tasks_.size() > 1 && threads_.size() < threads_max_ && !closing_) threads_.emplace_back([this] { run(); });
    } catch (const std::system_error&) {
      threads_max_ = threads_.size();
    }
  }
  changed_.notify_one();
}

void Worker::run() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return closing_ || !tasks_.empty(); });
    if (tasks_.empty()) return;
    const auto task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace kestrel::host
