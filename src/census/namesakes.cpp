#include "census/namesakes.hpp"

#include <utility>

#include "bundle/letter_case.hpp"
#include "census/tree.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kAgeError = 3s, kListedOnFor = 30s;

void add_keys(std::set<link::PeerId>& to, const auto& keys) {
  for (const auto& [id, since] : keys) to.insert(id);
}

// When the second came.
Time met_at(const auto& keys) {
  std::multiset<Time> times;
  for (const auto& [id, since] : keys) times.insert(since);
  return *std::next(times.begin());
}

}  // namespace

void Namesakes::list(Time now, const Card& card) {
  const std::string name = bundle::fold_case(card.status.name);
  const Keys& known = listed_[name];
  next_[name][card.id] = known.contains(card.id) ? known.at(card.id) : now;
}

void Namesakes::end_roll_call(Time now, bool all_heard, const std::function<Time(const link::PeerId&)>& heard_at) {
  if (!all_heard) paused_at_ = now - kMusterTime + 2 * kHeartbeat;  // a pause counts as hearing, and ends hop by hop
  for (const auto& [name, keys] : listed_) {
    if (keys.size() < 2) continue;
    const Time sure_from = std::max(met_at(keys), paused_at_) + kAgeError;
    const auto ran_on = [&, &still = next_[name]](const auto& key) {
      return (still.contains(key.first) ? now : heard_at(key.first)) > sure_from;
    };
    const bool is_decided = now > sure_from + kListedOnFor || !std::ranges::includes(next_[name], keys);
    if (is_decided && std::ranges::count_if(keys, ran_on) > 1) add_keys(past_, keys);
  }
  std::erase_if(next_, [](const auto& it) { return it.second.empty(); });
  listed_ = std::exchange(next_, {});
  present_.clear();
  for (const auto& [name, keys] : listed_) {
    if (keys.size() > 1 && met_at(keys) <= first_wave_until_) add_keys(present_, keys);
  }
}

void Namesakes::end_watch() {
  past_ = all();
  present_.clear();
  listed_.clear();
  first_wave_until_ = kNever;
}

std::set<link::PeerId> Namesakes::all() const {
  std::set<link::PeerId> all = past_;
  all.insert(present_.begin(), present_.end());
  return all;
}

}  // namespace kestrel::census
