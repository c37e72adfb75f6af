// One emulated radio channel for several processes: a first-come queue that every datagram of each must pass.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "core/base/result.hpp"
#include "core/base/time.hpp"

namespace kestrel::host {

class SharedChannel {
 public:
  // All who give the same file share the channel. It is made if it is missing.
  static Result<SharedChannel> open(const std::string& path, double bits_per_second, Duration depth);

  // When the packet's last bit is out, or nothing if the queue is full.
  std::optional<Time> pass(Time now, std::uint32_t bytes);

  [[nodiscard]] double bits_per_second() const { return bits_per_second_; }

 private:
  using Nanoseconds = std::atomic<std::int64_t>;

  std::shared_ptr<Nanoseconds> busy_until_;  // on the clock that all processes share
  double bits_per_second_ = 0;
  Duration depth_{};
};

}  // namespace kestrel::host
