#include "membership/turns.hpp"

#include <cmath>

namespace kestrel::membership {
namespace {

using Neighbour = Neighbours::Entry;

constexpr Duration kTurn = 60s;
constexpr Duration kShortTurn = 5s;     // if one who waits can pass data on to more
constexpr Duration kReserveTime = 20s;  // for a neighbour to get data from a full uplink
// The queue is by time of arrival, so that nobody waits for ever, less these head starts.
constexpr Duration kHeadStartForAudience = 5min, kHeadStartIfStarved = 30s;
// Places for each that is known to be too few. Turns end at any time, and the next takes a second to start.
constexpr double kPlacesWhenFull = 1.4, kPlacesWithRoom = 1.75, kExtraPlaces = 3;
constexpr std::size_t kLentForEachServedMax = 4;
constexpr double kPlaceRateMin = 4e3;  // bytes a second: with less, reports take more than data gains
constexpr double kRise = 1.1, kDip = 0.8, kMemorySeconds = 120, kSmoothingSeconds = 0.7;
constexpr Duration kRiseLasts = 500ms, kFullLasts = 3s;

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

}  // namespace

bool is_waiting(Time now, const Contact& contact) {
  return contact.own.round % 2 == 1 && contact.theirs.keeps && contact.theirs.need != Need::none &&
         !is_silent(now, *contact.remote);
}

// Rate control can take a full link for one with room, as when many children each hold back. So the uplink also counts
// as full while it delivers about as much as it ever has, and that has stopped rising.
bool Turns::measure(Time now, std::size_t lent, const Upload& upload) {
  const double seconds = to_seconds(now - std::exchange(measured_at_, now));
  const double kept = std::exp(-seconds / kMemorySeconds), gain = 1 - std::exp(-seconds / kSmoothingSeconds);
  too_few_ *= kept;
  peak_ *= kept;
  delivered_ = std::lerp(delivered_, upload.delivered, gain);
  if (delivered_ > kRise * peak_) {
    peak_ = delivered_;
    rose_at_ = now;
  }
  const bool has_room =
      !upload.full && !upload.saturated && (now < rose_at_ + kRiseLasts || delivered_ <= kDip * peak_);
  if (has_room) too_few_ = std::max(too_few_, std::lerp(too_few_, static_cast<double>(lent), gain));
  return has_room;
}

Turns::Changes Turns::plan(Time now, std::vector<Contact*> waiting, std::size_t proposed, const Neighbours& neighbours,
                           const Upload& upload, bool lacking) {
  if (waiting.empty() || !upload.offers) return {};
  if (upload.full || upload.saturated) full_at_ = now;
  auto [served, reserve, finished] = sort_borrowers(now, neighbours, now < full_at_ + kFullLasts, lacking);
  Changes changes{.end = std::move(finished)};
  std::size_t lent = served.size() + reserve.size() + proposed;
  // With a small bundle, most of a turn goes on starting.
  const bool has_room = measure(now, std::min(lent, kLentForEachServedMax * served.size()), upload);
  const double to_fill = too_few_ * (has_room ? kPlacesWithRoom : kPlacesWhenFull);
  const auto wanted = static_cast<std::size_t>(std::min(to_fill, peak_ / kPlaceRateMin) + kExtraPlaces);

  std::ranges::stable_sort(reserve, {}, [](const Neighbour* neighbour) { return neighbour->contact->theirs.audience; });
  for (const Neighbour* neighbour : reserve) {
    if (lent <= wanted || !neighbour->is_idle(now)) continue;
    changes.end.push_back(neighbour->contact);
    --lent;
  }

  const std::size_t others = neighbours.all().size() + proposed - changes.end.size() - lent;
  const std::size_t places = std::min(wanted, kNeighboursMax - std::min(kNeighboursMax, others));
  const std::size_t count = std::min(places - std::min(places, lent), waiting.size());
  const auto first_left = waiting.begin() + static_cast<std::ptrdiff_t>(count);
  std::ranges::partial_sort(waiting, first_left == waiting.end() ? first_left : first_left + 1, {}, place_in_queue);
  changes.begin.assign(waiting.begin(), first_left);
  if (first_left == waiting.end() || count > 0 || proposed > 0) return changes;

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
