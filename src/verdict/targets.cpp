#include "verdict/targets.hpp"

#include "verdict/versions.hpp"

namespace kestrel::verdict {
namespace {

// One more than its size, so that an empty bundle counts.
double weight_of(const Version& version) {
  return version.withdrawn ? 0 : static_cast<double>(version.total_bytes) + 1;
}

}  // namespace

Targets::Targets(const std::vector<Version>& versions, const std::vector<Peer>& peers, const Goal& goal)
    : one_bundle_(!goal.bundle.empty()), number_min_(goal.version) {
  for (const Version& version : versions) {
    if (!version.latest) continue;
    by_name_[version.bundle] = &version;
    live_ += version.withdrawn ? 0 : 1;
    bytes_ += weight_of(version);
  }
  for (const Peer& peer : peers) {
    const census::PeerStatus& status = peer.row.status;
    if (status.unlisted == 0 || status.list) height_ = std::max(height_, status.digest.height);
    if (status.unlisted > 0 && status.list && !of_lists_.contains(status.list)) {
      of_lists_[status.list] = judge(as_holdings(*status.list));
    }
  }
}

const Version* Targets::find(std::string_view bundle) const {
  const auto named = by_name_.find(bundle);
  return named == by_name_.end() ? nullptr : named->second;
}

bool Targets::outdone_by(const census::PeerStatus& status) const {
  return status.digest.height > height_ && needs_list(status);
}

bool Targets::overrode_publication_of(const census::PeerStatus& status) const {
  return std::ranges::any_of(status.holdings, [&](const census::Holding& holding) {
    const Version* target = find(holding.bundle);
    return target != nullptr && holding.version_id == target->id && state_of(holding) == State::publication_ignored;
  });
}

bool Targets::needs_list(const census::PeerStatus& status) const {
  const auto in_goal = [&](const census::Holding& holding) { return find(holding.bundle) != nullptr; };
  return status.unlisted > 0 && !(one_bundle_ && std::ranges::any_of(status.holdings, in_goal));
}

Standing Targets::judge(const census::PeerStatus& status) const {
  Standing standing = judge(status.holdings);
  if (needs_list(status)) {
    if (!status.list) {
      const bool behind = !one_bundle_ && status.digest.height < height_;
      standing.state = std::min(standing.state, behind ? State::old_version : State::unlisted);
      return standing;
    }
    add_unlisted(standing, status);
  }
  if (standing.bundles < live_ || live_ == 0) standing.state = std::min(standing.state, State::no_bundle);
  return standing;
}

Standing Targets::judge(const std::vector<census::Holding>& holdings) const {
  Standing standing;
  std::set<const Version*> seen;  // a name's first holding is its newest
  for (const census::Holding& holding : holdings) {
    const Version* target = find(holding.bundle);
    if (target == nullptr || !seen.insert(target).second) continue;
    standing.bundles += target->withdrawn ? 0 : 1;
    const bool current =
        holding.number == target->number && holding.version_id == target->id && holding.number >= number_min_;
    if (!current && !(holding.withdrawn && target->withdrawn)) {
      standing.state = std::min(standing.state, State::old_version);
      continue;
    }
    standing.state = std::min(standing.state, state_of(holding));
    standing.known_bytes += weight_of(*target);
    standing.done_bytes += holding.progress * weight_of(*target);
    standing.spared_bytes += (1 - holding.progress) * weight_of(*target) * (1 - census::cost_of(holding.saving));
    standing.bytes_per_second += holding.bytes_per_second;
  }
  return standing;
}

// The list of heads has every bundle that the peer knows, and the card counts the unlisted ones that are not ready.
void Targets::add_unlisted(Standing& standing, const census::PeerStatus& status) const {
  const Standing& whole = of_lists_.at(status.list);
  standing.state = std::min(standing.state, whole.state);
  standing.bundles = whole.bundles;
  const double ready = 1 - static_cast<double>(status.unlisted_unready) / static_cast<double>(status.unlisted);
  standing.done_bytes += (whole.known_bytes - standing.known_bytes) * ready;
  if (status.unlisted_unready > 0 && standing.state == State::verified) standing.state = State::unlisted;
}

}  // namespace kestrel::verdict
