#include "rate/outlet.hpp"

#include <cmath>

namespace kestrel::rate {
namespace {

constexpr double kFilterDelay = 0.02;  // this end's, on top of the receiver's
constexpr double kSentMemory = 3;      // seconds: longer than any lag

}  // namespace

void Outlet::Flows::add(const Feedback& feedback, Duration rtt) {
  through += feedback.through;
  loss_times_through += feedback.through * feedback.loss.share;
  through_overflowing += feedback.overflowing ? feedback.through : 0;
  rtt_times_through += feedback.through * to_seconds(rtt);
  noise_times_through += feedback.through * feedback.noise;
}

void Outlet::on_feedback(Time now, const Feedback& feedback) {
  budget_.suggest(std::min(feedback.train, kTrainRateMax));
  if (!feedback.queue) return;
  queue_.add(now, *feedback.queue);
  excess_ += (feedback.excess - feedback.noise - excess_) / 6;
}

void Outlet::update(Time now, const Flows& flows) {
  const double elapsed = std::min(kStepMax, to_seconds(now - std::exchange(updated_at_, now)));
  smooth(waiting_, std::exchange(spilled_, false) ? 0 : 1, elapsed, 0.1);
  if (elapsed > 0) sent_.update(elapsed, rate());
  sent_peak_ = std::max(sent_.value(), sent_peak_ * kSentMemory / (kSentMemory + elapsed));
  if (flows.through <= 0 || !queue_.known(now)) return;
  // Queue that a receiver's other flows do not meet is surely this end's, and counts half as much again.
  const double own = std::clamp(excess_, 0.0, std::max(0.0, queue_.value()));
  // Whatever a receiver says, no more has crossed than was sent.
  budget_.update(elapsed, {.through = std::min(flows.through, 1.5 * sent_peak_),
                           .queue = queue_.value() + own / 2,
                           .noise = flows.noise_times_through / flows.through / 2,
                           .lag = flows.rtt_times_through / flows.through + kFeedbackDelay + kFilterDelay,
                           .binding = saturated(),
                           .loss = flows.loss_times_through / flows.through,
                           .overflowing = flows.through_overflowing > 0.7 * flows.through});
}

Time Outlet::ready_at(Time now) {
  spilled_ |= bucket_.fill(now, rate(), std::max(0.005 * rate(), 2 * kPacketBytes));
  return bucket_.credit() >= 0 ? now : bucket_.reaches(0, rate());
}

int Outlet::burst_packets() const {
  return std::clamp(static_cast<int>(std::lround(0.001 * rate() / kPacketBytes)), 1, 48);
}

}  // namespace kestrel::rate
