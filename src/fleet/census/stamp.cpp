#include "fleet/census/stamp.hpp"

#include <algorithm>

namespace kestrel::census {

void Lineage::rise_above(std::uint32_t other_starts) {
  starts = std::min(std::max(starts, other_starts), UINT32_MAX - 1) + 1;
}

void Lineage::take(Challenge challenge) {
  if (const auto own = std::ranges::find(challenges, challenge.watcher, &Challenge::watcher); own != challenges.end()) {
    challenge.number = std::max(challenge.number, own->number);
    challenges.erase(own);
  }
  challenges.insert(challenges.begin(), challenge);
  if (challenges.size() > kChallengesMax) challenges.pop_back();
}

bool Lineage::names(Challenge challenge) const {
  return std::ranges::any_of(
      challenges, [&](Challenge own) { return own.watcher == challenge.watcher && own.number >= challenge.number; });
}

// The other's latest challenge is the last to be pushed out, and only by a whole list of later ones.
bool Lineage::follows(const Lineage& other) const {
  if (other.cloned && !cloned) return false;
  if (other.challenges.empty() || names(other.challenges.front())) return true;
  return challenges.size() == kChallengesMax &&
         std::ranges::none_of(challenges, [&](Challenge own) { return other.names(own); });
}

bool Stamp::outdates(const Stamp& other) const {
  if (run == other.run) return serial >= other.serial;
  return lineage.starts > other.lineage.starts && lineage.follows(other.lineage);
}

}  // namespace kestrel::census
