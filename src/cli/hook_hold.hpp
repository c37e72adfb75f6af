// Keeps a bundle's files in place while its --on-complete command reads them. Thread-safe.
#pragma once

#include <mutex>
#include <string>

#include "host/clock.hpp"

namespace kestrel::cli {

class HookHold {
 public:
  // Or a command that hangs would keep out the version that corrects it.
  static constexpr Duration kLongest = 10min;

  // One bundle at a time.
  void take(const std::string& bundle) { set(bundle, host::now() + kLongest); }
  void release() { set("", kLongAgo); }
  [[nodiscard]] bool holds(const std::string& bundle) const {
    const std::scoped_lock lock(mutex_);
    return bundle == bundle_ && host::now() < until_;
  }

 private:
  void set(const std::string& bundle, Time until) {
    const std::scoped_lock lock(mutex_);
    bundle_ = bundle;
    until_ = until;
  }

  mutable std::mutex mutex_;
  std::string bundle_;
  Time until_ = kLongAgo;
};

}  // namespace kestrel::cli
