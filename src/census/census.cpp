#include "census/census.hpp"

#include "base/overloaded.hpp"
#include "crypto/hash.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kSampleEvery = 1s;
constexpr Duration kEvictableAfter = 5s;  // without a beat
constexpr std::size_t kFelledMax = 4 * kWatchersMax, kFetchedListsMax = 4, kHeadsHeardMax = 4096;
constexpr Duration kEchoesFor = 30s;  // every peer's tree has withered by then
// The first wave has passed when the list has not grown for this long plus some round trips.
constexpr Duration kLull = 3s, kSettleMax = 40s;
constexpr int kLullRoundTrips = 4;
// For peers that no neighbour knows of to connect, if the saved roster names one, or if there is no neighbour.
constexpr Duration kAwaitStrangers = 8s;
// A watcher that has not run for this long knows nothing of the present.
constexpr Duration kPauseMin = 3s;

// Runs and watches are told apart by random numbers, so those must differ between starts even if the seed does not.
std::uint64_t freshness(const link::EndpointConfig& config) {
  return Reader(crypto::sha256(config.entropy)).fixed<std::uint64_t>();
}

}  // namespace

Census::Census(link::Endpoint& endpoint, const link::EndpointConfig& config, Sampler sampler, std::uint64_t seed)
    : neighbours_(endpoint, config.site, seed ^ freshness(config)),
      sampler_(std::move(sampler)),
      signer_(endpoint.id(), config, static_cast<std::uint32_t>(neighbours_.random().next())),
      keepers_(neighbours_, touch_, sampler_ != nullptr,
               [this](Time now, const Entry& entry) {
                 for (auto& [watch, tree] : trees_) tree.vouch(now, entry);
               }),
      roster_(config.cryptography) {}

void Census::on_connected(Time now, link::ConnectionId connection) {
  neighbours_.add(now, connection);
  keepers_.on_connected(connection);
  touch_.on_connected(connection);
  witnesses_.on_connected(connection);
  for (auto& [watch, tree] : trees_) tree.on_connected(now, connection);
}

void Census::on_closed(Time now, link::ConnectionId connection) {
  if (!neighbours_.remove(connection)) return;
  keepers_.on_closed(now, connection);
  touch_.on_closed(connection);
  witnesses_.on_closed(connection);
  for (auto& [watch, tree] : trees_) tree.on_closed(now, connection);
}

void Census::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const auto decoded = decode(now, message);
  if (!decoded || (!neighbours_.contains(connection) && !std::holds_alternative<Question>(*decoded))) return;
  std::visit(Overloaded{[&](const Deposit& deposit) { keepers_.on(now, connection, deposit); },
                        [&](const Receipt& receipt) { keepers_.on(now, connection, receipt); },
                        [&](const Handover& handover) {
                          if (roster_.authentic(*handover.entry.card)) keepers_.on(now, connection, handover);
                        },
                        [&](const HandoverReceipt& receipt) { keepers_.on(receipt); },
                        [&](const Question& question) { witnesses_.on(now, connection, question); },
                        [&](const Testimony& testimony) { witnesses_.on(now, connection, testimony); },
                        [&](const ListRequest& request) {
                          if (own_list_) answer(now, neighbours_, connection, request, *own_list_);
                        },
                        [&](const ListPage& page) { on(connection, page); },
                        [&](const HeadRequest& request) { on(now, connection, request); },
                        [&](const HeadReply& reply) {
                          if (watching_ && heads_heard_.size() < kHeadsHeardMax) heads_heard_.push_back(reply.head);
                        },
                        [&](const Bearing& bearing) { touch_.on(now, connection, bearing); },
                        [&](const Offer& offer) {
                          if (Tree* tree = admit(now, offer)) tree->on(now, connection, offer);
                        },
                        [&](const auto& other) {
                          const auto tree = trees_.find(other.watch);
                          if (tree != trees_.end()) tree->second.on(now, connection, other);
                        }},
             *decoded);
}

Time Census::poll(Time now) {
  if (sampler_ && now - sampled_at_ >= kSampleEvery) sample(now);
  if (watching_ && now >= watching_->until) fell(now, watching_->watch);
  if (was_paused(now)) count_afresh(now, watching_->until);
  if (watching_) watching_->polled_at = now;
  if (watching_ && now - list_asked_at_ >= kHeartbeat) fetch_list(now);
  if (watching_ && !watching_->settled) settle(now);

  Time next = std::min({keepers_.poll(now), witnesses_.poll(now), sampler_ ? touch_.poll(now) : kNever});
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
  const PeerStatus status = sampler_(now);
  own_list_ = status.list;
  own_heads_ = status.signed_heads;
  if (status.publisher) touch_.become_anchor();
  witnesses_.set_own(status);
  Entry entry = signer_.describe(status);
  const bool new_card = entry.card != own_.card;
  own_ = std::move(entry);
  if (new_card) keepers_.set_own(own_.card);
  for (auto& [watch, tree] : trees_) tree.set_own(now, own_, new_card);
}

void Census::leave(Time now) {
  if (sampler_) sample(now);
  keepers_.leave(now);
  touch_.leave(now);
  for (auto& [watch, tree] : trees_) {
    if (!tree.withered(now)) tree.poll(now);
  }
}

void Census::status_changed() { sampled_at_ = kLongAgo; }

bool Census::uses(link::ConnectionId connection) const {
  return std::ranges::any_of(trees_, [&](const auto& pair) { return pair.second.uses(connection); });
}

Time Census::heard_at() const {
  Time latest = kLongAgo;
  if (!touch_.in_touch()) return latest;
  for (const link::ConnectionId each : neighbours_.all()) latest = std::max(latest, neighbours_.remote(each).heard_at);
  return latest;
}

Tree* Census::admit(Time now, const Offer& offer) {
  if (const auto tree = trees_.find(offer.watch); tree != trees_.end()) return &tree->second;
  const auto is_echo = [&](const Felled& felled) {
    return felled.watch == offer.watch && offer.route.beat <= felled.beat && now - felled.at < kEchoesFor;
  };
  if (std::ranges::any_of(felled_, is_echo)) return nullptr;
  if (trees_.size() >= kWatchersMax) {
    const auto stalest =
        std::ranges::max_element(trees_, {}, [&](const auto& pair) { return pair.second.beatless_for(now); });
    if (stalest->second.beatless_for(now) < kEvictableAfter) return nullptr;
    fell(now, stalest->first);
  }
  return &plant(now, offer.watch, now - offer.route.beat * kHeartbeat, nullptr);
}

Tree& Census::plant(Time now, WatchId watch, Time began_at, Roster* roster) {
  Tree& tree = trees_.try_emplace(watch, now, watch, began_at, neighbours_, keepers_, roster).first->second;
  if (own_.card) tree.set_own(now, own_, false);
  for (const Entry& entry : keepers_.absent(now)) tree.vouch(now, entry);
  return tree;
}

void Census::fell(Time now, WatchId watch) {
  auto felled = trees_.extract(watch);
  felled.mapped().close(now);
  if (felled_.size() == kFelledMax) felled_.pop_front();
  felled_.push_back({watch, felled.mapped().beat(), now});
  if (watching_ && watching_->watch == watch) watching_.reset();
}

void Census::watch(Time now) {
  if (!watching_ || was_paused(now)) count_afresh(now, now + kWatchLease);
  watching_->until = now + kWatchLease;
}

void Census::count_afresh(Time now, Time until) {
  if (watching_) fell(now, watching_->watch);
  while (!watching_) {
    const WatchId watch{static_cast<std::uint32_t>(neighbours_.random().next())};
    if (trees_.contains(watch)) continue;
    plant(now, watch, now, &roster_);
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
  if (((!sampler_ || has_live_neighbour(now)) && !tree.has_children()) || !tree.caught_up()) return;
  Duration rtt{};
  for (const link::ConnectionId connection : neighbours_.all()) rtt = std::max(rtt, neighbours_.remote(connection).rtt);
  const Time began_at = reached_at.value_or(watching_->since);
  const bool lull = now - std::max(began_at, roster_.grew_at()) > kLull + kLullRoundTrips * rtt;
  if (!lull && now - began_at <= kSettleMax) return;
  if (now - began_at < kAwaitStrangers && (!reached_at || roster_.has_only_saved())) return;
  watching_->settled = !list_fetch_ || now - began_at > kSettleMax;
}

void Census::fetch_list(Time now) {
  list_asked_at_ = now;
  const std::optional<crypto::Hash> needed = roster_.list_needed(now);
  if (!needed || find_list(*needed)) return list_fetch_.reset();
  if (!list_fetch_ || list_fetch_->hash() != *needed) list_fetch_.emplace(*needed);
  list_fetch_->request(now, neighbours_);
}

void Census::on(link::ConnectionId from, const ListPage& page) {
  SharedList list = list_fetch_ ? list_fetch_->on(from, page) : nullptr;
  if (!list) return;
  list_fetch_.reset();
  if (fetched_lists_.size() == kFetchedListsMax) fetched_lists_.pop_front();
  fetched_lists_.push_back(std::move(list));
}

void Census::request_head(Time now, const std::string& bundle) {
  for (const link::ConnectionId each : neighbours_.all()) neighbours_.send(now, each, HeadRequest{bundle});
}

void Census::on(Time now, link::ConnectionId from, const HeadRequest& request) {
  if (own_heads_ && own_heads_->contains(request.bundle)) {
    neighbours_.send(now, from, HeadReply{own_heads_->at(request.bundle)});
  }
}

SharedList Census::find_list(const crypto::Hash& hash) const {
  const auto has_hash = [&](const SharedList& list) { return list && list->digest().hash == hash; };
  const auto fetched = std::ranges::find_if(fetched_lists_, has_hash);
  if (fetched != fetched_lists_.end()) return *fetched;
  return has_hash(own_list_) ? own_list_ : nullptr;
}

View Census::view(Time now) const {
  View view{.rows = roster_.rows(now),
            .settled = watching_ && watching_->settled && !was_paused(now),
            .reached = watching_ && trees_.at(watching_->watch).has_children()};
  view.refused = watching_ && !view.reached && has_live_neighbour(now);
  for (Row& row : view.rows) row.status.list = find_list(row.status.digest.hash);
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

void Census::restore(Time now, ByteView saved, Duration elapsed) { roster_.restore(now, saved, elapsed); }

}  // namespace kestrel::census
