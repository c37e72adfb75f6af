#include "swarm/selector.hpp"

namespace kestrel::swarm {
namespace {

// Few parents finish each segment sooner and need fewer reports. Many even out each other's ups and downs.
constexpr double kParentsMin = 3, kParentsMax = 10, kParentRate = 300e3;
constexpr double kFirstParents = 6;  // with fewer, a sender's queue passes for this peer's own while it finds its rate
// Levels of Intake::hunger(). Parents are shed only below the first and added only above the last, so that their number
// does not swing. Distant ones are considered once it has stayed above the second.
constexpr double kHungerToKeep = 0.3, kHungerToGoFar = 0.5, kHungerToRecruit = 0.6;
constexpr double kFullShare = 0.8;
// This often, it tries one more parent, in case all are the limit and it has taken their queues for its own.
constexpr double kExploreEveryRounds = 6;
constexpr double kRoundExtraSeconds = 0.1;  // added to round trips, so that very short ones count as alike

// Roughly the seconds to a first 100 kB from this neighbour, multiplied for each time that it has failed this peer.
double cost_of(const Neighbour& neighbour) {
  const Parent& parent = neighbour.parent;
  const double seconds = to_seconds(neighbour.path.rtt()) + kRoundExtraSeconds + 1e5 / parent.promised_rate;
  return seconds * (1 + 4 * (parent.stalls + parent.broken_claims));
}

bool holds_anything(const Neighbour& neighbour) {
  return std::ranges::any_of(neighbour.offers, [](const Offer& offer) { return offer.marks[Mark::held].count() > 0; });
}

}  // namespace

Selector::Choice Selector::choose(Time now, bool indexing) {
  watch_intake(now);
  Survey found = survey(now, indexing);
  Choice& choice = found.choice;
  // Seen from a site, a much longer round trip suggests a second thin link on the way.
  const auto distant = [&](const Neighbour* n) {
    return !near_ && site_.has_inside() && n->path.rtt_min() > found.closest * 3 / 2 + 100ms;
  };
  // With more parents than the link needs, the distant ones or else the slowest are left to run out of work.
  const bool settled = now - std::max(had_room_at_, recruited_at_) > 300ms + 2 * found.closest;
  if (settled && std::erase_if(choice.kept, distant) == 0 && choice.kept.size() > parents_wanted())
    choice.kept.pop_back();
  if (now - sated_at_ < 1s + 4 * found.closest) std::erase_if(choice.idle, distant);

  choice.recruits = count_recruits(now, found);
  if (choice.recruits > 0) recruited_at_ = now;
  return std::move(choice);
}

void Selector::watch_intake(Time now) {
  if (intake_.hunger() > kHungerToKeep) had_room_at_ = now;
  if (intake_.hunger() < kHungerToGoFar || sated_at_ == kLongAgo) sated_at_ = now;
  if (intake_.through() > kFullShare * intake_.rate() || full_at_ == kLongAgo) full_at_ = now;
}

Selector::Survey Selector::survey(Time now, bool indexing) {
  Survey found;
  for (const auto& neighbour : state_.neighbours) {
    if (neighbour->near != near_) continue;
    const Parent& parent = neighbour->parent;
    if (neighbour->path.rtt_min() < found.closest && parent.dependable() && holds_anything(*neighbour))
      found.closest = neighbour->path.rtt_min();

    if (parent.out_of_ids()) {
      if (parent.orders.empty()) state_.endpoint.close(now, neighbour->connection);
    } else if (!parent.orders.empty()) {
      ++found.parents;
      if (now >= parent.rests_until) found.choice.kept.push_back(neighbour.get());
    } else if (now >= parent.rests_until && (now >= parent.busy_until || indexing)) {
      found.choice.idle.push_back(neighbour.get());
    }
  }
  std::ranges::stable_sort(found.choice.kept, std::greater{},
                           [](const Neighbour* n) { return n->parent.inflow.merit(); });
  return found;
}

std::size_t Selector::parents_wanted() const {
  const double fewest = intake_.budget().starting() ? kFirstParents : kParentsMin;
  return static_cast<std::size_t>(std::clamp(intake_.rate() / kParentRate, fewest, kParentsMax));
}

std::size_t Selector::count_recruits(Time now, const Survey& found) const {
  const std::size_t wanted = parents_wanted();
  std::size_t recruits = wanted - std::min(wanted, found.parents);
  if (!intake_.saturated() && intake_.hunger() > kHungerToRecruit) {
    const double short_share = 1 - std::min(1.0, intake_.through() / intake_.rate());
    recruits = std::max(recruits, 1 + static_cast<std::size_t>(short_share * kParentsMin));
  }
  const Duration explore_every = from_seconds(kExploreEveryRounds * (to_seconds(found.closest) + kRoundExtraSeconds));
  const bool explores = found.parents <= wanted && now - recruited_at_ > explore_every;
  return std::max<std::size_t>(recruits, explores ? 1 : 0);
}

void Selector::shuffle(std::vector<Neighbour*>& idle) {
  using Drawn = std::pair<double, Neighbour*>;
  std::vector<Drawn> drawn;
  drawn.reserve(idle.size());
  for (Neighbour* neighbour : idle)
    drawn.emplace_back(cost_of(*neighbour) * (0.5 + state_.random.uniform()), neighbour);
  std::ranges::stable_sort(drawn, {}, &Drawn::first);
  std::ranges::transform(drawn, idle.begin(), &Drawn::second);
}

}  // namespace kestrel::swarm
