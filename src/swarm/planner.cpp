#include "swarm/planner.hpp"

#include "swarm/orders.hpp"

namespace kestrel::swarm {
namespace {

constexpr std::size_t kOrdersMax = 96;
static_assert(kOrdersMax <= Report::kAsksMax);
// A parent's orders must outlast the round trip that the next one takes, and the wait for the report that carries it.
// That wait is allowed 20 ms and the time of 100 packets, up to kReportWaitMax.
constexpr double kRoundTripsAhead = 1.3, kReportWaitMax = 0.15, kPacketsAheadMin = 4;
// What an unfinished holder will deliver is unknown, so this many such orders count as enough, whatever their size.
constexpr double kFollowedMax = 3;
// Asks turn eager once what is missing would take fewer round trips than this. A longer endgame gained nothing.
constexpr double kEndingRoundTrips = 2;
// While data flows anyway, a peer that has met wrong data does without recoded packets, through which it spreads.
constexpr Duration kFedLasts = 2s, kWaryLasts = 30s;

}  // namespace

void Planner::plan(Time now) {
  for (const auto& neighbour : state_.neighbours) receiver_.review(now, *neighbour);
  estimate_orders(now, state_, receiver_.loss());  // to see who needs work, and which pieces are late
  for (const auto& transfer : state_.transfers) prepare(now, *transfer);
  if (!pickers_.empty()) {
    room_ = gatherer_.room();
    plan_side(now, true);
    if (site_.may_fetch_outside(now)) plan_side(now, false);
    pickers_.clear();
  }
  if (std::exchange(helped_, false)) end_overtaken_orders(state_);
  receiver_.update_grants(now);
  estimate_orders(now, state_, receiver_.loss());  // to split needs by the new orders and grants
}

void Planner::prepare(Time now, Transfer& transfer) {
  if (!transfer.wanting() || transfer.blocked) return;
  gatherer_.open_ahead(now, transfer);
  transfer.ending = is_ending(transfer);
  Picker& picker = pickers_.emplace_back(state_, transfer, now, site_.reach(now));
  if (is_behind_site(now, picker)) site_.fallen_behind(now);
}

bool Planner::is_ending(const Transfer& transfer) const {
  if (transfer.unopened.count() > 0) return false;
  double missing = 0, rtt = 0;
  for (const auto& [segment, piece] : transfer.pieces) missing += piece->missing();
  for (const auto& neighbour : state_.neighbours) {
    if (!neighbour->parent.orders.empty()) rtt = std::max(rtt, to_seconds(neighbour->path.rtt()));
  }
  const double capacity =
      std::max(receiver_.intake(true).budget().capacity(), receiver_.intake(false).budget().capacity());
  return missing * rate::kPacketBytes < kEndingRoundTrips * (rtt + rate::kFeedbackDelay) * capacity;
}

// Whether the site holds more for this peer than it can fetch in a few seconds.
bool Planner::is_behind_site(Time now, Picker& picker) const {
  if (!site_.shares_link() || !room_.for_whole) return false;
  // A downlink that seems full is less likely to gain from outsiders.
  const double seconds = now - selectors_.near.full_at() > 3s ? 3 : 8;
  const double segment_bytes = picker.transfer().segment_bytes_mean();
  const double backlog = picker.backlog_inside(site_.is_gateway()) * segment_bytes;
  // At the end the link is idle, and even one segment that only a slow member holds keeps the whole site waiting.
  const bool link_idle = site_.is_gateway() && picker.transfer().unopened.count() == 0;
  return backlog > std::max(link_idle ? 0 : 2 * segment_bytes, seconds * receiver_.through());
}

void Planner::plan_side(Time now, bool near) {
  const bool indexing = std::ranges::any_of(pickers_, [](auto& p) { return p.transfer().stage == Stage::head; });
  Selector::Choice choice = selectors_[near].choose(now, indexing);
  for (Neighbour* parent : choice.kept) top_up(now, *parent);
  if (choice.recruits == 0) return;
  selectors_[near].shuffle(choice.idle);
  recruit(now, choice.idle, choice.recruits);
}

void Planner::top_up(Time now, Neighbour& parent) {
  while (needs_work(parent)) {
    if (std::ranges::none_of(kWorks, [&](Work work) { return give(now, parent, work); })) return;
  }
}

void Planner::recruit(Time now, std::span<Neighbour* const> idle, std::size_t count) {
  for (const Work work : kWorks) {
    for (Neighbour* neighbour : idle) {
      if (neighbour->parent.orders.empty() && give(now, *neighbour, work) && --count == 0) return;
    }
  }
}

bool Planner::needs_work(Neighbour& parent) const {
  const Parent& from = parent.parent;
  if (from.orders.size() >= kOrdersMax || from.out_of_ids()) return false;
  const rate::Intake& intake = receiver_.intake(parent.near);
  // A grant is only an offer, so the rate counts just so far beyond what the parent has delivered.
  const double proven = (2 * from.inflow.through() + intake.rate() / 4) / rate::kPacketBytes;
  const double rate = std::min(goodput(parent, intake.loss()), proven);
  const double report_wait = std::min(kReportWaitMax, 0.02 + 100 / rate);
  const double seconds_ahead = kRoundTripsAhead * to_seconds(parent.path.rtt()) + report_wait;
  const double enough = std::max(rate * seconds_ahead, kPacketsAheadMin);
  const double of_followed_max = enough / kFollowedMax + 0.01;  // so that rounding cannot leave them short of it

  double backlog = 0;
  for (const Order& order : from.orders) {
    const double missing = order.piece->missing() * order.share;
    backlog += served_whole(parent, order) ? missing : std::min(missing, of_followed_max);
  }
  return backlog < enough;
}

std::optional<Pick> Planner::pick(Time now, Picker& picker, Neighbour& parent, Offer& offer, Work work) {
  const bool fed = now - picker.transfer().gained_at < kFedLasts;
  if (fed && work == Work::unfinished && now - gatherer_.failed_at() < kWaryLasts) return std::nullopt;
  if (trust_.on_probation(now, parent.remote.id) && !picker.sole_holder(parent)) return std::nullopt;
  switch (work) {
    case Work::whole:
      return picker.whole(parent, offer, room_.for_whole);
    case Work::unfinished:
      if (!state_.settings.recode || offer.marks[Mark::started].count() == 0) return std::nullopt;
      if (!trust_.takes_recoded(now, parent.remote.id)) return std::nullopt;
      return picker.unfinished(parent, offer, room_.for_unfinished);
    case Work::straggler:
      return picker.straggler(parent, offer);
  }
  return std::nullopt;
}

// Along a line of relays, the next one's ask then arrives with the first packets, not a round trip after them. Where
// there is a choice of holders that does not pay. Once for each segment, or two peers could follow each other for ever.
void Planner::foretell(Picker& picker, const Neighbour& parent, const Piece& piece) const {
  if (piece.is_page || !state_.settings.recode || !picker.sole_holder(parent)) return;
  Transfer& transfer = picker.transfer();
  if (transfer.foretold.set(*piece.segment)) transfer.mark(Mark::started, *piece.segment, true);
}

bool Planner::give(Time now, Neighbour& parent, Work work) {
  // Bundles take turns, so that a small one does not wait for a large one.
  const std::size_t first = state_.random.below(pickers_.size());
  for (std::size_t i = 0; i < pickers_.size(); ++i) {
    Picker& picker = pickers_[(first + i) % pickers_.size()];
    Offer* offer = parent.offer(picker.transfer());
    auto chosen = offer == nullptr ? std::nullopt : pick(now, picker, parent, *offer, work);
    if (!chosen) continue;
    if (!chosen->piece) {
      chosen->piece = gatherer_.open_segment(now, picker.transfer(), chosen->segment);
      room_ = gatherer_.room();
      if (chosen->piece->recalling) continue;
    }
    helped_ |= work == Work::straggler;
    foretell(picker, parent, *chosen->piece);
    place_order(now, parent, picker.transfer(), std::move(chosen->piece), chosen->mode);
    if (!parent.near) site_.tell_candidates_soon();
    return true;
  }
  return false;
}

}  // namespace kestrel::swarm
