#include "census/census.hpp"

#include "base/overloaded.hpp"
#include "crypto/hash.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kSampleEvery = 1s;
constexpr Duration kEvictableAfter = 5s;  // without a beat
constexpr std::size_t kFelledMax = 4 * kWatchersMax;
// The first wave has passed when the list has not grown for this long plus some round trips.
constexpr Duration kLull = 3s, kSettleMax = 40s;
constexpr int kLullRoundTrips = 4;

// Runs and watches are told apart by random numbers, so those must differ between starts even if the seed does not.
std::uint64_t freshness(const link::EndpointConfig& config) {
  return Reader(crypto::sha256(config.entropy)).fixed<std::uint64_t>();
}

}  // namespace

Census::Census(link::Endpoint& endpoint, const link::EndpointConfig& config, Sampler sampler, std::uint64_t seed)
    : neighbours_(endpoint, config.site, seed ^ freshness(config)),
      sampler_(std::move(sampler)),
      signer_(endpoint.id(), config, static_cast<std::uint32_t>(neighbours_.random().next())),
      keepers_(neighbours_, sampler_ != nullptr,
               [this](Time now, const Entry& entry) {
                 for (auto& [watch, tree] : trees_) tree.vouch(now, entry);
               }),
      roster_(config.cryptography) {}

void Census::on_connected(Time /*now*/, link::ConnectionId connection) {
  neighbours_.add(connection);
  keepers_.on_connected(connection);
  for (auto& [watch, tree] : trees_) tree.on_connected(connection);
}

void Census::on_closed(Time now, link::ConnectionId connection) {
  if (!neighbours_.remove(connection)) return;
  keepers_.on_closed(now, connection);
  for (auto& [watch, tree] : trees_) tree.on_closed(now, connection);
}

void Census::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const auto decoded = decode(now, message);
  if (!decoded || !neighbours_.contains(connection)) return;
  std::visit(Overloaded{[&](const Deposit& deposit) { keepers_.on(now, connection, deposit); },
                        [&](const Receipt& receipt) { keepers_.on(now, connection, receipt); },
                        [&](const Call& call) { keepers_.on(now, connection, call); },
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
  if (watching_ && !watching_->settled) settle(now);

  Time next = keepers_.poll(now);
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
  Entry entry = signer_.describe(sampler_(now));
  const bool new_card = entry.card != own_.card;
  own_ = std::move(entry);
  if (new_card) keepers_.set_own(own_.card);
  for (auto& [watch, tree] : trees_) tree.set_own(now, own_, new_card);
}

void Census::leave(Time now) {
  if (sampler_) sample(now);
  keepers_.leave(now);
  for (auto& [watch, tree] : trees_) {
    if (!tree.withered(now)) tree.poll(now);
  }
}

void Census::status_changed() { sampled_at_ = kLongAgo; }

bool Census::uses(link::ConnectionId connection) const {
  return std::ranges::any_of(trees_, [&](const auto& pair) { return pair.second.uses(connection); });
}

Tree* Census::admit(Time now, const Offer& offer) {
  if (const auto tree = trees_.find(offer.watch); tree != trees_.end()) return &tree->second;
  const auto is_echo = [&](const auto& felled) {
    return felled.first == offer.watch && offer.route.beat <= felled.second;
  };
  if (std::ranges::any_of(felled_, is_echo)) return nullptr;
  if (trees_.size() >= kWatchersMax) {
    const auto stalest =
        std::ranges::max_element(trees_, {}, [&](const auto& pair) { return pair.second.beatless_for(now); });
    if (stalest->second.beatless_for(now) < kEvictableAfter) return nullptr;
    fell(now, stalest->first);
  }
  return &plant(now, offer.watch, nullptr);
}

Tree& Census::plant(Time now, WatchId watch, Roster* roster) {
  Tree& tree = trees_.try_emplace(watch, now, watch, neighbours_, roster).first->second;
  if (own_.card) tree.set_own(now, own_, false);
  for (const Entry& entry : keepers_.absent(now)) tree.vouch(now, entry);
  keepers_.call_roll(now);
  return tree;
}

void Census::fell(Time now, WatchId watch) {
  auto felled = trees_.extract(watch);
  felled.mapped().close(now);
  if (felled_.size() == kFelledMax) felled_.pop_front();
  felled_.emplace_back(watch, felled.mapped().beat());
  if (watching_ && watching_->watch == watch) watching_.reset();
}

void Census::watch(Time now) {
  if (watching_ && now >= watching_->until) fell(now, watching_->watch);  // as after a closed lid
  while (!watching_) {
    const WatchId watch{static_cast<std::uint32_t>(neighbours_.random().next())};
    if (trees_.contains(watch)) continue;
    plant(now, watch, &roster_);
    watching_ = {.watch = watch};
  }
  watching_->until = now + kWatchLease;
}

void Census::settle(Time now) {
  std::optional<Time>& reached_at = watching_->reached_at;
  const Tree& tree = trees_.at(watching_->watch);
  if (!reached_at && tree.has_children()) reached_at = now;
  if (!reached_at || !tree.caught_up()) return;
  Duration rtt{};
  for (const link::ConnectionId connection : neighbours_.all()) rtt = std::max(rtt, neighbours_.remote(connection).rtt);
  watching_->settled =
      now - std::max(*reached_at, roster_.grew_at()) > kLull + kLullRoundTrips * rtt || now - *reached_at > kSettleMax;
}

View Census::view(Time now) const {
  return {.rows = roster_.rows(now),
          .settled = watching_ && watching_->settled,
          .reached = watching_ && trees_.at(watching_->watch).has_children()};
}

Bytes Census::save(Time now) const { return roster_.save(now); }

void Census::restore(Time now, ByteView saved, Duration elapsed) { roster_.restore(now, saved, elapsed); }

}  // namespace kestrel::census
