// Turns the passes of making a patch into one rising figure.
#pragma once

#include "bundle/work.hpp"

namespace kestrel::patch {

class Meter {
 public:
  Meter(bundle::ParallelFor parallel, bundle::OnProgress progress, std::uint64_t total_bytes)
      : parallel_(std::move(parallel)), progress_(std::move(progress)), total_bytes_(total_bytes) {}

  void advance(double share) {
    done_ = std::min(1.0, done_ + share);
    if (progress_) progress_(static_cast<std::uint64_t>(done_ * static_cast<double>(total_bytes_)), total_bytes_);
  }
  [[nodiscard]] double share_left() const { return 1 - done_; }

  // Each call of the result counts as that share of the work.
  bundle::ParallelFor pass(double share) {
    return [this, share](std::size_t count, const std::function<void(std::size_t)>& task) {
      for (std::size_t first = 0; first < count; first += kTasksPerReport) {
        const std::size_t some = std::min(kTasksPerReport, count - first);
        std::ignore = bundle::for_each(parallel_, some, [&](std::size_t i) { return task(first + i), Status{}; });
        advance(share * static_cast<double>(some) / static_cast<double>(count));
      }
    };
  }

 private:
  static constexpr std::size_t kTasksPerReport = 512;

  bundle::ParallelFor parallel_;
  bundle::OnProgress progress_;
  std::uint64_t total_bytes_;
  double done_ = 0;
};

}  // namespace kestrel::patch
