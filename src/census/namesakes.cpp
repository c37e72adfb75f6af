#include "census/namesakes.hpp"

#include <utility>

#include "bundle/letter_case.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint32_t kBeatsAskedMax = 10;  // an earlier release does not sign again

}  // namespace

void Namesakes::add(const Card& card, SharedBytes bytes) {
  next_[bundle::fold_case(card.status.name)][card.id] = {card.stamp.lineage, std::move(bytes)};
}

std::vector<SharedBytes> Namesakes::review(Challenge challenge, std::set<link::PeerId>& proven) {
  std::erase_if(next_, [](const auto& it) { return it.second.size() == 1; });
  std::vector<SharedBytes> stale;
  for (auto& [name, keys] : next_) {
    std::vector<link::PeerId> running;
    for (auto& [id, key] : keys) {
      const Challenge met_at = key.met_at.emplace(last_[name][id].met_at.value_or(challenge));
      if (key.lineage.names({met_at.watcher, met_at.number + 1})) {
        running.push_back(id);
      } else if (challenge.number <= met_at.number + kBeatsAskedMax) {
        stale.push_back(key.card);
      }
    }
    if (running.size() > 1) proven.insert(running.begin(), running.end());
  }
  last_ = std::exchange(next_, {});
  return stale;
}

}  // namespace kestrel::census
