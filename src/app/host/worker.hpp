// A thread for calls that may block, or several for work that one core cannot keep up with.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace kestrel::host {

// Starts tasks in order. The destructor waits for the last.
class Worker {
 public:
  Worker() : Worker(1) {}
  // It adds a thread only when tasks have to wait.
  explicit Worker(std::size_t threads_max);
  ~Worker();

  // From any thread.
  void post(std::function<void()> task);

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> tasks_;
  bool closing_ = false;
  std::size_t threads_max_;
  std::vector<std::thread> threads_;
};

}  // namespace kestrel::host
