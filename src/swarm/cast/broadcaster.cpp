#include "swarm/cast/broadcaster.hpp"

#include "bundle/target.hpp"

namespace kestrel::cast {

void Broadcaster::close(wire::Slot slot) {
  if (pass_ && pass_->slot() == slot) pass_.reset();
  turns_.erase(slot);
}

void Broadcaster::renew_keys() {
  pass_.reset();
  news_.set_records(catalogue_.records());
  listed_at_ = kLongAgo;
}

// A version goes on being sent until it is withdrawn, or this peer has all of one that replaces it.
std::vector<const catalogue::Version*> Broadcaster::fit_versions() const {
  const auto is_whole = [&](const catalogue::Version& version) {
    return !version.head->patch && !version.head->withdrawn &&
           version.head.validity(*catalogue_.records()) == trust::Validity::valid &&
           assembler_.at(version.slot).holds_all();
  };
  std::vector<const catalogue::Version*> fit;
  for (const catalogue::Version& version : catalogue_.versions()) {
    const auto withdraws = [&](const bundle::SignedHead& later) { return bundle::withdraws(later, version.head); };
    const auto replaces = [&](const catalogue::Version& other) {
      return other.head->name == version.head->name && is_whole(other) && bundle::replaces(other.head, version.head);
    };
    if (!is_whole(version)) continue;
    if (catalogue_.standing().contains(version.head) ||
        (std::ranges::none_of(catalogue_.standing().of(version.head->name), withdraws) &&
         std::ranges::none_of(catalogue_.versions(), replaces)))
      fit.push_back(&version);
  }
  return fit;
}

// Those that have had no pass go first, the most urgent and then the smallest. Then the one that has waited longest.
// Each has a pass in every round, so a bundle's new versions go first only until they have had more than one.
const catalogue::Version* Broadcaster::next_version(Time now) {
  std::vector<const catalogue::Version*> fit = fit_versions();
  // Listeners count as outsiders.
  std::erase_if(fit,
                [&](const catalogue::Version* version) { return assembler_.at(version->slot).standing.inside_only; });
  if (fit.empty()) return nullptr;
  Duration longest = Broadcast::kPassMin;
  for (const catalogue::Version* version : fit)
    longest = std::max(
        longest, from_seconds(Broadcast::kSurplus * static_cast<double>(version->head->total_bytes) / medium_.rate));
  const auto place = [&](const catalogue::Version* version) {
    Duration lead{};
    for (const auto& [slot, taken] : jumped_[version->head->name]) {
      if (slot != version->slot) lead += std::min(taken, longest);
    }
    return lead > longest ? kNever : turns_[version->slot].passed_at;
  };
  if (std::ranges::all_of(fit, [&](const auto* version) { return place(version) > round_began_at_; })) {
    round_began_at_ = now;
    jumped_.clear();
  }
  return std::ranges::min(fit, {}, [&](const catalogue::Version* version) {
    return std::tuple(place(version), ~assembler_.at(version->slot).standing.priority, version->head->total_bytes);
  });
}

// Listeners keep what they have of the other segments. So if these go first, corrections that come more often than a
// pass lasts cannot keep them from a whole version. None if much has changed.
std::vector<std::uint32_t> Broadcaster::corrected_segments(const assemble::Assembly& version) const {
  const auto sent = sent_.find(version.head->name);
  if (sent == sent_.end()) return {};
  const std::set known(sent->second->begin(), sent->second->end());
  std::vector<std::uint32_t> corrected;
  for (std::uint32_t segment = 0; segment < version.blobs->size(); ++segment) {
    if (!known.contains(version.blobs->at(segment))) corrected.push_back(segment);
  }
  if (2 * corrected.size() > version.blobs->size()) corrected.clear();
  return corrected;
}

void Broadcaster::account(Time now, const Broadcast& pass) {
  Turn& turn = turns_[pass.slot()];
  const Duration elapsed = now - std::exchange(accounted_at_, now);
  const assemble::Assembly& version = assembler_.at(pass.slot());
  if (turn.passed_at == kLongAgo) jumped_[version.head->name][pass.slot()] += elapsed;
  if (!pass.is_correcting()) sent_[version.head->name] = version.blobs;
  turn.share_done = pass.share_done();
}

// Withdrawals are among them. While an earlier version is being sent, a later head would only turn listeners away.
std::vector<bundle::SignedHead> Broadcaster::heads_without_pass() const {
  const std::vector<const catalogue::Version*> fit = fit_versions();
  std::vector<bundle::SignedHead> heads = catalogue_.standing().all();
  std::erase_if(heads, [&](const bundle::SignedHead& head) {
    return head.validity(*catalogue_.records()) != trust::Validity::valid ||
           std::ranges::any_of(fit, [&](const catalogue::Version* sent) {
             return sent->head->name == head->name && !sent->head.supersedes(head);
           });
  });
  return heads;
}

Time Broadcaster::poll(Time now) {
  if (now >= listed_at_ + 1s) {
    listed_at_ = now;
    news_.set_heads(heads_without_pass());
  }
  const Time news_due = news_.poll(now);
  if (const double bytes = news_.take_bytes(); pass_) pass_->spend(bytes);
  return std::min({listed_at_ + 1s, news_due, poll_passes(now)});
}

Time Broadcaster::poll_passes(Time now) {
  // Listeners keep what they have heard of a pass, so a new version need not wait hours for its end.
  if (pass_ && now >= accounted_at_ + 1s) {
    account(now, *pass_);
    const wire::Slot slot = pass_->slot();
    if (const catalogue::Version* next = next_version(now); next == nullptr || next->slot != slot) pass_.reset();
  }
  if (pass_) {
    if (const Time due = pass_->poll(now); due != kNever) return due;
    const wire::Slot slot = pass_->slot();
    account(now, *pass_);
    turns_[slot] = {now};
    pass_.reset();
  }
  accounted_at_ = now;
  const catalogue::Version* version = next_version(now);
  if (version == nullptr) return kNever;
  pass_.emplace(
      now,
      Broadcast::Settings{medium_, invite_(version->slot), version->slot, link::first_word(suite_.fresh()), news_.key(),
                          turns_[version->slot].share_done, corrected_segments(assembler_.at(version->slot))},
      suite_, assembler_, outputs_);
  return now;
}

}  // namespace kestrel::cast
