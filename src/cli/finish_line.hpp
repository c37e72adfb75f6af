// Decides when --exit-when-complete exits, and how. No I/O and no clock.
#pragma once

#include <utility>

#include "node/events.hpp"

namespace kestrel::cli {

// What is on the disk may be out of date, so success needs a witness's word that no head is missing (see
// census/witnesses.hpp). The timers only say when to stop waiting for one.
class FinishLine {
 public:
  static constexpr Duration kSearchFor = 10s;  // for a witness
  static constexpr Duration kAwaitFor = 2min;  // for the word or the heads of one that is connected

  FinishLine(Time started_at, bool has_contacts) : news_at_(started_at), has_contacts_(has_contacts) {}

  void observe(Time now, const node::NodeStatus& peer) {
    const auto any = [&](census::Obstacle obstacle) {
      return std::ranges::count(peer.bundles, obstacle, &node::BundleStatus::obstacle) > 0;
    };
    complete_ =
        !peer.bundles.empty() && !any(census::Obstacle::hook_running) &&
        std::ranges::count(peer.bundles, node::Phase::complete, &node::BundleStatus::phase) == std::ssize(peer.bundles);
    obstructed_ = any(census::Obstacle::hook_failed) || any(census::Obstacle::publication_ignored);
    currency_ = peer.currency;
    if (!complete_ || (peer.neighbours > 0 && !std::exchange(heard_, true))) news_at_ = now;
  }

  [[nodiscard]] bool crossed(Time now) const {
    const Duration patience = currency_ == census::Currency::awaited ? kAwaitFor : kSearchFor;
    return complete_ && (currency_ == census::Currency::confirmed || now >= news_at_ + patience);
  }
  // A peer that has been given nobody to ask, and has found nobody, goes by what it knows.
  [[nodiscard]] bool current() const {
    return currency_ == census::Currency::confirmed || (currency_ == census::Currency::unknown && !has_contacts_);
  }
  [[nodiscard]] bool succeeded() const { return complete_ && current() && !obstructed_; }
  // Empty if a witness has confirmed the versions.
  [[nodiscard]] std::string_view doubt() const {
    if (currency_ == census::Currency::confirmed) return "";
    return heard_ ? "no first contact or publisher confirmed these versions, so the fleet may have newer ones"
                  : "no peer answered, so the fleet may have newer versions than these";
  }

 private:
  Time news_at_;
  census::Currency currency_ = census::Currency::unknown;
  bool has_contacts_, heard_ = false, complete_ = false, obstructed_ = false;
};

}  // namespace kestrel::cli
