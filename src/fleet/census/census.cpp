#include "fleet/census/census.hpp"

#include "core/base/overloaded.hpp"
#include "core/crypto/hash.hpp"

#include "core/base/spacing.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kSampleEvery = 1s;
constexpr Duration kEvictableAfter = 5s;             // without a beat
constexpr int kRefusalsAtEviction = 4;               // its watcher must soon know that its view is no longer kept up
constexpr std::uint32_t kWatchChoicesMin = 1 << 20;  // so that no two watchers draw the same
constexpr std::size_t kFelledMax = 4 * kWatchersMax, kHeadsHeardMax = 4096;
constexpr Duration kEchoesFor = 30s + kPause;  // every peer's tree has withered by then
constexpr Duration kCalmAfter = 10s;           // of a whole count, with no new key
// The first wave has passed when the list has not grown for this long plus some round trips.
constexpr Duration kLull = 3s, kSettleMax = 40s;
constexpr int kLullRoundTrips = 4;
// A branch that has lost its parent may be missed by all until its next report, so no single instant can be trusted.
constexpr Duration kWholeFor = 2 * kHeartbeat;
// For peers that no neighbour knows of to connect, if the saved roster names one, or if there is no neighbour.
constexpr Duration kAwaitStrangers = 8s;
// A watcher that has not run for this long knows nothing of the present.
constexpr Duration kPauseMin = 3s;

// Runs and watches are told apart by random numbers, so those must differ between starts even if the seed does not.
std::uint64_t freshness(const link::EndpointConfig& config) {
  return Reader(crypto::sha256(config.entropy)).fixed<std::uint64_t>();
}

}  // namespace

Census::Census(link::Endpoint& endpoint, const link::EndpointConfig& config, Sampler sampler, std::uint64_t seed,
               Lineage lineage)
    : neighbours_(endpoint, config.site, seed ^ freshness(config)),
      sampler_(std::move(sampler)),
      signer_(endpoint.id(), config, lineage, static_cast<std::uint32_t>(neighbours_.random().next())),
      told_lineage_(std::move(lineage)),
      id_(endpoint.id()),
      keepers_(
          neighbours_, touch_, sampler_ != nullptr,
          [this](Time now, const Entry& entry) {
            for (auto& [watch, tree] : trees_) tree.vouch(now, entry, touch_.is_anchor());
          },
          [this](const Bytes& card) { return roster_.authentic(card); }),
      roster_(static_cast<std::uint32_t>(freshness(config)), sampler_ == nullptr, config.cryptography) {}

void Census::on_connected(Time now, link::ConnectionId connection) {
  if (neighbours_.contains(connection)) return;
  neighbours_.add(now, connection);
  keepers_.on_connected(now, connection);
  touch_.on_connected(connection);
  witnesses_.on_connected(connection);
  for (auto& [watch, tree] : trees_) tree.on_connected(now, connection);
}

void Census::on_dormant(Time now, link::ConnectionId connection, bool is_dormant) {
  if (!is_dormant) return on_connected(now, connection);
  if (!neighbours_.remove(connection)) return;
  keepers_.on_closed(now, connection);
  touch_.on_dormant(connection);
  witnesses_.on_closed(connection);
  for (auto& [watch, tree] : trees_) tree.on_closed(now, connection);
}

void Census::on_closed(Time now, link::ConnectionId connection) {
  on_dormant(now, connection, true);
  touch_.on_closed(connection);
}

void Census::on_cloned(Time now, const link::PeerId& id) {
  keepers_.summon(now, id);
  if (id == id_ && signer_.mark_cloned()) status_changed();
}

void Census::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const auto decoded = decode(now, message);
  if (!decoded) return;
  const bool open_to_callers = std::holds_alternative<Question>(*decoded) ||
                               std::holds_alternative<Handover>(*decoded) || std::holds_alternative<Seek>(*decoded);
  if (!open_to_callers && !neighbours_.contains(connection)) return;
  std::visit(Overloaded{[&](const Deposit& deposit) {
                          if (!roster_.authentic(*deposit.card)) return;
                          show_listener(*deposit.card);
                          keepers_.on(now, connection, deposit);
                          if (!deposit.leaving) want_list(now, connection, *deposit.card, &PeerStatus::hides_own);
                        },
                        [&](const Receipt& receipt) { keepers_.on(now, connection, receipt); },
                        [&](const Handover& handover) {
                          pass(now, *handover.entry.card);
                          if (!roster_.authentic(*handover.entry.card)) return;
                          show_listener(*handover.entry.card);
                          keepers_.on(now, connection, handover);
                          want_list(now, connection, *handover.entry.card, &PeerStatus::list_outlasts_it);
                        },
                        [&](const HandoverReceipt& receipt) { keepers_.on(now, connection, receipt); },
                        [&](const Question& question) {
                          if (card_seen_ && !question.visitor.empty())
                            card_seen_({.id = neighbours_.remote(connection).id, .status = {.name = question.visitor}});
                          witnesses_.on(now, connection, question);
                        },
                        [&](const Testimony& testimony) { witnesses_.on(now, connection, testimony); },
                        [&](const ListRequest& request) { lists_.on(now, connection, request); },
                        [&](const ListPage& page) {
                          if (lists_.on(connection, page)) keepers_.on_new_list();
                        },
                        [&](const HeadRequest& request) { on(now, connection, request); },
                        [&](const HeadReply& reply) {
                          if (watching_ && heads_heard_.size() < kHeadsHeardMax) heads_heard_.push_back(reply.head);
                        },
                        [&](const Bearing& bearing) { touch_.on(now, connection, bearing); },
                        [&](const Offer& offer) { on(now, connection, offer); },
                        [&](const Refusal& refusal) { on(now, connection, refusal); },
                        [&](const Reminder& reminder) { on(now, connection, reminder); },
                        [&](const auto& other) {
                          const auto tree = trees_.find(other.watch);
                          if (tree != trees_.end()) tree->second.on(now, connection, other);
                        }},
             *decoded);
}

// Mostly this peer is about to have that list itself.
void Census::want_list(Time now, link::ConnectionId from, ByteView card,
                       const std::function<bool(const PeerStatus&)>& is_wanted) {
  const auto parsed = sampler_ ? Card::parse(card) : std::nullopt;
  if (parsed && is_wanted(parsed->status)) lists_.want(now + kSampleEvery, parsed->status.digest.hash, from);
}

// The lists of peers that have gone end where their cards do.
std::optional<link::ConnectionId> Census::way_to_list(const crypto::Hash& hash) {
  for (const auto& [watch, tree] : trees_) {
    if (const auto child = tree.way_to_list(hash)) return child;
  }
  const std::vector<link::ConnectionId> nearer = touch_.nearer();
  return nearer.empty() ? std::nullopt : std::optional(nearer[neighbours_.random().below(nearer.size())]);
}

void Census::prune_lists(Time now) {
  std::set<crypto::Hash> named = keepers_.named_lists(now);
  for (const NeededList& each : roster_.lists_needed(now)) named.insert(each.hash);
  named.insert(standing_.first);
  lists_.archive().prune(named);
}

void Census::show_listener(ByteView card) const {
  if (const auto parsed = card_seen_ ? Card::parse(card) : std::nullopt) card_seen_(*parsed);
}

Bytes Census::calling_card(Time now) const {
  const auto& card = own_.card ? own_.card : visitors_card_;
  return card ? encode(now, Handover{{.card = card, .gone_since = now}}) : Bytes{};
}

void Census::on_calling_card(Time now, link::ConnectionId connection, ByteView message) {
  const auto decoded = decode(now, message);
  const auto* handover = decoded ? std::get_if<Handover>(&*decoded) : nullptr;
  if (handover != nullptr && is_card_of(neighbours_.remote(connection).id, *handover->entry.card))
    on_message(now, connection, message);
}

std::string Census::name_on_calling_card(ByteView message) {
  const auto decoded = decode(Time{}, message);
  const auto* handover = decoded ? std::get_if<Handover>(&*decoded) : nullptr;
  return handover != nullptr ? Card::parse(*handover->entry.card).value_or(Card{}).status.name : "";
}

Time Census::poll(Time now) {
  if (sampler_ && now - sampled_at_ >= (status_changed_ ? spacing_ : kSampleEvery)) sample(now);
  if (watching_ && now >= watching_->until) fell(now, watching_->watch);
  if (was_paused(now)) count_afresh(now, watching_->until);
  if (watching_) watching_->polled_at = now;
  if (watching_ && now - list_asked_at_ >= kHeartbeat) {
    list_asked_at_ = now;
    lists_.fetch(now, roster_.lists_needed(now));
  }
  if (watching_ && !watching_->settled) settle(now);
  if (watching_) review_calm(now);
  if (lists_.archive().is_overgrown()) prune_lists(now);

  Time next =
      std::min({keepers_.poll(now), lists_.poll(now), witnesses_.poll(now), sampler_ ? touch_.poll(now) : kNever});
  if (sampler_ && status_changed_) next = std::min(next, sampled_at_ + spacing_);
  for (auto rest = trees_.begin(); rest != trees_.end();) {
    auto& [watch, tree] = *rest++;
    if (tree.withered(now)) {
      fell(now, watch);
    } else {
      next = std::min(next, tree.poll(now));
    }
  }
  return next;
}

void Census::sample(Time now) {
  sampled_at_ = now;
  const bool is_pressed = std::ranges::any_of(trees_, [](const auto& pair) { return !pair.second.is_calm(); });
  PeerStatus status = sampler_(now);
  status.looks_for = looks_.review(now, is_pressed);
  status.has_dropped_cards = keepers_.may_have_dropped_cards();
  status_changed_ = false;
  spacing_ = std::min(spacing_of_looks(status.holdings.size()), kSampleEvery);
  lists_.set_own(status.list);
  own_heads_ = status.signed_heads;
  touch_.set_own(status, id_);
  touch_.review_silence(now);
  witnesses_.set_own(status);
  if (witnesses_.role().visits) {
    visitors_card_ = signer_
                         .describe({.name = status.name,
                                    .site = status.site,
                                    .release = status.release,
                                    .only = visitor_patterns(),
                                    .ticket = status.ticket},
                                   {})
                         .card;
    return;
  }
  status.source = is_source_ = is_source(now, status);
  status.forerunners = forerunners_;
  const decltype(standing_) standing{status.digest.hash, std::ranges::count_if(status.holdings, &Holding::ready)};
  if (std::exchange(standing_, standing) != standing) news_at_ = now;
  std::vector<Challenge> challenges;
  challenges.reserve(trees_.size());
  for (const auto& [watch, tree] : trees_) challenges.push_back(tree.challenge());
  Entry entry = signer_.describe(status, challenges);
  if (told_lineage_ != signer_.lineage()) lineage_changed_(told_lineage_ = signer_.lineage());
  const bool new_card = entry.card != own_.card;
  own_ = std::move(entry);
  if (new_card) keepers_.set_own(own_.card);
  for (auto& [watch, tree] : trees_) {
    tree.set_source(status.source);
    tree.set_own(now, own_, new_card);
  }
}

// What another machine publishes comes by way of the first contacts.
bool Census::is_source(Time now, const PeerStatus& status) const {
  if (status.has_lost_head) return false;
  const bool published_all = status.publisher && status.published_elsewhere.empty();
  if (published_all && !status.has_colleagues) return true;
  if (!published_all && !touch_.is_first_contact()) return false;
  std::vector<link::ConnectionId> answering = touch_.connected_contacts();
  std::erase_if(answering, [&](link::ConnectionId contact) {
    return neighbours_.remote(contact).unanswered_since <= now - kLull - neighbours_.remote(contact).rtt;
  });
  return witnesses_.bring_all_news(answering);
}

bool Census::pass(Time now, ByteView card) {
  if (!sampler_ || !signer_.pass(card)) return false;
  sample(now);
  return true;
}

// Whoever showed the card gets the one that outdates it. A watcher does so through its tree.
void Census::on(Time now, link::ConnectionId from, const Reminder& reminder) {
  const bool passed = pass(now, *reminder.card);
  if (const auto tree = trees_.find(reminder.watch); tree != trees_.end()) {
    tree->second.on(now, from, reminder);
  } else if (passed || reminder.card->empty()) {
    keepers_.add_keeper(from);
  }
}

void Census::part(Time now) {
  if (sampler_) sample(now);
  keepers_.part(now);
}

void Census::leave(Time now) {
  if (sampler_) sample(now);
  keepers_.leave(now);
  for (auto& [watch, tree] : trees_) {
    if (!tree.withered(now)) tree.poll(now);
  }
}

void Census::status_changed() { status_changed_ = true; }

bool Census::uses(link::ConnectionId connection) const {
  return std::ranges::any_of(trees_, [&](const auto& pair) { return pair.second.uses(connection); });
}

bool Census::is_busy(Time now) const {
  return now - news_at_ <= kSampleEvery || witnesses_.is_asking(now) ||
         std::ranges::any_of(trees_, [&](const auto& pair) { return pair.second.misses_anyone(now); });
}

Time Census::heard_at() const {
  Time latest = kLongAgo;
  if (!touch_.in_touch()) return latest;
  for (const link::ConnectionId each : neighbours_.all()) latest = std::max(latest, neighbours_.remote(each).heard_at);
  return latest;
}

void Census::on(Time now, link::ConnectionId from, const Offer& offer) {
  if (!trees_.contains(offer.watch)) {
    const auto is_echo = [&](const Felled& felled) {
      return felled.watch == offer.watch && offer.route.beat <= felled.beat && now - felled.at < kEchoesFor;
    };
    if (std::ranges::any_of(felled_, is_echo)) return;
    if (!make_room(now, offer.watch)) {
      if (sampler_) neighbours_.send(now, from, Refusal{offer.watch});  // no count needs an onlooker
      return;
    }
    plant(now, offer, nullptr);
  }
  trees_.at(offer.watch).on(now, from, offer);
}

// A count needs every peer, so all must come to serve the same watches: the lowest. They would not agree on ages.
bool Census::make_room(Time now, WatchId watch) {
  const auto is_own = [&](WatchId other) { return watching_ && other == watching_->watch; };
  WatchId loser = watch;
  std::optional<WatchId> abandoned;
  for (const auto& [other, tree] : trees_) {
    if (!is_own(other)) loser = std::max(loser, other);
    if (tree.beatless_for(now) >= kEvictableAfter) abandoned = other;
  }
  const bool own_is_last = watching_ && watching_->watch > loser;  // and so takes no place
  if (trees_.size() < kWatchersMax + (own_is_last ? 1 : 0)) return true;
  for (auto& [other, tree] : trees_) tree.stir(now);
  loser = abandoned.value_or(loser);
  if (loser == watch) return false;
  for (const link::ConnectionId each : neighbours_.all()) {
    if (!sampler_ || !trees_.at(loser).uses(each)) continue;
    for (int i = 0; i < kRefusalsAtEviction; ++i) neighbours_.send(now, each, Refusal{loser});
  }
  fell(now, loser);
  return true;
}

// One that knows the fleet to be full takes its place behind the others.
WatchId Census::draw_watch() {
  std::uint32_t above = trees_.size() < kWatchersMax ? 0 : static_cast<std::uint32_t>(trees_.rbegin()->first);
  if (UINT32_MAX - above < kWatchChoicesMin) above = 0;
  return WatchId{static_cast<std::uint32_t>(above + 1 + neighbours_.random().below(UINT32_MAX - above))};
}

void Census::on(Time now, link::ConnectionId from, const Refusal& refusal) {
  const auto tree = trees_.find(refusal.watch);
  if (tree == trees_.end()) return;
  tree->second.on(now, from, refusal);
  if (!watching_ || watching_->watch != refusal.watch) return;
  if (std::exchange(watching_->settled, false)) watching_->since = now;
  watching_->reached_at.reset();
}

// The card that a watcher hears names the challenge of that very watch.
void Census::plant(Time now, const Offer& first, Roster* roster) {
  Tree& tree = trees_.try_emplace(first.watch, now, first, neighbours_, keepers_, roster).first->second;
  signer_.renew();
  if (sampler_ && !witnesses_.role().visits) looks_.ask(first.challenge.watcher);
  if (sampler_) sample(now);
  // A source may be one only while its first contacts answer, and an idle connection is seldom tried.
  if (is_source_) {
    for (const link::ConnectionId contact : touch_.connected_contacts()) neighbours_.check(now, contact);
  }
  for (const Entry& entry : keepers_.absent(now)) tree.vouch(now, entry, touch_.is_anchor());
}

void Census::fell(Time now, WatchId watch) {
  auto felled = trees_.extract(watch);
  felled.mapped().close(now);
  if (felled_.size() == kFelledMax) felled_.pop_front();
  felled_.push_back({watch, felled.mapped().beat(), now});
  if (watching_ && watching_->watch == watch) watching_.reset();
}

void Census::watch(Time now, bool live) {
  if (!watching_ || was_paused(now)) count_afresh(now, now + kWatchLease);
  watching_->until = now + kWatchLease;
  if (live) live_until_ = watching_->until;
  review_calm(now);
}

// A peer that has gone during a pause is still listed. That matters to a live count, and if a new key may be that very
// machine's. So the fleet is then counted again.
void Census::review_calm(Time now) {
  Watching& watching = *watching_;
  const bool has_new_key = std::exchange(watching.keys, roster_.keys()) != roster_.keys();
  const bool ends = now + kMusterTime > watching.until;  // of which every branch should soon learn
  if (has_new_key || ends || !watching.settled || now < live_until_) watching.troubled_at = now;
  const bool calm = now - watching.troubled_at > kCalmAfter;
  if (std::exchange(watching.calm, calm) && !calm) watching.calm_at = now;
  if ((has_new_key || now < live_until_) && now - watching.calm_at < kMusterTime && watching.settled) {
    watching.settled = false;
    watching.since = now;
    watching.reached_at.reset();
  }
  trees_.at(watching.watch).set_state(watching.settled, calm);
}

void Census::count_afresh(Time now, Time until) {
  if (watching_) fell(now, watching_->watch);
  lists_.forget_fetches();
  while (!watching_) {
    const WatchId watch = draw_watch();
    if (trees_.contains(watch)) continue;
    plant(now, {.watch = watch, .challenge = roster_.begin_watch()}, &roster_);
    watching_ = {.watch = watch, .since = now, .until = until, .polled_at = now};
  }
}

// A watcher's tree has it polled twice a second.
bool Census::was_paused(Time now) const { return watching_ && now - watching_->polled_at > kPauseMin; }

bool Census::has_live_neighbour(Time now) const {
  return std::ranges::any_of(neighbours_.all(), [&](link::ConnectionId each) {
    return neighbours_.remote(each).unanswered_since > now - kAwaitStrangers;
  });
}

void Census::settle(Time now) {
  std::optional<Time>& reached_at = watching_->reached_at;
  const Tree& tree = trees_.at(watching_->watch);
  if (!reached_at && tree.has_children()) reached_at = now;
  // A peer that is alone is a witness itself. An onlooker knows nothing until it has reached one, and nor does a peer
  // whose neighbours will not take part.
  if (!tree.caught_up(now)) watching_->behind_at = now;
  if (tree.lacks_cards()) watching_->lacked_at = now;
  if (((!sampler_ || has_live_neighbour(now)) && !tree.has_children()) || now - watching_->behind_at < kWholeFor)
    return;
  // The last card that came may name a list that has yet to be asked for.
  if (now - watching_->calm_at < kMusterTime || now - watching_->lacked_at <= kHeartbeat) return;
  // The median, since each lost copy of a handshake adds to its time.
  std::vector<Duration> rtts{Duration{}};
  for (const link::ConnectionId connection : neighbours_.all()) rtts.push_back(neighbours_.remote(connection).rtt);
  std::ranges::sort(rtts);
  const Duration rtt = rtts[rtts.size() / 2];
  const Time began_at = reached_at.value_or(watching_->since);
  const bool lull = now - std::max(began_at, roster_.grew_at()) > kLull + kLullRoundTrips * rtt;
  if (!lull && now - began_at <= kSettleMax) return;
  if (now - began_at < kAwaitStrangers && (!reached_at || roster_.has_only_saved())) return;
  watching_->settled = (!lists_.awaited() && !roster_.is_contested()) || now - began_at > kSettleMax;
}

void Census::request_head(Time now, const std::string& bundle) {
  for (const link::ConnectionId each : neighbours_.all()) neighbours_.send(now, each, HeadRequest{bundle});
}

void Census::on(Time now, link::ConnectionId from, const HeadRequest& request) {
  if (!own_heads_) return;
  for (auto [head, end] = own_heads_->equal_range(request.bundle); head != end; ++head)
    neighbours_.send(now, from, HeadReply{head->second});
}

View Census::view(Time now) const {
  View view{
      .rows = roster_.rows(now),
      .settled = watching_ && watching_->settled && !was_paused(now) && !trees_.at(watching_->watch).lacks_cards(),
      .reached = watching_ && trees_.at(watching_->watch).has_children()};
  view.refused = watching_ && !view.reached && has_live_neighbour(now);
  view.overdue = watching_ && !watching_->settled && !was_paused(now) &&
                 now - watching_->since > kCountLimit + kCountLimitPerRow * static_cast<int>(view.rows.size());
  view.full = roster_.overflowed() || (watching_ && trees_.at(watching_->watch).has_dropped_cards());
  std::erase_if(view.rows, [&](const Row& row) {
    const trust::Standing standing = judge_ ? judge_(row.id, row.status.ticket) : trust::Standing::admitted;
    if (standing == trust::Standing::admitted) return row.status.only == visitor_patterns();
    (standing == trust::Standing::waiting ? view.waiting : view.revoked).push_back(row);
    return true;
  });
  for (Row& row : view.rows) {
    row.status.list = lists_.find(row.status.digest.hash);
    row.is_newcomer = judge_ && row.status.ticket && judge_(row.id, std::nullopt) != trust::Standing::admitted;
    view.has_source |= row.status.source && row.answered && !row.silent();
  }
  return view;
}

std::uint64_t Census::refresh(Time now) {
  if (sampler_) sample(now);
  return roster_.edition();
}

void Census::list_kept(Time now) {
  std::vector<Entry> entries = keepers_.absent(now);
  for (const link::ConnectionId connection : neighbours_.all()) {
    if (auto entry = keepers_.last_word(connection)) entries.push_back(std::move(*entry));
  }
  Table unused;
  std::optional<Slot> none;
  for (const Entry& entry : entries) roster_.put(now, unused, none, entry);
}

Bytes Census::save(Time now) const { return roster_.save(now); }

Bytes Census::save_lists(Time now) {
  std::set<crypto::Hash> named = keepers_.named_lists(now);
  named.merge(roster_.named_lists());
  return lists_.archive().save(named);
}

void Census::restore(Time now, ByteView saved, Duration elapsed) { roster_.restore(now, saved, elapsed); }

}  // namespace kestrel::census
