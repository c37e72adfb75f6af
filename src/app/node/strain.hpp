// Whether this peer is short of processor time, and whether its neighbours could do its share of the serving.
#pragma once

#include <map>
#include <utility>

#include "net/link/endpoint.hpp"

namespace kestrel::node {

class Strain {
 public:
  // Until `now`, the peer was working or waiting for a processor for so long.
  void add(Time now, Duration busy) {
    busy_ += busy;
    if (now < since_ + kPeriod) return;
    share_ = to_seconds(std::exchange(busy_, {})) / to_seconds(now - std::exchange(since_, now));
    strained_ = share_ > (strained_ ? kRelieved : kStrained);
    weak_for_ = share_ > kRelieved ? kWeakPeriods : std::max(0, weak_for_ - 1);
  }
  [[nodiscard]] double share() const { return share_; }
  [[nodiscard]] bool strained() const { return strained_; }
  // It has lately had little time to spare. Its reports say so.
  [[nodiscard]] bool weak() const { return weak_for_ > 0; }

  // The share that a neighbour lacks. One that has left lacks nothing.
  void set_need(link::ConnectionId neighbour, double need) {
    need > 0 ? void(needs_[neighbour] = need) : void(needs_.erase(neighbour));
  }
  // Whether it should serve less, since it has fallen behind those that still fetch. So where all are weak, those in
  // front serve on, and all end together.
  [[nodiscard]] bool gives_way(double own_need) const {
    if (!weak()) return false;
    double lead = 0;
    for (const auto& [neighbour, need] : needs_) lead += own_need - kLag - need;
    return lead > 0;
  }

 private:
  static constexpr Duration kPeriod = 500ms;
  static constexpr double kStrained = 0.88, kRelieved = 0.75, kLag = 0.01;
  static constexpr int kWeakPeriods = 10;

  Time since_ = kLongAgo;
  Duration busy_{};
  double share_ = 0;
  bool strained_ = false;
  int weak_for_ = 0;
  std::map<link::ConnectionId, double> needs_;
};

}  // namespace kestrel::node
