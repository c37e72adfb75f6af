#include "net/rate/loss.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel::rate {
namespace {

constexpr double kMemoryPackets = 1000, kPriorPackets = 60, kPriorRuns = 8;
constexpr double kLostReportsTime = 0.5, kLostReportsMax = 3;
constexpr double kRunMax = 256;  // a longer one is an outage, which says nothing about the coming packets

}  // namespace

void Counts::add(const Counts& more, double kept) {
  settled = kept * settled + more.settled;
  received = kept * received + more.received;
  gaps = kept * gaps + more.gaps;
  skew = kept * skew + more.skew;
  skew_squared = kept * kept * skew_squared + more.skew_squared;  // so that it stays the variance of `skew`
}

void FlowCounts::add(FlowId id, const Counts& more) {
  auto flow = std::ranges::lower_bound(flows, id, {}, &Flow::id);
  if (flow == flows.end() || flow->id != id) flow = flows.insert(flow, {id, {}});
  flow->counts.add(more);
  all.add(more);
}

void FlowCounts::fade(double kept) {
  for (Flow& flow : flows) flow.counts.add({}, kept);
  all.add({}, kept);
  std::erase_if(flows, [](const Flow& flow) { return flow.counts.settled < 0.5; });
}

// That of a two-state chain.
double Loss::clumping() const { return std::max(1.0, 2 * run * (1 - share) - 1); }

double Loss::burstiness() const {
  constexpr double kByChance = 1.5, kHeavyShare = 0.1;
  return share > kHeavyShare ? std::max(0.0, clumping() - kByChance) : 0;
}

double Loss::deviation(double sent) const {
  return std::sqrt(sent * share * (1 - share) * std::min(clumping(), std::max(1.0, sent)));
}

double lost_report_seconds(double burstiness) { return std::min(kLostReportsMax, kLostReportsTime * burstiness); }

void LossMeter::add(Counts fresh) {
  if (fresh.settled - fresh.received > kRunMax * fresh.gaps) fresh.settled = fresh.received;
  // Long runs make each packet less of a witness.
  const double memory = kMemoryPackets * std::max(1.0, loss().run / 3);
  lately_.add(fresh, memory / (memory + fresh.settled));
}

Loss LossMeter::loss(const Loss& prior) const {
  const double lost = std::max(0.0, lately_.settled - lately_.received);
  const double weight = kPriorPackets * std::max(1.0, prior.run / 2);
  return {.share = (lost + prior.share * weight) / (lately_.settled + weight),
          .run = (lost + prior.run * kPriorRuns) / (lately_.gaps + kPriorRuns)};
}

}  // namespace kestrel::rate
