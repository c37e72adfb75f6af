// A quick pass over many files, in which the file system may name them from a folder that it has just found, and not
// look the whole path up for each. So a pass may go on seeing a folder that another program has moved, as if that had
// happened a little later. Nothing in it may wait for another program, and it ends before its findings are acted on.
#pragma once

#include <any>
#include <utility>

namespace kestrel::disk {

// Lasts for one scope, and counts only for its own thread.
class Pass {
 public:
  Pass() = default;
  Pass(const Pass&) = delete;
  Pass& operator=(const Pass&) = delete;
  ~Pass() { innermost = outer_; }

  // What the file system has noted in this thread's pass. Null outside one.
  static std::any* notes() { return innermost != nullptr ? &innermost->notes_ : nullptr; }
  // This thread has changed a name.
  static void forget() {
    for (Pass* pass = innermost; pass != nullptr; pass = pass->outer_) pass->notes_.reset();
  }

 private:
  static inline thread_local Pass* innermost = nullptr;
  Pass* outer_ = std::exchange(innermost, this);
  std::any notes_;
};

}  // namespace kestrel::disk
