#include "rate/fair_floor.hpp"

#include "rate/loss.hpp"

namespace kestrel::rate {
namespace {

// Of the link. Trains that cross a busy link read about a fifth low, so the most comes to about a third.
constexpr double kFirstShare = 0.25, kShareMax = 0.4, kSharePerRise = 0.2;
constexpr double kLinkMemory = 30;  // seconds
constexpr double kAloneShare = 0.8;
// When TCP overflows a queue, that lasts one round.
constexpr double kShortfall = 0.85, kSpillingRoundsMax = 2;
// Peers that share a link keep a shorter queue between them. Past its slow start, TCP fills one more slowly than this.
constexpr double kStandingQueue = 0.05, kStandingSlope = 0.1;
constexpr double kRoundsToRise = 2, kPatienceGrowth = 3, kPatienceMax = 64;
constexpr double kRoundsToSettle = 5, kUnmovedQueue = 0.005;

}  // namespace

double FairFloor::value() const { return std::min(claim_, kShareMax * link_); }

void FairFloor::note_train(double rate) {
  link_ = std::max(link_, rate);
  timed_ |= rate > 0;
  if (!gave_way_) claim_ = std::max(claim_, kFirstShare * rate);
}

void FairFloor::update(const Reading& reading) {
  // The lag of a reading includes the queue that it sat in.
  const double rounds = reading.elapsed / (reading.lag + reading.queue);
  follow_link(reading);
  give_way_if_overloaded(rounds, reading);
  rise_if_queue_stands(rounds, reading);
}

void FairFloor::follow_link(const Reading& reading) {
  if (timed_) link_ *= 1 - reading.elapsed / kLinkMemory;
  if (reading.queue >= 2 * reading.target) return;
  link_ = std::max(link_, reading.capacity);
  claim_ = std::max(claim_, kFirstShare * reading.capacity);
  // Whoever held the queue has gone.
  if (queue_at_rise_ && reading.through > kAloneShare * link_) {
    claim_ = kFirstShare * link_;
    queue_at_rise_.reset();
    patience_ = 1;
  }
}

void FairFloor::give_way_if_overloaded(double rounds, const Reading& reading) {
  if (reading.wanted >= value()) {
    held_rounds_ = spilling_rounds_ = 0;
    return;
  }
  spilling_rounds_ = reading.overflowing ? spilling_rounds_ + rounds : 0;
  if (reading.binding) held_rounds_ += rounds;
  // Until the floor has been in force for a while, throughput says nothing about it. TCP takes a round more to make
  // room.
  if (held_rounds_ < (queue_at_rise_ ? 2 : 1)) {
    arriving_ = 1;
  } else if (reading.binding) {
    smooth(arriving_, reading.through / value(), rounds, 2);
  }
  const bool flooding = reading.overflowing && reading.binding && reading.loss > kSuspectLoss;
  if (arriving_ >= kShortfall && spilling_rounds_ <= kSpillingRoundsMax && !flooding) return;
  claim_ = std::min(value(), reading.through) / 2;
  held_rounds_ = spilling_rounds_ = standing_rounds_ = 0;
  gave_way_ = true;
  if (std::exchange(queue_at_rise_, std::nullopt)) patience_ = std::min(kPatienceGrowth * patience_, kPatienceMax);
}

void FairFloor::rise_if_queue_stands(double rounds, const Reading& reading) {
  smooth(queue_trend_, reading.queue, rounds, 1);
  const double slope = (reading.queue - queue_trend_) / (reading.lag + reading.queue);
  contested_ = reading.queue > std::max(2 * reading.target, kStandingQueue) && reading.loss < kTcpLossMax;
  const bool standing = contested_ && !reading.overflowing && std::abs(slope) < kStandingSlope;
  standing_rounds_ = standing ? standing_rounds_ + rounds : 0;

  if (value() < 0.95 * kShareMax * link_) {
    if (standing_rounds_ < kRoundsToRise * (queue_at_rise_ ? 1 : patience_)) return;
    claim_ = std::min(kShareMax * link_, value() + kSharePerRise * link_);
    queue_at_rise_ = reading.queue;
    standing_rounds_ = held_rounds_ = 0;
  } else if (queue_at_rise_ && std::min(standing_rounds_, held_rounds_) > kRoundsToSettle &&
             std::abs(reading.queue - *queue_at_rise_) < kUnmovedQueue) {
    lasting_delay_ = std::min(reading.queue, *queue_at_rise_);
    standing_rounds_ = 0;
  }
}

}  // namespace kestrel::rate
