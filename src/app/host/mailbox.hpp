// Work for a thread that sleeps in a Waiter.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "app/host/fd.hpp"

namespace kestrel::host {

class Mailbox {
 public:
  Mailbox();

  // From any thread.
  void post(std::function<void()> task);
  // Readable while there are tasks.
  [[nodiscard]] int fd() const { return bell_.get(); }
  // Runs the tasks that are waiting, in order. Cheap when there are none.
  void run();

 private:
  Fd bell_;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace kestrel::host
