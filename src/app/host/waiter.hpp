// Sleeping until a descriptor is readable or a time has come.
#pragma once

#include <poll.h>

#include <vector>

#include "core/base/time.hpp"

namespace kestrel::host {

class Waiter {
 public:
  using Slot = std::size_t;

  // A negative descriptor is never ready.
  Slot add(int fd);
  void set(Slot slot, int fd) { watched_[slot].fd = fd; }

  // May return early.
  void wait(Time deadline);
  // Whether the last wait found something to read, or the end of it.
  [[nodiscard]] bool ready(Slot slot) const { return watched_[slot].revents != 0; }

 private:
  std::vector<pollfd> watched_;
};

}  // namespace kestrel::host
