#include "membership/turns.hpp"

namespace kestrel::membership {
namespace {

using Neighbour = Neighbours::Entry;

constexpr Duration kTurn = 60s;
constexpr Duration kShortTurn = 5s;     // if one who waits can pass data on to more
constexpr Duration kReserveTime = 20s;  // for a neighbour to get data from a full uplink
// The queue is by time of arrival, so that nobody waits for ever, less these head starts.
constexpr Duration kHeadStartForAudience = 5min, kHeadStartIfStarved = 30s;
constexpr std::size_t kReserveMin = 2, kReserveMinWithRoom = 4, kChildrenForEachInReserve = 6;

Time place_in_queue(const Contact* contact) {
  const Terms& terms = contact->theirs;
  return contact->waiting_since - terms.audience * kHeadStartForAudience -
         (terms.need == Need::starved ? kHeadStartIfStarved : 0s);
}

// The neighbours that depend on this peer, and so have their places only for a turn.
struct Borrowers {
  std::vector<const Neighbour*> served, reserve;
  std::vector<Contact*> finished;
};

Borrowers sort_borrowers(Time now, const Neighbours& neighbours, const Upload& upload, bool lacking) {
  Borrowers borrowers;
  for (const Neighbour& neighbour : neighbours.all()) {
    const Terms& terms = neighbour.contact->theirs;
    if (!terms.keeps || neighbour.standing.near) continue;
    // With room to spare, one that still gets nothing wants what this peer does not have.
    const bool in_vain =
        neighbour.is_idle(now) && (!upload.full || now > std::max(neighbour.since, neighbour.traded_at) + kReserveTime);
    if (terms.need == Need::none ? !lacking : in_vain) {
      borrowers.finished.push_back(neighbour.contact);
    } else if (terms.need != Need::none) {
      (neighbour.standing.trading ? borrowers.served : borrowers.reserve).push_back(&neighbour);
    }
  }
  return borrowers;
}

}  // namespace

bool is_waiting(Time now, const Contact& contact) {
  return contact.own.round % 2 == 1 && contact.theirs.keeps && contact.theirs.need != Need::none &&
         !is_silent(now, *contact.remote);
}

TurnChanges plan_turns(Time now, std::vector<Contact*> waiting, std::size_t proposed, const Neighbours& neighbours,
                       const Upload& upload, bool lacking) {
  if (waiting.empty() || !upload.offers) return {};
  auto [served, reserve, finished] = sort_borrowers(now, neighbours, upload, lacking);
  TurnChanges changes{.end = std::move(finished)};

  // While the uplink has room, the number that it serves may double each time that the reserve has started.
  const std::size_t reserve_wanted = upload.full ? std::max(kReserveMin, served.size() / kChildrenForEachInReserve)
                                                 : std::max(kReserveMinWithRoom, served.size());
  std::size_t in_reserve = reserve.size() + proposed;
  std::ranges::stable_sort(reserve, {}, [](const Neighbour* neighbour) { return neighbour->contact->theirs.audience; });
  for (const Neighbour* neighbour : reserve) {
    if (in_reserve <= 2 * reserve_wanted || !neighbour->is_idle(now)) continue;
    changes.end.push_back(neighbour->contact);
    --in_reserve;
  }

  const std::size_t places = neighbours.all().size() + proposed - changes.end.size();
  const std::size_t count = std::min({reserve_wanted - std::min(reserve_wanted, in_reserve), waiting.size(),
                                      kNeighboursWithTurnsMax - std::min(kNeighboursWithTurnsMax, places)});
  const auto first_left = waiting.begin() + static_cast<std::ptrdiff_t>(count);
  std::ranges::partial_sort(waiting, first_left == waiting.end() ? first_left : first_left + 1, {}, place_in_queue);
  changes.begin.assign(waiting.begin(), first_left);
  if (first_left == waiting.end() || (!upload.full && places < kNeighboursWithTurnsMax)) return changes;

  // One makes way at a time, and the reserve takes its share of the uplink.
  const auto is_over = [&](const Neighbour* neighbour) {
    const int lead = (*first_left)->theirs.audience - neighbour->contact->theirs.audience;
    return now > neighbour->since + (lead > 0 ? kShortTurn : kTurn - lead * kHeadStartForAudience);
  };
  if (const auto over = std::ranges::find_if(served, is_over); over != served.end() && in_reserve >= reserve_wanted) {
    changes.end.push_back((*over)->contact);
  }
  return changes;
}

}  // namespace kestrel::membership
