// Whether this peer is short of processor time, and whether its neighbours could do its share of the serving.
#pragma once

#include <set>
#include <utility>

#include "net/link/endpoint.hpp"

namespace kestrel::node {

class Strain {
 public:
  // Until `now`, the peer was working or waiting for a processor for so long.
  void add(Time now, Duration busy) {
    busy_ += busy;
    if (now < since_ + kPeriod) return;
    const double share = to_seconds(std::exchange(busy_, {})) / to_seconds(now - std::exchange(since_, now));
    strained_ = share > (strained_ ? kRelieved : kStrained);
    weak_for_ = share > kRelieved ? kWeakPeriods : std::max(0, weak_for_ - 1);
  }
  [[nodiscard]] bool strained() const { return strained_; }
  // It has lately had little time to spare. Its reports say so.
  [[nodiscard]] bool weak() const { return weak_for_ > 0; }

  // One that has left is not weak.
  void set_weak(link::ConnectionId neighbour, bool weak) {
    weak ? void(weak_neighbours_.insert(neighbour)) : void(weak_neighbours_.erase(neighbour));
  }
  // Whether it should serve less. Where most are weak, that would leave them all waiting for the few.
  [[nodiscard]] bool gives_way(std::size_t neighbours) const {
    return strained_ && 2 * weak_neighbours_.size() < neighbours;
  }

 private:
  static constexpr Duration kPeriod = 500ms;
  static constexpr double kStrained = 0.88, kRelieved = 0.75;
  static constexpr int kWeakPeriods = 10;

  Time since_ = kLongAgo;
  Duration busy_{};
  bool strained_ = false;
  int weak_for_ = 0;
  std::set<link::ConnectionId> weak_neighbours_;
};

}  // namespace kestrel::node
