#include "rate/inflow.hpp"

namespace kestrel::rate {
namespace {

constexpr double kPeakMemory = 60;
constexpr double kFullFromShare = 0.6;   // of the longest queue seen
constexpr double kGuardAtTargets = 2.5;  // both ends' standing queues, and some slack

}  // namespace

double Inflow::on_data(Time now, const Arrival& arrival, double empty_below, LossMeter& shared_loss) {
  const int step = gaps_.add(arrival.sequence);
  train_.add(now, arrival.sequence, arrival.stamp, arrival.bytes, arrival.queue > kLongQueue && !gaps_.reordering());
  queue_.add(now, arrival.queue);
  queue_peak_ = std::max(queue_peak_, queue_.value());
  spare_ += ((arrival.spare ? 1 : 0) - spare_) / 8;
  flowing_ = true;

  // One packet's delay shows the queue at the time of the gap before it, unless there is much jitter.
  const bool jittery = gaps_.reordering();
  const double queue_now = jittery ? queue_.value() - queue_.noise(arrival.jitter) / 2 : arrival.queue;
  // A gap is judged only by the packets before it. The longer it lasts, the likelier the packet after it is to be
  // delayed, so asking that one too would leave out long gaps and put the link's own loss too low.
  const double queue_before = std::exchange(queue_last_, queue_now);
  const double queue_earlier = std::exchange(queue_before_last_, queue_before);
  const bool queue_empty = queue_before < empty_below && queue_earlier < 1.5 * empty_below + 0.002;
  const int patience =
      jittery ? 2 + static_cast<int>(std::min(1e3, 6 * arrival.jitter * std::max(through(), expected()) / kPacketBytes))
              : 0;
  while (const auto missed = gaps_.next_run(patience)) {
    loss_.add(*missed, queue_empty);
    shared_loss.add(*missed, queue_empty);
  }

  // Gaps give an exact count of the airtime used, unless a full queue may have made some of them.
  const bool exact = !overflowing_ && (queue_empty || queue_.value() < kFullFromShare * queue_peak_);
  const double bytes = (exact ? step : 1 / (1 - natural_.share)) * arrival.bytes;
  through_.add(bytes);
  return bytes;
}

void Inflow::measure(double elapsed, const Path& path, const Shared& shared) {
  through_.update(elapsed, grant_);
  through_peak_ = std::max(through_peak_, through());
  queue_peak_ *= 1 - std::min(elapsed, kStepMax) / kPeakMemory;
  loss_.age(elapsed, through() * (to_seconds(path.rtt_min()) + kFeedbackDelay) / kPacketBytes);
  natural_ = loss_.natural(shared.natural);
  overflowing_ = shared.overflowing || loss_.overflowing(natural_);
  shared_queue_ = shared.queue;
}

void Inflow::guard(Time now, double elapsed, Path& path, const Allowance& allowance) {
  const double slack = queue_.noise(path.jitter()) + kPacketBytes / std::max(through(), 4 * kGrantMin);
  const auto lasting = guard_.update(elapsed, {.queue = fresh_queue(now),
                                               .limit = allowance.excused + kGuardAtTargets * allowance.target + slack,
                                               .target = allowance.target,
                                               .through = through(),
                                               .through_peak = through_peak_,
                                               .grant = grant_,
                                               .lag = to_seconds(path.rtt_min()) + kFeedbackDelay,
                                               .overflowing = overflowing_});
  if (lasting && !allowance.contested) path.accept_as_base(*lasting);
}

std::optional<double> Inflow::fresh_queue(Time now) const {
  return queue_.fresh(now, grant_) ? std::optional(queue_.value()) : std::nullopt;
}

double Inflow::merit() const {
  constexpr double kHalvingQueue = 0.04;
  return through() / (1 + std::clamp(queue_last_, 0.0, 1.0) / kHalvingQueue) / (held_back() ? 1.5 : 1);
}

Feedback Inflow::feedback(Time now, const Path& path) const {
  return {.sequence = gaps_.decided(),
          .grant = grant_,
          .through = through(),
          .train = train_.rate(),
          .queue = queue_.known(now) ? std::optional(queue_.value()) : std::nullopt,
          .excess = queue_.known(now) ? std::max(0.0, queue_.value() - shared_queue_) : 0,
          .noise = queue_.noise(path.jitter()),
          .loss = loss_.expected(natural_),
          .overflowing = overflowing_};
}

}  // namespace kestrel::rate
