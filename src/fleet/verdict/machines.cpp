#include "fleet/verdict/machines.hpp"

#include "fleet/verdict/sites.hpp"

namespace kestrel::verdict {
namespace {

using Keys = std::vector<Peer*>;  // of one name

bool owes_nothing(const Peer* peer) { return peer->finished() || peer->excuse != Excuse::none; }

// By the order in which this watcher heard of them, which no clock can upset.
bool has_answered_since(const census::Row& later, const census::Row& earlier) {
  return later.unheard_for == 0s || later.answer_number > earlier.news_number;
}

// By short id, the count of starts up to which some other key has signed that it had that key's output folder. The
// folder may have been moved or copied from another machine, so this keeps a key from counting, but never excuses it.
class Forerunners {
 public:
  void add(const census::Row& row) {
    for (const census::Forerunner& each : row.status.forerunners)
      last_starts_[each.id] = std::max(last_starts_[each.id], each.starts);
  }
  [[nodiscard]] bool contains(const census::Row& row) const {
    const auto last = last_starts_.find(census::short_id(row.id));
    return row.unheard_for > 0s && last != last_starts_.end() && row.starts <= last->second;
  }

 private:
  std::map<std::uint64_t, std::uint32_t> last_starts_;
};

// By the key of each name, the rows of the roster that give an id.
class Ids {
 public:
  explicit Ids(const Roster& roster) {
    for (const Machine& machine : roster) {
      if (!machine.id.empty()) rows_.emplace(key_of(machine.name), &machine);
    }
  }
  [[nodiscard]] bool pass_over(const census::Row& row) const {
    if (rows_.empty()) return false;
    const auto [first, last] = rows_.equal_range(key_of(row.status.name));
    return first != last && std::none_of(first, last, [&](const auto& it) { return it.second->may_have(row.id); });
  }

 private:
  std::multimap<std::string, const Machine*> rows_;
};

void choose(const Keys& keys) {
  const auto standing = [](const Peer* peer) {
    return std::tuple(peer->excuse, peer->state != State::cloned, peer->ready(), peer->state, peer->tally.progress,
                      peer->answers(), peer->row.id);
  };
  Peer* worst = *std::ranges::min_element(keys, {}, standing);
  worst->stands_for_name = true;
  for (Peer* peer : keys) {
    peer->judged = true;
    // Its copy may be gone with its key.
    if (peer != worst && !peer->answers() && !worst->finished()) peer->state = State::silent;
  }
}

// A machine that counts for nothing still says where it is.
Sites sites_of(const Goal& goal, const std::map<std::string, Keys>& by_name, std::span<const census::Row> waiting,
               std::span<const census::Row> forgotten) {
  std::map<std::string, Sites::Labels> reported;
  const auto add = [&](const census::Row& row) { reported[key_of(row.status.name)].insert(site_key(row.status.site)); };
  for (const auto& [name, keys] : by_name) {
    for (const Peer* peer : keys) add(peer->row);
  }
  const auto may_be_here = [site = site_key(*goal.site)](const census::Row& row) {
    return row.status.site.empty() || site_key(row.status.site) == site;
  };
  for (const census::Row& row : waiting) {
    if (may_be_here(row)) add(row);
  }
  for (const census::Row& row : forgotten) {
    if (may_be_here(row) && !by_name.contains(key_of(row.status.name))) add(row);
  }
  return {*goal.site, goal.roster, std::move(reported)};
}

// With no roster, all names. What a roster's reader took for a heading or a comment is a row if a machine has that
// name.
Roster rows_of(const Goal& goal, const std::map<std::string, Keys>& by_name) {
  Roster rows = goal.roster;
  for (const auto& [name, keys] : by_name) {
    if (goal.roster.empty() || goal.passed_over.contains(name)) rows.push_back({name});
  }
  return rows;
}

void choose_shut_out(Assessment& all, const Goal& goal) {
  std::set<std::string> missing, judged, awaited;
  for (const Machine& machine : all.missing) missing.insert(key_of(machine.name));
  for (const Peer& peer : all.peers) {
    if (peer.judged) judged.insert(key_of(peer.row.status.name));
  }
  const auto is_elsewhere = [&](const census::Row& row) {
    const std::string name = key_of(row.status.name);
    return goal.site && site_key(row.status.site) != site_key(*goal.site) && !missing.contains(name) &&
           !judged.contains(name);
  };
  std::erase_if(all.waiting, is_elsewhere);
  std::erase_if(all.revoked, is_elsewhere);
  const Ids ids(goal.roster);
  for (const census::Row& row : all.waiting) {
    const std::string name = key_of(row.status.name);
    if (goal.forgets(row) || ids.pass_over(row)) continue;
    if (judged.contains(name)) all.waiting_namesakes.push_back(row);
    if (judged.contains(name) || ((goal.roster.empty() || missing.contains(name)) && awaited.insert(name).second))
      all.awaited.push_back(row);
  }
}

}  // namespace

void drop_wiped(Assessment& all, const Goal& goal) {
  Forerunners forerunners;
  const Ids ids(goal.roster);
  std::multimap<std::string, const census::Row*> waiting, revoked, passed_over;  // by name
  for (const Peer& peer : all.peers) {
    forerunners.add(peer.row);
    if (!peer.finished() && ids.pass_over(peer.row)) passed_over.emplace(key_of(peer.row.status.name), &peer.row);
  }
  for (const auto& [rows, by_name] : {std::pair(&all.waiting, &waiting), std::pair(&all.revoked, &revoked)}) {
    for (const census::Row& row : *rows) {
      forerunners.add(row);
      by_name->emplace(key_of(row.status.name), &row);
    }
  }

  constexpr Duration kAgeError = 3s;  // ages travel in whole seconds
  for (Peer& peer : all.peers) {
    const census::Row& row = peer.row;
    if (peer.answers()) continue;
    // A spare's predecessor was last heard before it. Ages rest on dates, so they tell only if it is known to be a
    // spare.
    const auto may_follow = [&](const auto& others, bool is_spare) {
      const auto [first, last] = others.equal_range(others.empty() ? "" : key_of(row.status.name));
      return std::any_of(first, last, [&](const auto& it) {
        const census::Row& other = *it.second;
        return !has_answered_since(row, other) && (!is_spare || other.unheard_for < row.unheard_for + kAgeError);
      });
    };
    peer.wiped = forerunners.contains(row) || may_follow(waiting, false) || may_follow(revoked, row.is_newcomer) ||
                 (!ids.pass_over(row) && may_follow(passed_over, true));
  }
  const auto would_count = [](const Peer& peer) { return peer.wiped && owes_nothing(&peer); };
  for (const Peer& peer : all.peers) {
    if (would_count(peer)) all.wiped.insert(key_of(peer.row.status.name));
  }
  std::erase_if(all.peers, would_count);
}

void choose_machines(Assessment& all, const Goal& goal, std::span<const census::Row> forgotten) {
  std::map<std::string, Keys> by_name;
  for (Peer& peer : all.peers) by_name[key_of(peer.row.status.name)].push_back(&peer);

  using Place = Sites::Place;
  const auto sites = goal.site ? std::optional(sites_of(goal, by_name, all.waiting, forgotten)) : std::nullopt;
  std::set<std::string> waiting;
  for (const census::Row& row : all.waiting) waiting.insert(key_of(row.status.name));
  Roster nowhere;
  for (const Machine& machine : rows_of(goal, by_name)) {
    const Place place = sites ? sites->place_of(machine) : Place::here;
    all.site_is_known |= place == Place::here;
    const auto heard = by_name.find(key_of(machine.name));
    Keys keys = heard == by_name.end() ? Keys{} : heard->second;
    std::erase_if(keys, [&](const Peer* peer) { return !machine.may_have(peer->row.id); });
    if (place == Place::elsewhere) {
      const Machine there{machine.name, keys.empty() ? machine.site : keys.front()->row.status.site};
      if (!goal.roster.empty()) all.elsewhere.push_back(there);
      if (keys.empty() || waiting.contains(heard->first) || !std::ranges::all_of(keys, owes_nothing))
        all.unready_elsewhere.push_back(there);
      continue;
    }
    if (goal.roster.empty() && place != Place::here) {  // it must not make up the site's number
      all.unlabelled.push_back(machine);
      continue;
    }
    if (place == Place::unclear) all.unplaced.push_back(machine);
    if (place == Place::unknown) {
      nowhere.push_back(machine);
    } else if (!keys.empty()) {
      choose(keys);
      const auto is_foreign = [&](const Peer* peer) {
        return !peer->row.status.site.empty() && site_key(peer->row.status.site) != site_key(*goal.site);
      };
      if (sites && machine.id.empty() && std::ranges::all_of(keys, is_foreign))
        all.stand_ins.push_back({machine.name, keys.front()->row.status.site});
      const auto counts = [](const Peer* peer) { return peer->excuse == Excuse::none; };
      all.placed += place == Place::here && std::ranges::any_of(keys, counts) ? 1 : 0;
    } else {
      all.missing.push_back(machine);
    }
  }
  all.missing.insert(all.missing.end(), nowhere.begin(), nowhere.end());
  all.at_unknown_sites = nowhere.size();
  choose_shut_out(all, goal);
}

}  // namespace kestrel::verdict
