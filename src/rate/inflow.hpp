// The receiving end of one neighbour's data: what arrives, what is lost, and the rate that it is granted.
#pragma once

#include "rate/guard.hpp"
#include "rate/loss.hpp"
#include "rate/train.hpp"

namespace kestrel::rate {

// Of filters, and of waiting for a report that is not lost. With the round trip, it makes a flow's lag.
constexpr double kFeedbackDelay = 0.05;

// What a receiver tells a sender about their flow.
struct Feedback {
  std::uint16_t sequence = 0;  // all before it have arrived or are lost
  double grant = 0;            // the rate to keep under
  double through = 0;
  double train = 0;  // the rate at which a train of packets arrived, or zero
  std::optional<double> queue;
  double excess = 0;  // how much of the queue its other flows do not meet
  double noise = 0;
  Loss loss;
  bool overflowing = false;  // more is lost than the link itself loses
};

class Inflow {
 public:
  struct Arrival {
    std::uint16_t sequence;
    std::uint32_t bytes;
    Stamp stamp;
    double queue, jitter;
    bool spare;  // the sender is not using all of its grant
  };
  // What all the flows into this bottleneck show together.
  struct Shared {
    Loss natural;
    bool overflowing;
    double queue;
  };
  // The queue that a flow may meet before its guard steps in.
  struct Allowance {
    double target;
    double excused;  // what the receiver's budget is already dealing with
    bool contested;  // the queue may be TCP's, so it is not taken for part of the path
  };

  // A queue under `empty_below` drops nothing. Returns the bytes that the bottleneck carried since the last arrival.
  double on_data(Time now, const Arrival& arrival, double empty_below, LossMeter& shared_loss);
  void measure(double elapsed, const Path& path, const Shared& shared);
  void guard(Time now, double elapsed, Path& path, const Allowance& allowance);
  void set_grant(double rate, double least) { grant_ = std::max(least, std::min(rate, guard_.rate())); }
  void limit_grant(double rate) { grant_ = std::min(grant_, rate); }
  // The flow begins again after a rest.
  void restart() { flowing_ = false, spare_ = 0; }

  [[nodiscard]] Feedback feedback(Time now, const Path& path) const;
  [[nodiscard]] std::optional<double> fresh_queue(Time now) const;
  [[nodiscard]] double grant() const { return grant_; }
  [[nodiscard]] double through() const { return through_.value(); }
  [[nodiscard]] double through_peak() const { return through_peak_; }
  [[nodiscard]] double train() const { return train_.rate(); }
  [[nodiscard]] bool flowing() const { return flowing_; }
  [[nodiscard]] bool held_back() const { return flowing_ && spare_ > 0.5; }
  // The most that it would take of any grant.
  [[nodiscard]] double appetite() const { return std::min(guard_.rate(), held_back() ? through() : kUnlimited); }
  // How much of the present grant it takes.
  [[nodiscard]] double taken() const { return held_back() || grant_ >= guard_.rate() ? through() : grant_; }
  // The rate to plan with: the grant, unless the sender has shown that it cannot fill it.
  [[nodiscard]] double expected() const { return held_back() ? std::min(grant_, through()) : grant_; }
  // How good a parent this is: one whose packets queue has little more to give.
  [[nodiscard]] double merit() const;

 private:
  GapFinder gaps_;
  LossMeter loss_;
  Loss natural_;
  TrainMeter train_;
  Throughput through_;
  RecentMinimum queue_;
  Guard guard_;
  double queue_peak_ = 0, queue_last_ = 0, queue_before_last_ = 0, shared_queue_ = 0;
  double through_peak_ = 0, spare_ = 0, grant_ = 20 * kPacketBytes;
  bool flowing_ = false, overflowing_ = false;
};

}  // namespace kestrel::rate
