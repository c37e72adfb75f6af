#include "verdict/machines.hpp"

#include <map>
#include <set>

namespace kestrel::verdict {
namespace {

using Keys = std::vector<Peer*>;  // of one name

// A card that reached this watcher after that answer may be the later one.
bool has_answered_since(const Peer& later, const Peer& earlier) {
  // One that has answered this count may only be between two links.
  if (earlier.answers() || (earlier.row.answered && !earlier.row.silent())) return false;
  return later.answers() || later.row.answer_number > earlier.row.news_number;
}

void drop_replaced(Keys& keys) {
  const Peer* owner = *std::ranges::max_element(
      keys, {}, [](const Peer* peer) { return std::pair(peer->answers(), peer->row.answer_number); });
  for (Peer* peer : keys) peer->replaced = has_answered_since(*owner, *peer);
  std::erase_if(keys, [](const Peer* peer) { return peer->replaced; });
}

bool is_goals_site(const Goal& goal, std::string_view site) { return !goal.site || key_of(site) == key_of(*goal.site); }

bool reports_goals_site(const Goal& goal, const Keys& keys) {
  return std::ranges::any_of(keys, [&](const Peer* peer) { return is_goals_site(goal, peer->row.status.site); });
}

bool reports_no_site(const Keys& keys) {
  return std::ranges::any_of(keys, [](const Peer* peer) { return peer->row.status.site.empty(); });
}

// A roster may have a word of its own for the site, such as "Camp North" for camp-north. The machines there show which.
std::set<std::string> words_for_site(const Goal& goal, const std::map<std::string, Keys>& by_name) {
  std::set<std::string> words;
  for (const Machine& machine : goal.roster) {
    const auto heard = by_name.find(key_of(machine.name));
    if (machine.site && heard != by_name.end() && reports_goals_site(goal, heard->second))
      words.insert(key_of(*machine.site));
  }
  // A word that machines report is the label of another site, from which that one has moved.
  for (const auto& [name, keys] : by_name) {
    for (const Peer* peer : keys) words.erase(key_of(peer->row.status.site));
  }
  return words;
}

void choose(const Keys& keys) {
  const auto standing = [](const Peer* peer) {
    return std::tuple(peer->state != State::cloned, peer->ready(), peer->state, peer->tally.progress, peer->row.id);
  };
  Peer* worst = *std::ranges::min_element(keys, {}, standing);
  worst->stands_for_name = true;
  for (Peer* peer : keys) {
    peer->judged = true;
    if (peer != worst && !peer->answers()) peer->state = State::silent;  // its copy may be gone with its key
  }
}

}  // namespace

void drop_namesakes(std::vector<Peer>& peers, const std::vector<census::Row>& shut_out) {
  constexpr Duration kCardLag = 3min;  // of a machine that waits, and is not asked itself
  if (shut_out.empty()) return;
  std::map<std::string, Duration> unheard_for;
  for (const census::Row& row : shut_out) {
    Duration& shortest = unheard_for.try_emplace(key_of(row.status.name), row.unheard_for).first->second;
    shortest = std::min(shortest, row.unheard_for);
  }
  std::erase_if(peers, [&](const Peer& peer) {
    if (peer.answers() || !peer.row.status.all_ready()) return false;
    const auto other = unheard_for.find(key_of(peer.row.status.name));
    return other != unheard_for.end() && other->second < peer.row.unheard_for + kCardLag;
  });
}

Roster choose_machines(std::vector<Peer>& peers, const Goal& goal) {
  std::map<std::string, Keys> by_name;
  for (Peer& peer : peers) by_name[key_of(peer.row.status.name)].push_back(&peer);
  for (auto& [name, keys] : by_name) {
    drop_replaced(keys);
    if (goal.roster.empty() && reports_goals_site(goal, keys)) choose(keys);
  }

  // A machine is left out only if some word puts it at another site, and none at this one.
  const std::set<std::string> words = words_for_site(goal, by_name);
  Roster missing;
  for (const Machine& machine : goal.roster) {
    const bool listed_here =
        machine.site && (is_goals_site(goal, *machine.site) || words.contains(key_of(*machine.site)));
    if (const auto heard = by_name.find(key_of(machine.name)); heard != by_name.end()) {
      const bool is_nowhere = !machine.site && reports_no_site(heard->second);
      if (listed_here || is_nowhere || reports_goals_site(goal, heard->second)) choose(heard->second);
    } else if (listed_here || !machine.site) {
      missing.push_back(machine);
    }
  }
  return missing;
}

}  // namespace kestrel::verdict
