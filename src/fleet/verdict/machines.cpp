#include "fleet/verdict/machines.hpp"

#include "fleet/verdict/sites.hpp"

namespace kestrel::verdict {
namespace {

using Keys = std::vector<Peer*>;  // of one name

// By the order in which this watcher heard of them, which no clock can upset.
bool has_answered_since(const census::Row& later, const census::Row& earlier) {
  return later.unheard_for == 0s || later.answer_number > earlier.news_number;
}

void drop_replaced(Keys& keys) {
  const Peer* owner = *std::ranges::max_element(
      keys, {}, [](const Peer* peer) { return std::pair(peer->answers(), peer->row.answer_number); });
  for (Peer* peer : keys) {
    // One that has answered this count may only be between two links.
    const bool is_there = peer->answers() || (peer->row.answered && !peer->row.silent());
    const bool is_another = peer->row.has_namesake && owner->row.has_namesake && !peer->wiped;
    peer->replaced = !is_there && !is_another && has_answered_since(owner->row, peer->row);
  }
  std::erase_if(keys, [](const Peer* peer) { return peer->replaced; });
}

void choose(const Keys& keys) {
  const auto standing = [](const Peer* peer) {
    return std::tuple(peer->excuse, peer->state != State::cloned, peer->ready(), peer->state, peer->tally.progress,
                      peer->row.id);
  };
  Peer* worst = *std::ranges::min_element(keys, {}, standing);
  worst->stands_for_name = true;
  for (Peer* peer : keys) {
    peer->judged = true;
    if (peer != worst && !peer->answers()) peer->state = State::silent;  // its copy may be gone with its key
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

void choose_shut_out(Assessment& all, const Goal& goal, const std::map<std::string, Keys>& by_name) {
  std::set<std::string> missing, awaited;
  for (const Machine& machine : all.missing) missing.insert(key_of(machine.name));
  const auto is_elsewhere = [&](const census::Row& row) {
    return goal.site && site_key(row.status.site) != site_key(*goal.site) && !missing.contains(key_of(row.status.name));
  };
  std::erase_if(all.waiting, is_elsewhere);
  std::erase_if(all.revoked, is_elsewhere);
  for (const census::Row& row : all.waiting) {
    const std::string name = key_of(row.status.name);
    if ((goal.roster.empty() ? !by_name.contains(name) : missing.contains(name)) && awaited.insert(name).second)
      all.awaited.push_back(row);
  }
}

}  // namespace

void drop_wiped(Assessment& all) {
  std::map<std::uint64_t, std::uint32_t> last_starts;  // by short id
  const auto note_forerunners = [&](const census::Row& row) {
    for (const auto& [id, starts] : row.status.forerunners) last_starts[id] = std::max(last_starts[id], starts);
  };
  const auto latest_by_name = [&](const std::vector<census::Row>& rows) {
    std::map<std::string, const census::Row*> latest;
    for (const census::Row& row : rows) {
      note_forerunners(row);
      const census::Row*& known = latest[key_of(row.status.name)];
      if (known == nullptr || known->news_number < row.news_number) known = &row;
    }
    return latest;
  };
  for (const Peer& peer : all.peers) note_forerunners(peer.row);
  const auto waiting = latest_by_name(all.waiting), revoked = latest_by_name(all.revoked);
  constexpr Duration kAgeError = 3s;  // ages travel in whole seconds
  // A spare's predecessor was last heard before it. One that has called since may be the same laptop, restored.
  const auto may_be_restored = [&](const census::Row& row) {
    return !row.is_newcomer || std::ranges::any_of(all.revoked, [&](const census::Row& other) {
      return other.unheard_for < row.unheard_for + kAgeError && key_of(other.status.name) == key_of(row.status.name);
    });
  };

  for (Peer& peer : all.peers) {
    const census::Row& row = peer.row;
    if (peer.answers()) continue;
    const auto has_namesake = [&](const auto& shut_out) {
      const auto other = shut_out.empty() ? shut_out.end() : shut_out.find(key_of(row.status.name));
      return other != shut_out.end() && !has_answered_since(row, *other->second);
    };
    const auto last = last_starts.find(census::short_id(row.id));
    peer.wiped = (last != last_starts.end() && row.starts <= last->second) || has_namesake(waiting) ||
                 (has_namesake(revoked) && may_be_restored(row));
  }
  std::erase_if(all.peers,
                [](const Peer& peer) { return peer.wiped && (peer.finished() || peer.excuse != Excuse::none); });
}

void choose_machines(Assessment& all, const Goal& goal, std::span<const census::Row> forgotten) {
  std::map<std::string, Keys> by_name;
  for (Peer& peer : all.peers) by_name[key_of(peer.row.status.name)].push_back(&peer);
  for (auto& [name, keys] : by_name) drop_replaced(keys);

  using Place = Sites::Place;
  const auto sites = goal.site ? std::optional(sites_of(goal, by_name, all.waiting, forgotten)) : std::nullopt;
  Roster nowhere;
  for (const Machine& machine : rows_of(goal, by_name)) {
    const Place place = sites ? sites->place_of(machine) : Place::here;
    all.site_is_known |= place == Place::here;
    if (goal.roster.empty() && place != Place::here) continue;  // it must not make up the site's number
    const auto heard = by_name.find(key_of(machine.name));
    const bool is_heard = heard != by_name.end();
    if (place == Place::elsewhere) {
      all.elsewhere.push_back({machine.name, is_heard ? heard->second.front()->row.status.site : machine.site});
      continue;
    }
    if (place == Place::unclear) all.unplaced.push_back(machine);
    if (place == Place::unknown) {
      nowhere.push_back(machine);
    } else if (is_heard) {
      choose(heard->second);
    } else {
      all.missing.push_back(machine);
    }
  }
  all.missing.insert(all.missing.end(), nowhere.begin(), nowhere.end());
  all.at_unknown_sites = nowhere.size();
  choose_shut_out(all, goal, by_name);
}

}  // namespace kestrel::verdict
