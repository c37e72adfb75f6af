#include "census/namesakes.hpp"

#include <utility>

#include "bundle/letter_case.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint32_t kCallsAloneMin = 2, kCallsStaleMax = 30;

void add_keys(std::set<link::PeerId>& to, const auto& keys) {
  if (keys.size() < 2) return;
  for (const auto& [id, since] : keys) to.insert(id);
}

}  // namespace

void Namesakes::list(const Card& card) {
  const std::string name = bundle::fold_case(card.status.name);
  const Keys& known = listed_[name];
  next_[name][card.id] = known.contains(card.id) ? known.at(card.id) : calls_;
}

bool Namesakes::is_takeover(const Keys& before, const Keys& after) const {
  const auto first = *std::ranges::min_element(before, {}, &Keys::value_type::second);
  return !after.contains(first.first) && std::ranges::all_of(before, [&](const auto& key) {
    return key == first || (key.second >= first.second + kCallsAloneMin && calls_ <= key.second + kCallsStaleMax);
  });
}

void Namesakes::end_roll_call() {
  for (const auto& [name, before] : listed_) {
    const Keys& after = next_[name];
    if (!std::ranges::includes(after, before) && !is_takeover(before, after)) add_keys(past_, before);
  }
  std::erase_if(next_, [](const auto& it) { return it.second.empty(); });
  listed_ = std::exchange(next_, {});
  ++calls_;
}

void Namesakes::end_watch() {
  past_ = all();
  listed_.clear();
}

std::set<link::PeerId> Namesakes::all() const {
  std::set<link::PeerId> all = past_;
  for (const auto& [name, keys] : listed_) add_keys(all, keys);
  return all;
}

}  // namespace kestrel::census
