// Decides when --exit-when-complete may exit. No I/O and no clock.
#pragma once

#include "node/events.hpp"

namespace kestrel::cli {

// What is on the disk may be out of date, so a peer first listens to the fleet for newer versions. Neighbours name
// their versions a few to a round trip, so it goes on listening until each bundle has been named and no more come.
class FinishLine {
 public:
  static constexpr Duration kListenFor = 1500ms;  // for a further bundle
  static constexpr Duration kSearchFor = 10s;     // for a neighbour, or for its word on a bundle that is here

  explicit FinishLine(Time started_at) : news_at_(started_at) {}

  void observe(Time now, const node::NodeStatus& peer) {
    if (peer.neighbours > 0 && !std::exchange(heard_, true)) news_at_ = now;
    if (peer.bundles_agreed > agreed_max_) news_at_ = now;
    agreed_max_ = std::max<std::size_t>(agreed_max_, peer.bundles_agreed);
    patience_ = agreed_max_ < peer.bundles.size() ? kSearchFor : kListenFor;
    complete_ = !peer.bundles.empty() && std::ranges::all_of(peer.bundles, [](const node::BundleStatus& bundle) {
      return bundle.phase == node::Phase::complete;
    });
  }
  [[nodiscard]] bool complete() const { return complete_; }
  [[nodiscard]] bool heard_the_fleet() const { return heard_; }
  [[nodiscard]] bool crossed(Time now) const { return complete_ && now >= news_at_ + patience_; }

 private:
  Time news_at_;
  Duration patience_ = kSearchFor;
  std::size_t agreed_max_ = 0;
  bool heard_ = false, complete_ = false;
};

}  // namespace kestrel::cli
