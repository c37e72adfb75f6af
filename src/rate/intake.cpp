#include "rate/intake.hpp"

namespace kestrel::rate {
namespace {

constexpr std::size_t kFlowsToBeSure = 7, kFlowsToExcuse = 3;
constexpr double kExcusedShare = 0.75;
constexpr double kChanceOfNewFlow = 0.5;  // its parent may refuse
constexpr double kTrendSeconds = 1, kFarBelowFloor = 0.2;
constexpr double kForeignGrowthMax = 0.03;  // past its slow start, TCP fills a queue by less of the time passing
constexpr double kRoomToSpeedUp = 1.25;
constexpr double kSteadyPackets = 12, kSteadyPacketsMax = 80;  // the first where losses do not clump

// A queue at this end delays every flow alike. Where a few flows disagree, even the least may be a sender's.
double disagreement(std::vector<double>& queues, double noise) {
  if (queues.empty() || queues.size() >= kFlowsToBeSure) return 0;
  std::ranges::sort(queues);
  return std::max(0.0, queues[queues.size() / 2] - queues.front() - noise);
}

}  // namespace

void Intake::on_data(Time now, Inflow& flow, const Inflow::Arrival& arrival) {
  const double bytes = flow.on_data(now, arrival, budget_.empty_below(), loss_);
  through_.add(bytes);
  steady_through_.add(bytes);
  queue_.add(now, arrival.queue);
}

void Intake::update(Time now, std::span<const Flow> flows, double cap) {
  if (now - updated_at_ >= 2ms) measure(now, to_seconds(now - std::exchange(updated_at_, now)), flows);
  cap_ = cap;
  rate_ = std::min(budget_.rate(), cap);
  share_out(flows);
}

void Intake::measure(Time now, double elapsed, std::span<const Flow> flows) {
  through_.update(elapsed, rate_);
  const double steady_packets = std::min(kSteadyPacketsMax, kSteadyPackets * loss().clumping());
  steady_through_.update(elapsed, std::clamp(steady_packets * kPacketBytes / rate_, 0.03, 1.0));
  const Loss natural = loss_.natural({});
  const Inflow::Shared shared{natural, loss_.overflowing(natural), queue_.known(now) ? queue_.value() : 0};
  Sums sums = measure_flows(now, elapsed, flows, shared);
  loss_.age(elapsed, sums.lag_times_through / kPacketBytes);

  const double noise = queue_.noise(sums.jitter_times_through / std::max(sums.through, 1.0));
  const double queue = std::max(0.0, shared.queue - disagreement(sums.queues, noise));
  const Inflow::Allowance allowance = allow(elapsed, shared.queue, sums.queues.size() >= kFlowsToExcuse ? queue : 0);
  for (const auto& [in, path] : flows) in->guard(now, elapsed, *path, allowance);
  track_hunger(elapsed);

  if (sums.through <= 0 || !queue_.fresh(now, rate_)) return;
  const bool binding = saturated_ && sums.taken > 0.85 * rate_ && rate_ >= budget_.rate();
  budget_.update(std::min(elapsed, kStepMax), {.through = loss().burstiness() > 0 ? steady_through_.value() : through(),
                                               .queue = queue,
                                               .noise = noise,
                                               .lag = sums.lag_times_through / sums.through,
                                               .binding = binding,
                                               .loss = loss().share,
                                               .overflowing = shared.overflowing,
                                               .needs_check = loss_.needs_check()});
  if (const auto delay = budget_.take_lasting_delay()) {
    for (const Flow& flow : flows) flow.path->accept_as_base(*delay);
  }
}

Intake::Sums Intake::measure_flows(Time now, double elapsed, std::span<const Flow> flows,
                                   const Inflow::Shared& shared) {
  Sums sums;
  for (const auto& [in, path] : flows) {
    in->measure(elapsed, *path, shared);
    budget_.suggest(in->train());
    if (const auto queue = in->fresh_queue(now)) sums.queues.push_back(*queue);
    if (in->flowing()) sums.taken += in->taken();
    sums.through += in->through();
    sums.lag_times_through += in->through() * (to_seconds(path->rtt_min()) + kFeedbackDelay);
    sums.jitter_times_through += in->through() * path->jitter();
  }
  return sums;
}

Inflow::Allowance Intake::allow(double elapsed, double least_queue, double agreed_queue) {
  const FairFloor& floor = budget_.floor();
  double excused = saturated_ ? kExcusedShare * agreed_queue : 0;
  // Near the floor, it is for the floor to find out whose the queue is. Flows far below it tell it nothing, and it may
  // rest on a mistimed train, so they stand back only from a queue that grows slowly.
  smooth(queue_trend_, least_queue, elapsed, kTrendSeconds);
  const bool testing_floor = through() > kFarBelowFloor * floor.value() && loss().share < kTcpLossMax;
  const bool slow = least_queue < queue_trend_ + kForeignGrowthMax * kTrendSeconds;
  if (through() < 1.3 * floor.value()) excused = testing_floor || slow ? least_queue : 0;
  return {.target = budget_.target(), .excused = excused, .contested = floor.contested()};
}

void Intake::track_hunger(double elapsed) {
  const bool room = !saturated_ && (budget_.calm() || through() < 0.9 * budget_.capacity());
  smooth(hunger_, room ? 1 : 0, elapsed, std::max(0.1, 60 * kPacketBytes / rate_));
}

// Max-min shares. What a held-back flow leaves goes to the others, but it keeps some room to speed up.
void Intake::share_out(std::span<const Flow> flows) {
  std::vector<std::pair<double, double>> wants;  // rate, and the chance that the flow turns up
  double sharers = 0;
  for (const Flow& flow : flows) {
    wants.emplace_back(flow.inflow->appetite(), flow.inflow->flowing() ? 1 : kChanceOfNewFlow);
    sharers += wants.back().second;
  }
  std::ranges::sort(wants);
  double left = rate_, level = rate_;
  for (const auto& [want, chance] : wants) {
    if (want * sharers >= left) {
      level = std::exchange(left, 0) / std::max(sharers, 1.0);
      break;
    }
    left -= want * chance;
    sharers -= chance;
  }
  saturated_ = left < 0.02 * rate_;

  const double room =
      left * std::min(1.0, 2 / static_cast<double>(std::max<std::size_t>(flows.size(), 1))) + rate_ / 50;
  const double least = std::min(kGrantMin, cap_ / static_cast<double>(std::max<std::size_t>(flows.size(), 1)));
  for (const Flow& flow : flows) {
    Inflow& in = *flow.inflow;
    in.set_grant(in.held_back() ? std::min(level, kRoomToSpeedUp * in.through() + room) : level, least);
  }
}

}  // namespace kestrel::rate
