#include "fleet/census/tree.hpp"

#include <utility>

namespace kestrel::census {
namespace {

constexpr Duration kTick = kHeartbeat / 2;
constexpr Duration kEdgeTimeout = 6s;
constexpr Duration kWitherAfter = 25s;
constexpr std::uint32_t kBeatsBehindMax = 10;  // a parent that lags more has been cut off
// Beats come one a second, so a sound one cannot be far from the last. One that is wrong by less than this is soon
// overtaken, and draws no peer away from its parent.
constexpr std::uint32_t kBeatsSlack = kBeatsBehindMax - 2;
// In a calm tree a beat may wait for a pause at each hop, and miss a few.
constexpr Duration kLagMax = Bearing::kCutOff * kPause, kCalmBeatGapMax = 3 * kPause;

// What all of a peer's children may send it together. 0.5% of 10 Mbit/s is 6,250 bytes a second.
constexpr Grant kIntake{.steady = 5'400, .burst = 96'000};
constexpr std::uint32_t kSteadyMin = 6, kHeartbeatBytes = kPacketOverheadBytes + 14 + kSteadyMin;

// A hop costs 2. Leaving the site costs more, so that few edges share a site's link.
constexpr std::uint32_t kHopCost = 2, kSiteCost = 5, kDelayCostMax = 6;
constexpr Duration kDelayPerCost = 300ms;
constexpr std::uint32_t kSwitchGain = 4;  // a new parent means sending every card again

constexpr std::size_t kNeighboursUsual = 64;  // a first contact can have thousands
constexpr unsigned kOffersPerNeighbour = 4, kTicksPerLateOffer = 8, kTicksPerCalmOffer = 120, kSeeksPerTick = 6;

// A neighbour is given up on when it has been silent for kEdgeTimeout and two round trips, or called for this long.
constexpr Duration kCallFor = 20s;
constexpr Duration kMissedAfter = 2s;  // of that silence
// A large fleet always has newcomers, so a count awaits only the connections made by so long after it began.
constexpr Duration kFirstWave = 20s;
// While peers keep restarting, some branch is always being sent again. So once the first wave has been called and given
// up on, the branches need not be whole at one instant: a small gap in one that was lately whole is not waited for.
constexpr Duration kFirstWaveEnds = kFirstWave + kCallFor, kLately = 15s;
constexpr std::uint32_t kSmallGap = 32;

// In each second, until the peer has answered. No hop repeats them, so the watcher sends enough for several that lose.
constexpr std::size_t kRemindersMax = 16;
constexpr int kReminderCopies = 4;
constexpr int kRequestCopies = 3;  // at each hop

// The grant for cards goes mostly to branches that have some still to send, or the last would trickle in.
constexpr double kClaimOfOutstanding = 32;
// A parent grants at least so many times the cards that reach it, so a fast link is not held to a thin one's rate.
constexpr double kGain = 2;

double claim_of(const Inbox& inbox) { return inbox.entries() + 1 + kClaimOfOutstanding * inbox.outstanding(); }

}  // namespace

// Epochs start from the time, so that they also rise when a withered tree grows again.
Tree::Tree(Time now, const Offer& first, Neighbours& neighbours, const Keepers& keepers, Roster* roster)
    : first_(first),
      watch_(first.watch),
      neighbours_(neighbours),
      keepers_(keepers),
      roster_(roster),
      epoch_(static_cast<std::uint32_t>(now.time_since_epoch() / kTick)),
      began_at_(now - first.route.beat * kHeartbeat),
      started_at_(now),
      beat_at_(now),
      tick_at_(roster != nullptr ? now : now + Duration(neighbours.random().below(kTick.count() / 2)) + kTick / 4) {
  for (const link::ConnectionId connection : neighbours.all()) {
    offers_left_[connection] = kOffersPerNeighbour;
    if (neighbours.added_at(connection) <= began_at_ + kFirstWave) awaited_[connection] = kNever;
  }
}

void Tree::set_own(Time now, const Entry& entry, bool at_once) {
  put(now)(own_slot_, entry);
  send_at_once_ |= at_once;
}

// A count that has ended waits for nothing, so later news must not wait to be asked for.
void Tree::vouch(Time now, const Entry& entry, bool is_anchor) {
  if (roster_ != nullptr || counted_) return put_gone(now, entry);
  if (is_anchor) put_gone(now, entry);
  if (const auto mention = mentions_.add(entry)) put_gone(now, *mention);
}

void Tree::put_gone(Time now, const Entry& entry) {
  std::optional<Slot> slot;
  put(now)(slot, entry);
}

void Tree::on_connected(Time now, link::ConnectionId connection) {
  offers_left_[connection] = kOffersPerNeighbour;
  if (roster_ != nullptr && (now <= started_at_ + kFirstWave || children_.empty())) awaited_[connection] = now;
}

void Tree::on_closed(Time now, link::ConnectionId connection) {
  offers_left_.erase(connection);
  drop_child(now, connection);
  awaited_.erase(connection);
  if (uplink_ && uplink_->parent() == connection) uplink_.reset();
  if (candidate_ && candidate_->connection == connection) candidate_.reset();
}

void Tree::on(Time now, link::ConnectionId from, const Offer& offer) {
  has_news_ |= awaited_.erase(from) > 0 && awaited_.empty();
  // Twice the time, so that a peer which has fallen behind comes to believe the others.
  const Duration lag = 2 * beatless_for(now) + (beats_may_lag(now) ? kLagMax : 0s);
  if (route_.beat > 0 && offer.route.beat > route_.beat + kBeatsSlack + lag / kHeartbeat) return;
  const Route route = through(from, offer.route);
  // A neighbour with a much worse way than through this peer should still hear of it.
  if ((roster_ == nullptr && !uplink_) || offer.route.cost < through(from, route_).cost + kSwitchGain)
    offers_left_.erase(from);
  if (roster_ != nullptr || (uplink_ && uplink_->parent() == from) || !improves(now, route)) return;
  // Ties fall by lot, or the first to join would get all of its neighbours for children, and pay for them while idle.
  const auto rank = [&](link::ConnectionId via, const Route& way) {
    return std::pair(way.cost, neighbours_.remote(via).salt);
  };
  if (!candidate_ || rank(from, route) < rank(candidate_->connection, candidate_->route)) candidate_ = {from, route};
}

void Tree::on(Time now, link::ConnectionId from, const Seek& /*seek*/) {
  // A caller that this peer has turned away can have no way through it, but need not wait for it either.
  if (!neighbours_.contains(from)) {
    if (rooted()) neighbours_.send(now, from, Offer{watch_, {}, first_.challenge});
    return;
  }
  stir(now);  // the seeker needs a fresh beat
  if (rooted()) neighbours_.send(now, from, own_offer());
}

void Tree::on(Time now, link::ConnectionId from, const Report& report) {
  offers_left_.erase(from);
  if (const auto child = children_.find(from); child != children_.end() && child->second.epoch() != report.epoch) {
    if (static_cast<std::int32_t>(report.epoch - child->second.epoch()) < 0) return;
    drop_child(now, from);
  }
  if (report.established && !children_.contains(from)) {
    neighbours_.send(now, from, Ack{.watch = watch_, .epoch = report.epoch});
    return;
  }
  Inbox& inbox = children_.try_emplace(from, report.epoch).first->second;
  awaited_.erase(from);
  has_news_ |= report.urgent || report.entries != inbox.entries();
  for (const Record& record : report.records)
    card_bytes_ += record.entry.card ? static_cast<double>(record.entry.card->size()) : 0;
  inbox.on_report(now, report, [&](std::optional<Slot>& slot, const Entry& change) {
    const auto mention = change.card ? Mention::parse(*change.card) : std::nullopt;
    if (!mention) return put(now)(slot, change);
    if (roster_ != nullptr && roster_->take(*mention, change.gone_since.value_or(kLongAgo))) return;
    const auto news = mentions_.add(change, from);
    if (news && roster_ == nullptr) put_gone(now, *news);
  });
  if (report.urgent || inbox.owes_answer(now)) answer(now, from, inbox);
  if (report.urgent) answer(now, from, inbox);  // twice: if the child gives up, its whole branch is sent again
}

void Tree::on(Time now, link::ConnectionId from, const Ack& ack) {
  if (!uplink_ || uplink_->parent() != from || uplink_->epoch() != ack.epoch) return;
  // The parent has lost this peer's reports, or has taken one for a later one and would ignore the rest.
  if (ack.highest == 0 || ack.highest > uplink_->sequence()) return attach(now, from);
  uplink_->on_ack(now, ack, table_);
  // A parent's beat cannot be far behind its child's, unless one of them is wrong. The next ack mends the parent's.
  const bool mends = ack.route.beat > 0 && std::uint64_t{ack.route.beat} + kBeatsSlack < route_.beat;
  if (ack.route.beat > route_.beat || mends) advance(now, through(from, ack.route));
  if (joined_ || (own_slot_ && !uplink_->has_delivered(*own_slot_))) return;
  joined_ = true;
  spread_offers(now);
}

void Tree::on(Time now, link::ConnectionId from, const Refusal& /*refusal*/) {
  drop_child(now, from);
  awaited_[from] = now;
  if (uplink_ && uplink_->parent() == from) uplink_.reset();  // or its offers would say that it is counted
}

void Tree::on(Time now, link::ConnectionId from, const CardRequest& request) {
  if (uplink_ && uplink_->parent() == from) seek_cards(now, request.keys);
}

// While other cards pour in, most of those that are mentioned are about to be needless.
void Tree::review_mentions(Time now) {
  const bool may_ask = counted_ || card_rate_ == 0 || caught_up(now);
  seek_cards(now, mentions_.review(now, std::bind_front(&Roster::take, roster_), may_ask, caught_up(now)));
}

void Tree::seek_cards(Time now, std::span<const KeyStart> keys) {
  const auto is_child = [&](link::ConnectionId each) { return children_.contains(each); };
  const Mentions::Answer answer = mentions_.answer(now, keys, is_child, neighbours_.random());
  for (const Entry& entry : answer.cards) put_gone(now, entry);
  for (const auto& [child, request] : answer.requests) {
    for (int i = 0; i < kRequestCopies; ++i) neighbours_.send(now, child, CardRequest{watch_, request});
  }
}

void Tree::on(Time now, link::ConnectionId from, const Reminder& reminder) {
  if (uplink_ && uplink_->parent() == from) remind(now, reminder.card, 1);
}

void Tree::remind(Time now, const SharedBytes& card, int copies) {
  const link::PeerId id = Card::parse(*card).value_or(Card{}).id;
  for (const auto& [child, inbox] : children_) {
    if (!inbox.lists([&](const Table::Cell& cell) { return is_card_of(id, *cell.entry.card); }, table_)) continue;
    for (int i = 0; i < copies; ++i) neighbours_.send(now, child, Reminder{watch_, card});
  }
}

std::optional<link::ConnectionId> Tree::way_to_list(const crypto::Hash& hash) const {
  const auto names_it = [&](const Table::Cell& cell) {  // a search costs less than reading each card
    const Bytes& card = *cell.entry.card;
    return as_text(card).find(as_text(hash)) != std::string_view::npos;
  };
  for (const auto& [child, inbox] : children_) {
    if (inbox.lists(names_it, table_)) return child;
  }
  return std::nullopt;
}

void Tree::remind_some(Time now, std::span<const SharedBytes> cards) {
  const std::size_t first = cards.size() > kRemindersMax ? neighbours_.random().below(cards.size()) : 0;
  for (std::size_t i = 0; i < std::min(cards.size(), kRemindersMax); ++i)
    remind(now, cards[(first + i) % cards.size()], kReminderCopies);
}

Time Tree::poll(Time now) {
  if (now >= tick_at_) {
    tick_at_ = now + kTick;
    tick(now);
  }
  const auto is_hurried = [&] { return uplink_ && (has_news_ || uplink_->is_hurried()); };
  if ((send_at_once_ && uplink_) || (is_hurried() && now >= sent_at_ + kHurriedGap)) send_up(now);
  return is_hurried() ? std::min(tick_at_, sent_at_ + kHurriedGap) : tick_at_;
}

void Tree::tick(Time now) {
  ++ticks_;
  follow_calm(now);
  count_entries();
  card_rate_ = std::exchange(card_bytes_, 0) / to_seconds(kTick);
  for (auto next = children_.begin(); next != children_.end();) {
    auto& [child, inbox] = *next++;
    if (!calm_) inbox.end_pause(now);
    if (now - inbox.heard_at() > kEdgeTimeout) {
      if (outstanding(now, inbox) > 0) awaited_[child] = now;
      drop_child(now, child);
    } else if (inbox.owes_heartbeat(now)) {
      answer(now, child, inbox);
    }
  }

  if (roster_ != nullptr) {
    route_.beat = static_cast<std::uint32_t>((now - started_at_) / kHeartbeat) + 1;
    review_mentions(now);
    if (ticks_ % 2 == 0) remind_some(now, roster_->roll_call(now, table_, challenge(), now - calm_at_ > kMusterTime));
  } else {
    choose_parent(now);
  }
  if (rooted()) call_roll(now);
  if (uplink_) send_up(now);
  if (neighbours_.all().empty()) return;
  if (rooted()) spread_offers(now);
  if (roster_ != nullptr || uplink_) return;
  for (std::size_t i = 0; i < std::min<std::size_t>(kSeeksPerTick, neighbours_.all().size()); ++i) {
    neighbours_.send(now, neighbours_.any(), Seek{watch_});
  }
}

void Tree::follow_calm(Time now) {
  if (calm_) calm_at_ = now;
  if (roster_ != nullptr) return;
  counted_ = uplink_ && uplink_->is_counted();
  const bool calm = uplink_ && uplink_->is_calm();
  if (std::exchange(calm_, calm) && !calm) beat_at_ = now;
}

void Tree::send_up(Time now) {
  sent_at_ = now;
  has_news_ = false;
  const bool may_pause = !source_ && awaited_.empty() && now - stirred_at_ > kWitherAfter &&
                         std::ranges::all_of(children_, [](const auto& child) { return child.second.pauses(); });
  uplink_->announce(static_cast<std::uint32_t>(std::min<std::uint64_t>(table_.size() + outstanding(now), kSlotsMax)),
                    may_pause);
  uplink_->send(now, table_, neighbours_, std::exchange(send_at_once_, false));
}

void Tree::choose_parent(Time now) {
  if (uplink_ && now - uplink_->heard_at() > kEdgeTimeout) uplink_.reset();
  const auto candidate = std::exchange(candidate_, std::nullopt);
  if (!candidate || !improves(now, candidate->route)) return;
  advance(now, candidate->route);
  attach(now, candidate->connection);
}

bool Tree::improves(Time now, const Route& route) const {
  if (!uplink_) return route.beat > route_.beat;
  return route.beat >= route_.beat && ((counted_ && route.cost + kSwitchGain <= route_.cost) ||
                                       (route.beat - route_.beat > kBeatsBehindMax && !beats_may_lag(now)));
}

bool Tree::beats_may_lag(Time now) const { return now - calm_at_ < kWitherAfter; }

void Tree::attach(Time now, link::ConnectionId parent) {
  uplink_.emplace(now, watch_, parent, ++epoch_, neighbours_.remote(parent).rtt);
  // The last parent may not have passed the mentions on, and requests must now come this way.
  for (Slot slot = 0; slot < table_.cells().size(); ++slot) {
    const SharedBytes& card = table_.cells()[slot].entry.card;
    if (card && Mention::parse(*card)) table_.release(slot);
  }
  for (const Entry& entry : mentions_.entries()) put_gone(now, entry);
}

void Tree::advance(Time now, Route route) {
  if (route.beat > route_.beat) beat_at_ = now;
  route_ = route;
}

Route Tree::through(link::ConnectionId connection, Route theirs) const {
  const auto delay = std::min<std::int64_t>(neighbours_.remote(connection).rtt / kDelayPerCost, kDelayCostMax);
  theirs.cost += kHopCost + (neighbours_.elsewhere(connection) ? kSiteCost : 0) + static_cast<std::uint32_t>(delay);
  return theirs;
}

void Tree::spread_offers(Time now) {
  const bool late_offer = ticks_ % (calm_ ? kTicksPerCalmOffer : kTicksPerLateOffer) == 0;
  if (late_offer && neighbours_.all().size() > kNeighboursUsual) {
    // For most of a first contact's crowd, this is the only way to hear of the watch.
    for (const link::ConnectionId connection : neighbours_.all()) {
      if (!uses(connection)) offers_left_.emplace(connection, 1);
    }
  } else if (late_offer) {
    if (const link::ConnectionId connection = neighbours_.any(); !uses(connection)) offers_left_.emplace(connection, 1);
  }
  if (ticks_ % 2 == 0 && !offers_left_.empty() && roster_ == nullptr) return;
  for (auto& [connection, left] : offers_left_) {
    neighbours_.send(now, connection, own_offer());
    --left;
  }
  std::erase_if(offers_left_, [](const auto& pair) { return pair.second == 0; });
}

// The offer draws a neighbour in, and one that is in already answers the seek.
void Tree::call_roll(Time now) {
  for (auto next = awaited_.begin(); next != awaited_.end();) {
    auto& [connection, since] = *next;
    const link::Remote& remote = neighbours_.remote(connection);
    const bool first = std::exchange(since, std::min(since, now)) == kNever;
    if (now - std::max(since, remote.heard_at) > kEdgeTimeout + 2 * remote.rtt || now - since > kCallFor) {
      if (const auto entry = keepers_.last_word(connection)) put_gone(now, *entry);
      next = awaited_.erase(next);
      continue;
    }
    if (now - std::max(since, remote.heard_at) > kMissedAfter + remote.rtt) missed_at_ = now;
    if (!first) {  // most come unasked
      neighbours_.send(now, connection, Seek{watch_});
      if (!offers_left_.contains(connection)) neighbours_.send(now, connection, own_offer());
    }
    ++next;
  }
}

void Tree::count_entries() {
  children_entries_ = children_claims_ = 0;
  for (const auto& [connection, inbox] : children_) {
    children_entries_ += inbox.entries() + 1;
    children_claims_ += claim_of(inbox);
  }
}

// Each child gets enough for its heartbeats, and a share of the rest by the number of peers that it speaks for.
void Tree::answer(Time now, link::ConnectionId child, Inbox& inbox) {
  if (children_.size() <= kNeighboursUsual) count_entries();  // otherwise once a tick
  const double share = std::min(1.0, (inbox.entries() + 1) / std::max<double>(children_entries_, children_.size()));
  const double spare =
      std::max(kIntake.steady - static_cast<double>(children_.size() * kHeartbeatBytes), kIntake.steady / 2.0);
  const double burst = std::max<double>(kIntake.burst, kGain * card_rate_);
  const double claim = claim_of(inbox) / std::max({children_claims_, claim_of(inbox), 1.0 * children_.size()});
  const Grant grant{.steady = kSteadyMin + static_cast<std::uint32_t>(spare * share),
                    .burst = kHeartbeatBytes + static_cast<std::uint32_t>(burst * claim)};
  Ack ack = inbox.acknowledge(now, watch_, route_, grant);
  ack.calm = calm_;
  ack.counted = counted_;
  neighbours_.send(now, child, ack);
}

void Tree::drop_child(Time now, link::ConnectionId child) {
  if (auto dropped = children_.extract(child)) dropped.mapped().close(put(now));
}

void Tree::close(Time now) {
  while (!children_.empty()) drop_child(now, children_.begin()->first);
  put(now)(own_slot_, {.gone_since = now});
}

Inbox::Put Tree::put(Time now) {
  return [this, now](std::optional<Slot>& slot, const Entry& change) {
    if (roster_ == nullptr) return table_.put(slot, change);
    if (const auto card = roster_->put(now, table_, slot, change); card && change.card) mentions_.on_card(*card);
  };
}

bool Tree::uses(link::ConnectionId connection) const {
  return children_.contains(connection) || (uplink_ && uplink_->parent() == connection);
}

std::uint64_t Tree::outstanding(Time now, const Inbox& inbox) const {
  const bool lately_whole = now - began_at_ > kFirstWaveEnds && inbox.complete_at() > now - kLately;
  return lately_whole && inbox.outstanding() <= kSmallGap ? 0 : inbox.outstanding();
}

bool Tree::has_dropped_cards() const {
  return table_.overflowed() || mentions_.overflowed() ||
         std::ranges::any_of(children_, [](const auto& child) { return child.second.entries() == kSlotsMax; });
}

std::uint64_t Tree::outstanding(Time now) const {
  if (has_dropped_cards()) return kSlotsMax;  // so that no count ends without the cards that were dropped
  std::uint64_t count = awaited_.empty() ? 0 : 1;
  for (const auto& [connection, inbox] : children_) count += outstanding(now, inbox);
  return count;
}

bool Tree::caught_up(Time now) const {
  return outstanding(now) <= table_.size() / 1000;  // a large fleet always has a few on the move
}

bool Tree::misses_anyone(Time now) const { return now - missed_at_ < kHeartbeat; }

Duration Tree::beatless_for(Time now) const {
  return roster_ != nullptr ? 0s : std::max<Duration>(0s, now - beat_at_ - (calm_ ? kCalmBeatGapMax : 0s));
}

bool Tree::withered(Time now) const { return beatless_for(now) > kWitherAfter; }

}  // namespace kestrel::census
