#include "app/node/gauges.hpp"

namespace kestrel::node {
namespace {

using census::Bottleneck;

constexpr Duration kFlowLasts = 10s, kSenderStandsFor = 2s;
constexpr double kMemorySeconds = 5, kShareMin = 0.4;  // for one bottleneck to be named
constexpr double kOverflowSecondsMax = 20, kRounding = 0.05;
constexpr double kCapShareMin = 0.7, kHungerMax = 0.5, kSenderShareMin = 2.0 / 3, kSplitShareMin = 0.1;

double through_of(const fetch::Parent& parent) { return parent.active() ? parent.inflow.through() : 0; }

std::optional<double> cast_loss(const Swarm& swarm) {
  std::optional<double> loss;
  for (const assemble::Assembly& assembly : swarm.assembler().assemblies()) {
    if (assembly.lacking()) loss = std::max(loss, swarm.casts().tally(assembly.slot).loss);
  }
  return loss;
}

}  // namespace

void Gauges::review(Time now) {
  const double elapsed = std::min(to_seconds(now - std::exchange(reviewed_at_, now)), 1.0);
  if (!readings_.round_trip) guess_round_trip();
  if (now - swarm_.assembler().gained_at() > kFlowLasts || !swarm_.assembler().wanting()) {
    readings_.bottleneck = Bottleneck::unknown;
    readings_.gateway &= !swarm_.paused();
    return shares_.clear();
  }
  readings_.gateway = swarm_.site().shares_link() && swarm_.site().leads();
  const fetch::Parent* busiest = nullptr;
  double through = 0;
  for (const fetch::Parent& parent : swarm_.fetcher().parents()) {
    through += through_of(parent);
    if (through_of(parent) > (busiest == nullptr ? 0 : through_of(*busiest))) busiest = &parent;
  }
  weigh_bottleneck(elapsed);
  const std::optional<double> of_cast = cast_loss(swarm_);
  if (of_cast) readings_.loss = of_cast;
  if (busiest == nullptr) return;
  if (!of_cast) weigh_loss(elapsed, swarm_.fetcher().downlink().intake(busiest->near).measured_loss());
  readings_.round_trip = busiest->path().rtt_min();
  follow_sender(now, *busiest, through);
}

// A thin link also drops what overflows it, but only until rate control has cut back.
void Gauges::weigh_loss(double elapsed, std::optional<double> loss) {
  const bool seems_heavy = loss > census::kHeavyLoss - kRounding;
  heavy_seconds_ = seems_heavy ? heavy_seconds_ + elapsed : 0;
  if (!seems_heavy || heavy_seconds_ > kOverflowSecondsMax) readings_.loss = loss;
}

void Gauges::guess_round_trip() {
  std::vector<Duration> trips;
  for (const auto& neighbour : swarm_.neighbours()) trips.push_back(neighbour->path().rtt_min());
  std::ranges::sort(trips);
  if (!trips.empty()) readings_.round_trip = trips[trips.size() / 2];
}

Bottleneck Gauges::bottleneck() const {
  const fetch::Downlink& downlink = swarm_.fetcher().downlink();
  const double near = downlink.intake(true).through(), far = downlink.intake(false).through();
  const site::Caps& caps = swarm_.caps();
  const double counted = caps.exempt_site ? (far > near ? far : 0) : far + near;
  if (counted > kCapShareMin * caps.down) return Bottleneck::cap;
  if (swarm_.strained()) return Bottleneck::processor;
  return downlink.intake(near > far).hunger() < kHungerMax ? Bottleneck::link : Bottleneck::senders;
}

void Gauges::weigh_bottleneck(double elapsed) {
  const Bottleneck present = bottleneck();
  // While a second member tries the site's link, each gets a part of it, which looks like a slow sender.
  const fetch::Downlink& downlink = swarm_.fetcher().downlink();
  const bool splits_link =
      std::min(downlink.intake(true).through(), downlink.intake(false).through()) > kSplitShareMin * downlink.through();
  if (present == Bottleneck::senders && splits_link && readings_.bottleneck == Bottleneck::link) return;
  shares_.try_emplace(present);
  for (auto& [kind, share] : shares_) rate::smooth(share, kind == present ? 1 : 0, elapsed, kMemorySeconds);
  const auto most = std::ranges::max_element(shares_, {}, [](const auto& entry) { return entry.second; });
  if (most->second > kShareMin) readings_.bottleneck = most->first;
}

census::Fingerprint Gauges::gateway() const {
  for (const auto& neighbour : swarm_.neighbours()) {
    if (swarm_.site().is_leader(neighbour->remote().id)) return census::fingerprint_of(neighbour->remote().id);
  }
  return 0;
}

void Gauges::follow_sender(Time now, const fetch::Parent& busiest, double through) {
  const bool sends_most = through_of(busiest) > kSenderShareMin * through;
  const census::Fingerprint sender = sends_most ? census::fingerprint_of(busiest.remote().id) : gateway();
  if (std::exchange(sender_, sender) != sender) sender_since_ = now;
  if (now - sender_since_ >= kSenderStandsFor) readings_.sender = sender;
}

}  // namespace kestrel::node
