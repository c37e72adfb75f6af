// Finds the rate that one bottleneck can carry. It steers by the queue, and puts a ceiling on a link that drops packets
// without queueing them. docs/internals/rate.md has the states and their reasons.
#pragma once

#include "net/rate/ceiling.hpp"
#include "net/rate/overflow.hpp"
#include "net/rate/plateau.hpp"
#include "net/rate/ramp.hpp"
#include "net/rate/target.hpp"

namespace kestrel::rate {

class Controller {
 public:
  enum class State : std::uint8_t {
    start,    // no queue has been met yet
    cruise,   // holding a short queue, or growing until there is one
    drain,    // the queue is too long, or has not been seen empty for too long
    compete,  // the queue is kept full by traffic that does not yield
  };

  Controller(End end, double opening) : end_(end), ramp_(end, opening), target_(end) {}

  // `wanted` says that the flows would take more if the budget allowed. Returns the seconds of delay, if any, that have
  // turned out to be the path's own.
  std::optional<double> update(const Reading& reading, bool wanted);
  // So many other peers may share the link. Beside TCP, they all claim one share together.
  void share_with(std::size_t others) {
    share_beside_tcp_ = kShareBesideTcp / std::max(1.0, static_cast<double>(others));
  }
  // A flow's other end competes for a link at this rate.
  void vouch_for(double rate) { capacity_ = std::max(capacity_, std::min(rate, link_ / 2)); }

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] double budget() const { return std::max(kRateMin, std::min(rate_, ceiling_.rate())); }
  [[nodiscard]] double capacity() const { return state_ == State::start ? std::max(capacity_, link_) : capacity_; }
  [[nodiscard]] double burst() const { return target_.burst(); }
  // Whether the link has a queue, and so is full.
  [[nodiscard]] bool queued() const { return latest_.queue > 0.4 * target(); }
  // Whether it has lately been full, or has overflowed.
  [[nodiscard]] bool at_limit() const {
    return state_ != State::start && (ceiling_.stands() || queue_peak_ > 0.4 * target());
  }

 private:
  // A few rounds at one rate, after which the queue should have answered.
  struct Spell {
    double began, queue, capacity;
    int unanswered = 0;  // earlier ones, in this state
  };
  // A cut for a shortfall, and what to go back to if the link has only become lossier.
  struct Trial {
    double capacity;
    Target target;
    bool starting;
    bool repeated = false;
  };

  void observe();
  void enter(State state);
  void start(bool wanted);
  void adapt_margin();
  void follow_capacity();
  // The factor on the capacity that brings the queue to `goal`.
  [[nodiscard]] double gain_towards(double goal) const;
  void cruise();
  void drain();
  void end_spell();
  std::optional<double> watch_delay();
  void watch_rival();
  // `overflowed` says that the link has just done so, and not for the first time.
  bool try_to_compete(bool overflowed = false);
  void compete();
  void watch_overflow();
  void revise_cut();
  void watch_shortfall();
  void judge_trial(Trial& trial);
  void cut(double share);

  [[nodiscard]] double target() const { return target_.queue(latest_); }
  [[nodiscard]] bool has_overflowed() const { return cut_at_ >= 0; }
  [[nodiscard]] bool empty() const { return latest_.queue < target() / 4; }
  // Drifting clocks can hide a queue that is never emptied, and jitter can hide that one is full.
  [[nodiscard]] bool stale() const {
    return clock_ - empty_at_ > std::max(latest_.jittery ? kDrainEveryInJitter : kDrainEvery, 5 * latest_.round);
  }
  [[nodiscard]] bool knows_link() const { return latest_.spaced() && link_agreement_ > 0.3; }

  End end_;
  State state_ = State::start;
  Ramp ramp_;
  double rate_ = ramp_.rate(), capacity_ = ramp_.capacity();
  double share_beside_tcp_ = kShareBesideTcp;
  Reading latest_;
  bool binding_ = false;  // the flows want more, and do use what they have
  double clock_ = 0;      // the sum of the readings' times, which the next two lines are in
  double empty_at_ = 0, under_target_at_ = 0, unsqueezed_at_ = 0, busy_at_ = 0, kept_up_at_ = 0;
  double agreed_at_ = 0;  // no flow's batches were far faster than the link
  double cut_at_ = -kUnlimited, deaf_until_ = 0;
  double queue_peak_ = 0;  // over about a round
  double bytes_since_cut_ = 0, unqueued_survival_ = 1;
  double carried_ = 0, carried_peak_ = 0;  // the throughput over a few rounds
  double link_ = 0, link_agreement_ = 1;   // a running upper quartile of the readings' link, and the share near it
  double idle_rounds_ = 0;                 // spent at the budget with no queue
  bool warned_ = false;                    // of overflow, at the start
  Spell spell_{};
  Plateau plateau_;
  Target target_;
  OverflowDetector overflow_;
  Ceiling ceiling_;
  std::optional<Trial> trial_;
};

}  // namespace kestrel::rate
