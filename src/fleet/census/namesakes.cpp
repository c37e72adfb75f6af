#include "fleet/census/namesakes.hpp"

#include <utility>

#include "bundle/letter_case.hpp"
#include "fleet/census/tree.hpp"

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

void Namesakes::hear(Time now, const Card& card) {
  Keys& keys = listed_[bundle::fold_case(card.status.name)];
  if (!keys.emplace(card.id, now).second) return;
  if (keys.size() == 2) note_doubt(keys);
  if (keys.size() > 2) doubted_.insert(card.id);
}

void Namesakes::note_doubt(const Keys& keys) {
  if (keys.size() < 2 || std::ranges::all_of(keys, [&](const auto& key) { return sure_.contains(key.first); })) return;
  add_keys(doubted_, keys);
  in_doubt_since_ = std::max(in_doubt_since_.value_or(kLongAgo), met_at(keys));
}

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
    if (is_decided && std::ranges::count_if(keys, ran_on) > 1) add_keys(sure_, keys);
  }
  std::erase_if(next_, [](const auto& it) { return it.second.empty(); });
  listed_ = std::exchange(next_, {});
  doubted_.clear();
  in_doubt_since_.reset();
  for (const auto& [name, keys] : listed_) note_doubt(keys);
}

void Namesakes::end_watch() {
  sure_ = all();
  doubted_.clear();
  listed_.clear();
  in_doubt_since_.reset();
}

std::set<link::PeerId> Namesakes::all() const {
  std::set<link::PeerId> all = sure_;
  all.insert(doubted_.begin(), doubted_.end());
  return all;
}

}  // namespace kestrel::census
