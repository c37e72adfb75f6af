#include "fetch/parent_chooser.hpp"

namespace kestrel::fetch {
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
// One on trial goes first, or it would be avoided without ever being named.
double cost_of(const Parent& parent) {
  if (parent.reliability.on_trial()) return 0;
  const double seconds = to_seconds(parent.path().rtt()) + kRoundExtraSeconds + 1e5 / parent.promised_rate;
  return seconds * (1 + 4 * parent.reliability.failings());
}

std::size_t parents_wanted(const rate::Intake& intake) {
  const double fewest = intake.budget().starting() ? kFirstParents : kParentsMin;
  return static_cast<std::size_t>(std::clamp(intake.rate() / kParentRate, fewest, kParentsMax));
}

}  // namespace

ParentChooser::Choice ParentChooser::choose(Time now, const View& view) {
  watch(now, view.intake);
  Survey found = survey(now, view);
  Choice& choice = found.choice;
  // Seen from a site, a much longer round trip suggests a second thin link on the way.
  const auto distant = [&](link::ConnectionId connection) {
    return !near_ && view.in_site && view.parents.at(connection).path().rtt_min() > found.closest * 3 / 2 + 100ms;
  };
  // With more parents than the link needs, the distant ones or else the slowest are left to run out of work.
  const bool settled = now - std::max(had_room_at_, recruited_at_) > 300ms + 2 * found.closest;
  if (settled && std::erase_if(choice.kept, distant) == 0 && choice.kept.size() > parents_wanted(view.intake))
    choice.kept.pop_back();
  if (now - sated_at_ < 1s + 4 * found.closest) std::erase_if(choice.idle, distant);

  const auto most = static_cast<std::size_t>(std::min<double>(view.intake.flows_max(), UINT16_MAX));
  choice.kept.resize(std::min(choice.kept.size(), most));
  choice.recruits = std::min(count_recruits(now, view.intake, found), most - std::min(most, found.parents));
  if (choice.recruits > 0) recruited_at_ = now;
  return std::move(choice);
}

void ParentChooser::watch(Time now, const rate::Intake& intake) {
  if (intake.hunger() > kHungerToKeep) had_room_at_ = now;
  if (intake.hunger() < kHungerToGoFar || sated_at_ == kLongAgo) sated_at_ = now;
  if (intake.through() > kFullShare * intake.rate() || full_at_ == kLongAgo) full_at_ = now;
}

ParentChooser::Survey ParentChooser::survey(Time now, const View& view) const {
  Survey found;
  for (const Parent& parent : view.parents) {
    if (parent.near != near_) continue;
    if (parent.path().rtt_min() < found.closest && parent.reliability.dependable() && parent.offers.hold_anything())
      found.closest = parent.path().rtt_min();

    if (parent.out_of_ids()) continue;
    found.parents += parent.active() ? 1 : 0;
    if (parent.reliability.resting(now)) continue;
    if (parent.active()) {
      found.choice.kept.push_back(parent.connection());
    } else if (now >= parent.busy_until || view.indexing) {
      found.choice.idle.push_back(parent.connection());
    }
  }
  std::ranges::stable_sort(found.choice.kept, std::greater{},
                           [&](link::ConnectionId connection) { return view.parents.at(connection).inflow.merit(); });
  return found;
}

std::size_t ParentChooser::count_recruits(Time now, const rate::Intake& intake, const Survey& found) const {
  const std::size_t wanted = parents_wanted(intake);
  std::size_t recruits = wanted - std::min(wanted, found.parents);
  if (!intake.saturated() && intake.hunger() > kHungerToRecruit) {
    const double short_share = 1 - std::min(1.0, intake.through() / intake.rate());
    recruits = std::max(recruits, 1 + static_cast<std::size_t>(short_share * kParentsMin));
  }
  const Duration explore_every = from_seconds(kExploreEveryRounds * (to_seconds(found.closest) + kRoundExtraSeconds));
  const bool explores = found.parents <= wanted && now - recruited_at_ > explore_every;
  return std::max<std::size_t>(recruits, explores ? 1 : 0);
}

std::vector<link::ConnectionId> recruiting_order(std::span<const link::ConnectionId> idle, const Parents& parents,
                                                 Random& random) {
  using Drawn = std::pair<double, link::ConnectionId>;
  std::vector<Drawn> drawn;
  drawn.reserve(idle.size());
  for (const link::ConnectionId connection : idle)
    drawn.emplace_back(cost_of(parents.at(connection)) * (0.5 + random.uniform()), connection);
  std::ranges::stable_sort(drawn, {}, &Drawn::first);
  std::vector<link::ConnectionId> order(drawn.size());
  std::ranges::transform(drawn, order.begin(), &Drawn::second);
  return order;
}

}  // namespace kestrel::fetch
