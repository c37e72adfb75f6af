#include "rate/loss.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel::rate {
namespace {

constexpr double kRecentSeconds = 4;
constexpr double kBurstyShareMin = 0.1;
constexpr double kChanceClumping = 3;  // standard deviations of what one run shows
constexpr double kMemoryPackets = 1000, kRecentPackets = 150, kNewestPackets = 50, kPriorPackets = 60, kPriorRuns = 8;
// Until an empty queue shows otherwise, loss up to the first is taken for the link's own. Loss beyond the second never
// is.
constexpr double kPresumedShareMax = 0.35, kNaturalShareMax = 0.55;
constexpr double kVouchedFor = 50;  // packets that met a queue, by each one that met none
constexpr double kUncheckedRounds = 30, kUncheckedPacketsMin = 2000, kRiseToCheck = 0.1;

// The standard deviation of the share lost of so many packets. Even a link that has lost nothing is allowed some.
double chance_spread(const Loss& loss, double samples) {
  return Loss{std::clamp(loss.share, 0.03, 0.5), loss.run}.deviation(samples) / samples;
}

}  // namespace

// That of a two-state chain.
double Loss::clumping() const { return std::max(1.0, 2 * run * (1 - share) - 1); }

double Loss::burstiness() const {
  constexpr double kByChance = 1.5;
  // The link's share is never put higher, so runs may then be long only because more is lost.
  return share > kTcpLossMax && share < kNaturalShareMax ? std::max(0.0, clumping() - kByChance) : 0;
}

double Loss::deviation(double sent) const {
  return std::sqrt(sent * share * (1 - share) * std::min(clumping(), std::max(1.0, sent)));
}

int GapFinder::add(std::uint16_t sequence) {
  const int step = static_cast<std::int16_t>(sequence + 1 - end_);
  if (step <= 0 && step > -kWindow) {
    arrived_.set(-step);
    in_order_ = 0;
    return 0;
  }
  end_ = sequence + 1;
  in_order_ = std::min(in_order_ + 1, kInOrderEnough);
  // A gap longer than the window is an outage, which says nothing about the coming packets.
  const bool outage = step <= 0 || open_ + step > kWindow;
  arrived_ <<= outage ? kWindow : step;
  arrived_.set(0);
  open_ = outage ? 1 : open_ + step;
  return outage ? 1 : step;
}

std::optional<int> GapFinder::next_run(int patience) {
  while (open_ > std::min(patience, kWindow / 2)) {
    if (arrived_.test(--open_)) return std::exchange(run_, 0);
    ++run_;
  }
  return std::nullopt;
}

void LossMeter::Tally::add(int missed, double memory_packets) {
  fade(memory_packets / (memory_packets + missed + 1));
  sent += missed + 1, lost += missed, runs += missed > 0 ? 1 : 0;
}

Loss LossMeter::Tally::estimate(const Loss& prior) const {
  // Long runs make each packet less of a witness.
  const double weight = kPriorPackets * std::max(1.0, prior.run / 2);
  return {.share = (lost + prior.share * weight) / (sent + weight),
          .run = (lost + prior.run * kPriorRuns) / (runs + kPriorRuns)};
}

void LossMeter::add(int missed, bool queue_empty) {
  const double stretch = std::max(1.0, all_.estimate({}).run / 3);
  const double memory = std::max(kMemoryPackets * stretch, 6 * packets_per_round_);
  if (queue_empty) clean_.add(missed, memory);
  all_.add(missed, memory);
  if (all_.sent > memory / 2) least_ = std::min(least_, all_.share());
  recent_.add(missed, std::max(kRecentPackets * stretch, packets_per_round_ / 2));
  unchecked_ = std::clamp(unchecked_ + (queue_empty ? -kVouchedFor : missed + 1), 0.0, 2 * unchecked_max());
  if (!queue_empty) return;
  newest_clean_.add(missed, kNewestPackets * stretch);
  if (link_has_changed()) clean_ = all_ = recent_ = newest_clean_;
}

// Old evidence fades by the packet. Left to that, a rise in the link's own loss would pass for overflow, and slow the
// flows until they brought too few packets to correct it. A fall would leave room for overflow to go unseen.
bool LossMeter::link_has_changed() const {
  constexpr double kDeviations = 5;  // with four, chance did it often enough to cost drops
  const Loss known = natural(std::nullopt);
  return std::abs(newest_clean_.share() - known.share) > kDeviations * chance_spread(known, 2 * newest_clean_.sent);
}

double LossMeter::unchecked_max() const {
  return std::max(kUncheckedPacketsMin, kUncheckedRounds * packets_per_round_);
}

// A check leaves the link idle for a moment, so one whose loss has always been much the same is spared it.
bool LossMeter::needs_check() const { return unchecked_ > unchecked_max() && all_.share() > least_ + kRiseToCheck; }

// A flow that has been slowed to a crawl must not stay so on old evidence.
void LossMeter::age(double elapsed, double packets_per_round) {
  packets_per_round_ = packets_per_round;
  recent_.fade(kRecentSeconds / (kRecentSeconds + elapsed));
}

Loss LossMeter::natural(const std::optional<Loss>& prior) const {
  const Loss all = all_.estimate(prior.value_or(Loss{}));
  Loss loss = clean_.estimate(prior.value_or(Loss{std::min(all.share, kPresumedShareMax), all.run}));
  // A busy link's queue is seldom empty, so few packets may stand behind this figure. As far as chance can explain the
  // difference, that of all packets is the better one. A fading tally is worth twice its weight in samples.
  const double samples = 2 * clean_.sent + kPriorPackets;
  const double doubt = loss.deviation(samples) / samples;
  loss.share = std::min(std::clamp(all.share, loss.share - doubt, loss.share + doubt), kNaturalShareMax);
  // A few long runs in a row look like a full queue's share of loss, and are chance.
  if (loss.share > kPresumedShareMax && loss.burstiness() > 0)
    loss.share = std::max(kPresumedShareMax, loss.share - 2 * doubt);
  return loss;
}

// A full queue drops in runs too, so only gaps that began while it was empty count. On a link that was once
// nearly clean even those may be a hidden queue's.
double LossMeter::burstiness() const {
  const Loss loss = clean_.estimate({});
  if (std::min(loss.share, least_) < kBurstyShareMin || natural({}).share > kSuspectLoss) return 0;
  return std::max(0.0, loss.clumping() - 1 - kChanceClumping / std::sqrt(clean_.runs + 1));
}

bool LossMeter::overflowing(const Loss& natural) const {
  // On top of the one that natural() has allowed. One long run is far likelier than its deviation suggests.
  const double deviations = 2 + std::min(1.0, burstiness());
  const Loss usual{natural.share, std::max(natural.run, all_.estimate(natural).run)};
  const double samples = 1 / (1 / (2 * recent_.sent + 1) + 1 / (2 * clean_.sent + 4 * kPriorPackets));
  return all_.sent > kRecentPackets &&
         recent_.lost > recent_.sent * (natural.share + 0.01 + deviations * chance_spread(usual, samples));
}

Loss LossMeter::expected(const Loss& natural) const {
  const Loss all = all_.estimate(natural);
  return all.share > natural.share + 0.03 ? Loss{natural.share + 0.03, all.run} : all;
}

}  // namespace kestrel::rate
