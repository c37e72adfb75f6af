#include "net/membership/neighbours.hpp"

namespace kestrel::membership {
namespace {

constexpr Duration kTrialTime = 3s;  // and three round trips

}  // namespace

bool Neighbours::Entry::is_idle(Time now) const {
  return !standing.trading && now >= since + kTrialTime + 3 * remote().rtt;
}

void Neighbours::remove(const Contact& contact) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.contact == &contact; });
}

Neighbours::Entry* Neighbours::find(link::ConnectionId id) {
  const auto found = std::ranges::find(entries_, id, &Entry::id);
  return found == entries_.end() ? nullptr : &*found;
}

Tally Neighbours::tally(Time now) const {
  Tally tally;
  for (const Entry& entry : entries_) {
    if (!is_silent(now, entry.remote())) tally.add(entry.near());
  }
  return tally;
}

Tally Neighbours::tally_by_distance(Time now) const {
  Tally tally;
  for (const Entry& entry : entries_) {
    if (!is_silent(now, entry.remote())) tally.add(entry.standing.near);
  }
  return tally;
}

}  // namespace kestrel::membership
