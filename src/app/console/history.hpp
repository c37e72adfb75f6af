// The fleet's progress over time, for the page's plot.
#pragma once

#include "fleet/verdict/assessment.hpp"

namespace kestrel::console {

// Bounded: when it is full, it drops every other point and records half as often.
class History {
 public:
  static constexpr std::size_t kPointsMax = 400;
  struct Point {
    Time at;
    double progress, verified, stragglers;  // shares of the fleet
  };

  [[nodiscard]] bool is_due(Time now) const { return points_.empty() || now - points_.back().at >= spacing_; }
  void add(Time now, const verdict::Tally& fleet) {
    if (fleet.peers == 0 || !is_due(now)) return;
    const auto share = [&](std::size_t count) { return static_cast<double>(count) / static_cast<double>(fleet.peers); };
    points_.push_back({now, fleet.progress, share(fleet.verified), share(fleet.stragglers)});
    if (points_.size() <= kPointsMax) return;
    for (std::size_t i = 0; i * 2 < points_.size(); ++i) points_[i] = points_[i * 2];
    points_.resize(kPointsMax / 2 + 1);
    spacing_ *= 2;
  }

  [[nodiscard]] const std::vector<Point>& points() const { return points_; }

 private:
  std::vector<Point> points_;
  Duration spacing_ = 1s;
};

}  // namespace kestrel::console
