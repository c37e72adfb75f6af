// Reads the free space of a folder, which may be on a share that never answers.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "core/base/time.hpp"

namespace kestrel::host {

class SpaceGauge {
 public:
  // Is called on any thread, perhaps after the gauge has ended.
  using Deliver = std::function<void(std::optional<double> bytes)>;

  SpaceGauge(std::string folder, Deliver deliver) : folder_(std::move(folder)), deliver_(std::move(deliver)) {}

  // Unless the figure is wanted it is unknown, and the disk is left alone.
  void poll(Time now, bool wanted);

 private:
  std::string folder_;
  Deliver deliver_;
  std::shared_ptr<std::atomic<bool>> reading_ = std::make_shared<std::atomic<bool>>();
  Time read_at_ = kLongAgo;
};

}  // namespace kestrel::host
