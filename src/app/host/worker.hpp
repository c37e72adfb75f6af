// A thread for calls that may block.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace kestrel::host {

// Runs tasks in order. The destructor waits for the last.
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
  bool closing_ = false;
  std::thread thread_{[this] { run(); }};  // from the start, since there may be none to be had later
};

}  // namespace kestrel::host
