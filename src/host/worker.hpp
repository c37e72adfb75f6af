// A thread for calls that may block.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.hpp"

namespace kestrel::host {

// A helping thread ends when it has had nothing to do for this long. Each one that waits is woken twice whenever the
// process is stopped and continued, which is how some tools limit a program's share of the processor.
constexpr Duration kIdleThreadLife = 1500ms;

// Runs tasks in order, on a thread that exists only while there are any. The destructor waits for the last.
class Worker {
 public:
  ~Worker();

  // From any thread.
  void post(std::function<void()> task);

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> tasks_;
  bool closing_ = false, running_ = false;
  std::thread thread_;
};

}  // namespace kestrel::host
