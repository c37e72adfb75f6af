#include "rate/budget.hpp"

#include "rate/loss.hpp"
#include "rate/train.hpp"

namespace kestrel::rate {
namespace {

constexpr double kRateMin = 8 * kPacketBytes;
constexpr double kCalmShare = 0.4, kEmptyShare = 0.35;  // of the target
constexpr double kProbeGain = 0.02;                     // times the square of the calm rounds
constexpr double kCutPerFullRound = 0.1, kCutWhenSpilling = 0.02, kCutMax = 0.5;
constexpr double kMistimedTargets = 8, kMistimedRatio = 8;

}  // namespace

void Budget::suggest(double rate) {
  if (starting_ || rate < kTrainPackets * kPacketBytes / kTrainSecondsSure) floor_.note_train(rate);
  if (!starting_ || rate <= capacity_) return;
  rate_ = capacity_ = rate;
  calm_rounds_ = 1;
}

// If backing off has not ended the extra loss, no queue is its cause, and it is learnt as the link's own.
double Budget::empty_below() const {
  return overflowing_rounds_ > 4 ? kUnlimited : kEmptyShare * target_.above_noise();
}

void Budget::update(double elapsed, Reading reading) {
  // On a thin link, a packet more or less in the queue looks like jitter, and every reading takes longer.
  const double packet_time = kPacketBytes / std::max({capacity_, reading.through, 5 * kRateMin});
  if (!starting_) reading.noise = std::max(0.0, reading.noise - 2 * packet_time);
  reading.lag += 10 * packet_time;

  const double rounds = elapsed / reading.lag;
  const bool spilling = reading.overflowing && reading.binding;
  const bool backed_off = reading.overflowing && reading.queue < 2 * target();
  // It takes a hundred packets to learn anything about loss.
  overflowing_rounds_ =
      backed_off ? overflowing_rounds_ + std::min(rounds, elapsed * reading.through / kPacketBytes / 100) : 0;
  target_.update({elapsed, rounds, reading.queue, reading.noise, packet_time, spilling, reading.loss, capacity_});
  // Jitter must not pass for a queue, so the more there is of it, the longer the look.
  smooth(queue_mean_, reading.queue, elapsed, reading.lag * std::min(1.0, (reading.noise + packet_time) / target()));
  calm_ = !spilling && queue_mean_ < reading.noise + kCalmShare * target_.above_noise();

  track_capacity(elapsed, reading, spilling);
  const double wanted = std::max(kRateMin, capacity_ * gain(rounds, reading, spilling));
  floor_.update({.elapsed = elapsed,
                 .lag = reading.lag,
                 .queue = reading.queue,
                 .target = target(),
                 .wanted = wanted,
                 .through = reading.through,
                 .capacity = capacity_,
                 .loss = reading.loss,
                 .binding = reading.binding,
                 .overflowing = reading.overflowing});
  rate_ = std::max(wanted, floor_.value());
  drain_if_suspect(rounds, reading.loss > kSuspectLoss || reading.needs_check);
}

void Budget::track_capacity(double elapsed, const Reading& reading, bool spilling) {
  const double through = reading.through, lag = reading.lag;
  if (through > capacity_) smooth(capacity_, through, elapsed, calm_ ? lag / 4 : lag);
  if (queue_mean_ > target() || spilling) {
    // A queue that builds while the budget has room is more likely at the flows' other ends.
    // But not if it is very long, and the capacity far beyond what comes: a peer that was behind has then read a train
    // all at once, and mistimed it.
    const bool mistimed = queue_mean_ > kMistimedTargets * target() && capacity_ > kMistimedRatio * through;
    const double time_constant = reading.binding || mistimed ? lag : 8 * lag;
    if (mistimed) starting_ = false;
    if (through < capacity_) smooth(capacity_, std::max(through, capacity_ / 4), elapsed, time_constant);
    if (reading.binding) calm_rounds_ = 0, starting_ = false;
  } else if (!calm_) {
    calm_rounds_ *= std::max(0.0, 1 - 2 * elapsed / lag);
  } else if (reading.binding) {
    calm_rounds_ += elapsed / lag;
  }
}

double Budget::gain(double rounds, const Reading& reading, bool spilling) {
  // A queue that will not drain is full, and its length no longer shows by how much the rate is too high.
  const bool full = reading.binding && reading.queue > std::max(2.5 * target(), 0.8 * target_.peak());
  full_rounds_ = full ? full_rounds_ + rounds : 0;
  // Half of the distance to the target in each round, which keeps the loop stable however long the round is.
  double correction = (target() - reading.queue) / (2 * (reading.lag + target()));
  correction -= kCutPerFullRound * std::max(0.0, full_rounds_ - 1);
  if (spilling) correction = std::min(correction, -kCutWhenSpilling);
  return 1 + std::max(correction, -kCutMax) + std::min(1.0, kProbeGain * calm_rounds_ * calm_rounds_);
}

// A queue that was already full when the flows began passes for no queue on a very lossy link. One that fills as a
// spell of loss ends passes for more of that loss. Letting it drain for a round and a half in every ten shows which it
// is.
void Budget::drain_if_suspect(double rounds, bool suspect) {
  suspect_rounds_ = suspect ? std::fmod(suspect_rounds_ + rounds, 10) : 0;
  if (suspect_rounds_ <= 3 || suspect_rounds_ >= 4.5) return;
  rate_ = std::max(kRateMin, std::min(rate_, capacity_) / 3);
  calm_rounds_ = std::max(0.0, calm_rounds_ - rounds);
}

}  // namespace kestrel::rate
