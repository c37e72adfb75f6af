#include "net/membership/turns.hpp"

namespace kestrel::membership {
namespace {

using Neighbour = Neighbours::Entry;

constexpr Duration kTurn = 60s;
constexpr Duration kShortTurn = 5s;     // if one who waits can pass data on to more
constexpr Duration kReserveTime = 20s;  // for a neighbour to get data from a full uplink
// The queue is by time of arrival, so that nobody waits for ever, less these head starts.
constexpr Duration kHeadStartForAudience = 5min, kHeadStartIfStarved = 30s, kShuffle = 3s;
// Near the end of the queue, the furthest behind go first. Otherwise the last to start would finish alone, each at the
// rate of its own link, with the uplink idle.
constexpr std::size_t kEndingQueueForEachPlace = 2;
constexpr Duration kHeadStartForRemaining = 5s, kEndingTurn = 2s;
constexpr int kRemainingLead = 3;
constexpr std::size_t kPlacesForEachSwap = 16;  // at one time
// For each child. Turns end at any time, and the next takes a second to start.
constexpr double kPlacesWhenFull = 1.4, kExtraPlaces = 3;
constexpr Duration kFullLasts = 3s;

// One that does not say has only just begun to wait.
int remaining_of(const Contact& contact) {
  return contact.theirs.remaining == 0 ? Terms::kRemainingMax : contact.theirs.remaining;
}

Time place_in_queue(const Contact& contact, bool ending) {
  const Terms& terms = contact.theirs;
  // Otherwise every source would choose the same peers, whose own links would then be the limit.
  const Duration shuffle(contact.remote->salt % kShuffle.count());
  return contact.waiting_since + shuffle - terms.audience * kHeadStartForAudience -
         (terms.need == Need::starved && (!ending || terms.remaining == 0) ? kHeadStartIfStarved : 0s) -
         (ending ? remaining_of(contact) * kHeadStartForRemaining : 0s);
}

// The neighbours that depend on this peer, and so have their places only for a turn.
struct Borrowers {
  std::vector<const Neighbour*> served, reserve;
  std::vector<Contact*> finished;
};

Borrowers sort_borrowers(Time now, const Neighbours& neighbours, bool full, bool lacking) {
  Borrowers borrowers;
  for (const Neighbour& neighbour : neighbours.all()) {
    const Terms& terms = neighbour.contact->theirs;
    if (!terms.keeps || neighbour.standing.near) continue;
    // With room to spare, one that still gets nothing wants what this peer does not have.
    const bool in_vain =
        neighbour.is_idle(now) && (!full || now > std::max(neighbour.since, neighbour.traded_at) + kReserveTime);
    if (terms.need == Need::none ? !lacking : in_vain) {
      borrowers.finished.push_back(neighbour.contact);
    } else if (terms.need != Need::none) {
      (neighbour.standing.trading ? borrowers.served : borrowers.reserve).push_back(&neighbour);
    }
  }
  return borrowers;
}

void let_laggards_in(Time now, std::vector<const Neighbour*> served, std::span<Contact* const> waiting,
                     Turns::Changes& changes) {
  // A place stands idle for about a second at each change, which matters where there are few.
  const Duration turn = std::max(kEndingTurn, kTurn / static_cast<int>(served.size() + 1));
  std::erase_if(served, [&](const Neighbour* neighbour) { return now < neighbour->since + turn; });
  std::ranges::stable_sort(served, {}, [](const Neighbour* neighbour) { return remaining_of(*neighbour->contact); });
  const std::size_t swaps_max = std::min({served.size(), waiting.size(), served.size() / kPlacesForEachSwap + 1});
  for (std::size_t i = 0; i < swaps_max; ++i) {
    Contact &leader = *served[i]->contact, &laggard = *waiting[i];
    if (remaining_of(laggard) < remaining_of(leader) + kRemainingLead ||
        laggard.theirs.audience < leader.theirs.audience)
      return;
    changes.end.push_back(&leader);
    changes.begin.push_back(&laggard);
  }
}

}  // namespace

bool is_waiting(Time now, const Contact& contact) {
  return contact.own.round % 2 == 1 && contact.theirs.keeps && contact.theirs.need != Need::none &&
         !is_silent(now, *contact.remote);
}

Turns::Changes Turns::plan(Time now, std::vector<Contact*> waiting, std::size_t proposed, const Neighbours& neighbours,
                           const Upload& upload, bool lacking) {
  if (waiting.empty() || !upload.offers) return {};
  if (!upload.has_room()) full_at_ = now;
  auto [served, reserve, finished] = sort_borrowers(now, neighbours, now < full_at_ + kFullLasts, lacking);
  Changes changes{.end = std::move(finished)};
  std::size_t lent = served.size() + reserve.size() + proposed;
  const double for_each_child = upload.has_room() ? kPlacesForEachChild : kPlacesWhenFull;
  // With a small bundle, most children come and go between two counts, and would leave the uplink idle.
  const std::size_t children = std::max(upload.children, upload.has_room() ? served.size() : 0);
  const auto wanted = static_cast<std::size_t>(for_each_child * static_cast<double>(children) + kExtraPlaces);

  std::ranges::stable_sort(reserve, {}, [](const Neighbour* neighbour) { return neighbour->contact->theirs.audience; });
  for (const Neighbour* neighbour : reserve) {
    if (lent <= wanted || !neighbour->is_idle(now)) continue;
    changes.end.push_back(neighbour->contact);
    --lent;
  }

  const std::size_t count = std::min(wanted - std::min(wanted, lent), waiting.size());
  const auto first_left = waiting.begin() + static_cast<std::ptrdiff_t>(count);
  const bool ending = waiting.size() <= kEndingQueueForEachPlace * wanted;
  const auto sorted_end = ending ? waiting.end() : first_left + (first_left == waiting.end() ? 0 : 1);
  std::ranges::partial_sort(waiting, sorted_end, {}, [&](const Contact* c) { return place_in_queue(*c, ending); });
  changes.begin.assign(waiting.begin(), first_left);
  if (ending) let_laggards_in(now, served, {first_left, waiting.end()}, changes);
  if (first_left == waiting.end() || !changes.begin.empty() || proposed > 0) return changes;

  // One makes way at a time, so that the uplink stays full.
  const auto is_over = [&](const Neighbour* neighbour) {
    const int lead = (*first_left)->theirs.audience - neighbour->contact->theirs.audience;
    return now > neighbour->since + (lead > 0 ? kShortTurn : kTurn - lead * kHeadStartForAudience);
  };
  if (const auto over = std::ranges::find_if(served, is_over); over != served.end()) {
    changes.end.push_back((*over)->contact);
  }
  return changes;
}

}  // namespace kestrel::membership
