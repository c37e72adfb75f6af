#include "app/hooks/finish_line.hpp"

#include <utility>

#include "bundle/target.hpp"

namespace kestrel::hooks {
namespace {

constexpr std::string_view kCloned =
    "another machine has run with this one's identity, so it gets no go. Delete `identity` from its state folder";

// Only its user can remove what is left, so no wait helps.
bool has_withdrawn_files(const node::BundleStatus& bundle) {
  return bundle.head->withdrawn && bundle.phase == census::Phase::blocked;
}

}  // namespace

bool FinishLine::observe(Time now, const node::NodeStatus& peer, const Handover::State& handover) {
  news_at_ = std::min(news_at_, now);
  const auto any = [&](census::Obstacle obstacle) {
    return std::ranges::count(peer.bundles, obstacle, &node::BundleStatus::obstacle) > 0;
  };
  if (any(census::Obstacle::publication_ignored) && !any_ignored_) return false;
  const bool is_blank = peer.bundles.empty() && !peer.passes_heads;
  blank_since_ = is_blank && peer.neighbours > 0 ? std::min(blank_since_, now) : kNever;
  if (blank_since_ <= now - kBlankFor) {
    doubt_ = "the fleet has published nothing, so nothing is installed";
    return true;
  }
  const bool complete =
      !is_blank && !any(census::Obstacle::hook_running) &&
      std::ranges::all_of(peer.bundles, [](const node::BundleStatus& bundle) {
        const bool is_never_fetched = !bundle.head.is_trusted();
        return bundle.phase == census::Phase::complete || is_never_fetched || has_withdrawn_files(bundle);
      });
  if (!complete || (peer.neighbours > 0 && !std::exchange(heard_, true))) news_at_ = now;
  if (handover.stage == Handover::Stage::under_way) news_at_ = now;
  const bool handed_over = handover.stage == Handover::Stage::done;
  const bool confirmed = peer.currency == census::Currency::confirmed;
  const bool may_succeed = peer.currency == census::Currency::awaited && !any(census::Obstacle::untrusted);
  const Duration patience = may_succeed || handover.stage == Handover::Stage::awaited ? kAwaitFor : kSearchFor;
  // Its last card must say what the look has found, or it would prevent a go for as long as the machine is off.
  // A seed that holds up a withdrawal may just have proved to be another bundle.
  const bool settled =
      confirmed && handed_over && !peer.awaits_look && std::ranges::none_of(peer.bundles, has_withdrawn_files);
  if (!complete || (!settled && now < news_at_ + patience)) return false;

  if (!handed_over) {
    doubt_ = handover.missing +
             " was published here, and no other machine has said that it holds a verified copy. "
             "Keep this machine and its state folder, and run its peer until one has";
  } else if (!confirmed && peer.currency != census::Currency::own_word) {
    doubt_ = heard_ ? "no first contact or publisher confirmed these versions, so the fleet may have newer ones"
                    : "no peer answered, so the fleet may have newer versions than these";
  } else if (peer.cloned) {
    doubt_ = kCloned;
  } else if (any(census::Obstacle::untrusted)) {
    doubt_ = "a version is untrusted, and kestrel status names it";
  } else if (std::ranges::any_of(peer.bundles, has_withdrawn_files)) {
    doubt_ = "files of a withdrawn bundle are left, and kestrel status names them";
  } else if (!peer.unmatched.empty()) {
    doubt_ = "a pattern of --only matches no bundle, and kestrel status names it";
  } else if (peer.bundles.empty()) {
    doubt_ = "every version is for other machines, so nothing is installed";
  } else if (std::ranges::all_of(peer.bundles, [](const auto& bundle) { return bundle.head->withdrawn; })) {
    doubt_ = "every bundle has been withdrawn, so nothing is installed";
  }
  succeeded_ = doubt_.empty() &&
               std::ranges::all_of(peer.bundles, [](const auto& it) { return it.obstacle == census::Obstacle::none; });
  std::ranges::transform(peer.bundles, std::back_inserter(judged_), &node::BundleStatus::head);
  return true;
}

bool FinishLine::review(const node::NodeStatus& peer) {
  const bool had_succeeded = succeeded();
  const auto is_undone = [&](const bundle::SignedHead& head) {
    const auto now = std::ranges::find(peer.bundles, head->name, [](const auto& it) { return it.head->name; });
    if (head->withdrawn || now == peer.bundles.end()) return false;
    if (now->head.id() == head.id()) {
      lost_[head->name] = now->phase != census::Phase::complete;
      return false;
    }
    return bundle::withdraws(now->head, head) ||
           (now->phase == census::Phase::complete && now->obstacle != census::Obstacle::none);
  };
  if (std::ranges::any_of(judged_, is_undone) || peer.cloned) succeeded_ = false;
  if (!had_succeeded || succeeded()) return false;
  doubt_ = peer.cloned ? kCloned : "a bundle was changed, withdrawn or replaced while this peer was leaving";
  return true;
}

bool FinishLine::succeeded() const {
  return succeeded_ && std::ranges::none_of(lost_, [](const auto& it) { return it.second; });
}

}  // namespace kestrel::hooks
