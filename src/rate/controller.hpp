// Finds the rate that one bottleneck can carry. It steers by the queue, and puts a ceiling on a link that drops packets
// without queueing them. docs/rate-control.md has the states and their reasons.
#pragma once

#include "rate/ceiling.hpp"
#include "rate/overflow.hpp"
#include "rate/ramp.hpp"

namespace kestrel::rate {

class Controller {
 public:
  enum class State : std::uint8_t {
    start,    // no queue has been met yet
    cruise,   // holding a short queue, or growing until there is one
    drain,    // the queue is too long, or has not been seen empty for too long
    compete,  // the queue is kept full by traffic that does not yield
  };

  explicit Controller(End end) : end_(end), ramp_(end) {}

  // `wanted` says that the flows would take more if the budget allowed. Returns the seconds of delay, if any, that have
  // turned out to be the path's own.
  std::optional<double> update(const Reading& reading, bool wanted);
  // A flow's other end competes for a link at this rate.
  void vouch_for(double rate) { capacity_ = std::max(capacity_, std::min(rate, link_ / 2)); }

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] double budget() const { return std::max(kRateMin, std::min(rate_, ceiling_.rate())); }
  [[nodiscard]] double capacity() const { return state_ == State::start ? std::max(capacity_, link_) : capacity_; }
  // The most packets that the link should be sent at once.
  [[nodiscard]] int batch() const;
  // Whether the link has a queue, and so is full.
  [[nodiscard]] bool queued() const { return latest_.queue > 0.4 * target(); }

 private:
  // A few rounds at one rate, after which the queue should have answered.
  struct Spell {
    double began, queue, queue_min, queue_max, capacity;
    int unanswered = 0;  // earlier ones, in this state
  };
  // A cut for a shortfall, and what to go back to if the link has only become lossier.
  struct Trial {
    double capacity, margin_max;
    bool starting;
    bool repeated = false;
  };

  void observe();
  void enter(State state);
  void start(bool wanted);
  void follow_capacity();
  // The factor on the capacity that brings the queue to `goal`.
  [[nodiscard]] double gain_towards(double goal) const;
  void cruise();
  std::optional<double> drain();
  std::optional<double> end_spell();
  bool try_to_compete();
  std::optional<double> compete();
  void watch_overflow();
  void watch_shortfall();
  void judge_trial(Trial& trial);
  void cut(double share);

  // The standing queue that it aims at.
  [[nodiscard]] double target() const;
  [[nodiscard]] bool empty() const { return latest_.queue < target() / 4; }
  // Drifting clocks can hide a queue that is never emptied.
  [[nodiscard]] bool stale() const { return clock_ - empty_at_ > std::max(kDrainEvery, 5 * latest_.round); }
  [[nodiscard]] bool knows_link() const { return latest_.spaced() && link_doubt_ < kSteadyLink; }

  End end_;
  State state_ = State::start;
  Ramp ramp_;
  double rate_ = ramp_.rate(), capacity_ = ramp_.capacity();
  Reading latest_;
  bool binding_ = false;  // the flows want more, and do use what they have
  double clock_ = 0;      // the sum of the readings' times, which the next two lines are in
  double empty_at_ = 0, busy_at_ = 0, kept_up_at_ = 0;
  double cut_at_ = -kUnlimited, deaf_until_ = 0;
  double queue_peak_ = 0;             // over about a round
  double spread_ = 0;                 // how unsteady the capacity is, as a share of it
  double margin_max_ = kTargetMax;    // of the target over a few packets' time. Overflow lowers it
  double link_ = 0, link_doubt_ = 0;  // a running median of the readings' link, and their distance from it
  double idle_rounds_ = 0;            // spent at the budget with no queue
  bool yielding_ = false;             // every other spell of competing
  bool warned_ = false;               // of overflow, at the start
  Spell spell_{};
  OverflowDetector overflow_;
  Ceiling ceiling_;
  std::optional<Trial> trial_;
};

}  // namespace kestrel::rate
