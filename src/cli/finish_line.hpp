// Decides when --exit-when-complete exits, and how. No I/O and no clock.
#pragma once

#include <map>
#include <utility>

#include "bundle/target.hpp"
#include "node/events.hpp"

namespace kestrel::cli {

// What is on the disk may be out of date, so success needs a witness's word that no head is missing (see
// census/witnesses.hpp). The timers only say when to stop waiting for one.
class FinishLine {
 public:
  static constexpr Duration kSearchFor = 10s;  // for a witness
  static constexpr Duration kAwaitFor = 2min;  // for the word or the heads of one that is connected

  explicit FinishLine(Time started_at) : news_at_(started_at) {}

  // Returns whether it is time to stop. Only review() changes the answer after that.
  bool observe(Time now, const node::NodeStatus& peer) {
    const auto any = [&](census::Obstacle obstacle) {
      return std::ranges::count(peer.bundles, obstacle, &node::BundleStatus::obstacle) > 0;
    };
    const bool complete =
        !peer.bundles.empty() && !any(census::Obstacle::hook_running) &&
        std::ranges::count(peer.bundles, node::Phase::complete, &node::BundleStatus::phase) == std::ssize(peer.bundles);
    if (!complete || (peer.neighbours > 0 && !std::exchange(heard_, true))) news_at_ = now;
    const bool confirmed = peer.currency == census::Currency::confirmed;
    const Duration patience = peer.currency == census::Currency::awaited ? kAwaitFor : kSearchFor;
    if (!complete || (!confirmed && now < news_at_ + patience)) return false;

    if (!confirmed && peer.currency != census::Currency::own_word) {
      doubt_ = heard_ ? "no first contact or publisher confirmed these versions, so the fleet may have newer ones"
                      : "no peer answered, so the fleet may have newer versions than these";
    } else if (std::ranges::all_of(peer.bundles, [](const auto& bundle) { return bundle.head->withdrawn; })) {
      doubt_ = "every bundle has been withdrawn, so nothing is installed";
    }
    succeeded_ = doubt_.empty() && !any(census::Obstacle::hook_failed) && !any(census::Obstacle::publication_ignored);
    std::ranges::transform(peer.bundles, std::back_inserter(judged_), &node::BundleStatus::head);
    return true;
  }

  // The peer takes news until it has left. Returns whether that has just ended its success: a copy has been lost,
  // withdrawn, or replaced by one whose command has not succeeded. A lost copy may be found whole again.
  bool review(const node::NodeStatus& peer) {
    const bool had_succeeded = succeeded();
    const auto is_undone = [&](const bundle::SignedHead& head) {
      const auto now = std::ranges::find(peer.bundles, head->name, [](const auto& it) { return it.head->name; });
      if (head->withdrawn || now == peer.bundles.end()) return false;
      if (now->head.id() == head.id()) {
        lost_[head->name] = now->phase != node::Phase::complete;
        return false;
      }
      return bundle::withdraws(now->head, head) ||
             (now->phase == node::Phase::complete && now->obstacle != census::Obstacle::none);
    };
    if (std::ranges::any_of(judged_, is_undone)) succeeded_ = false;
    if (!had_succeeded || succeeded()) return false;
    doubt_ = "a bundle was changed, withdrawn or replaced while this peer was leaving";
    return true;
  }

  [[nodiscard]] bool succeeded() const {
    return succeeded_ && std::ranges::none_of(lost_, [](const auto& it) { return it.second; });
  }
  // Why it did not succeed, unless the log has that already.
  [[nodiscard]] std::string_view doubt() const { return doubt_; }

 private:
  Time news_at_;
  std::vector<bundle::SignedHead> judged_;
  std::map<std::string, bool> lost_;  // by name, at the last word on the judged version
  std::string_view doubt_;
  bool heard_ = false, succeeded_ = false;
};

}  // namespace kestrel::cli
