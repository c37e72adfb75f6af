// When a sender sends a train of packets. A flow opens with some. More follow, ever more seldom, while it meets a
// long queue on a clean link: TCP may be holding that queue, and then only a train shows the link's rate.
#pragma once

#include "rate/inflow.hpp"

namespace kestrel::rate {

class TrainSchedule {
 public:
  // Whether the next burst should be a train. `uplink` is the sender's budget.
  [[nodiscard]] bool due(Time now, const Feedback& feedback, double uplink) const {
    if (sent_ < kTrainsPerFlow) return std::min(feedback.grant, uplink / 4) > kRateMin;
    const double train_seconds = feedback.train > 0 ? kTrainPackets * kPacketBytes / feedback.train : 0;
    return now >= next_at_ && feedback.loss.share < kTcpLossMax &&
           feedback.queue.value_or(0) > kLongQueue + train_seconds;
  }
  // A burst has left, and the flow's next packet will have this sequence number.
  void on_burst(Time now, int packets, std::uint16_t sequence) {
    if (sent_ >= kTrainsPerFlow && packets >= kTrainPackets && now >= next_at_) {
      next_at_ = now + pause_;
      pause_ = std::min(2 * pause_, kPauseMax);
    }
    if (packets >= kTrainPackets) sent_ = std::min(sent_ + 1, kTrainsPerFlow);
    if (sequence >= kTrainSequenceEnd) sent_ = kTrainsPerFlow;
  }

 private:
  static constexpr double kRateMin = 45e3;  // a link known to be thinner has no room in its queue for a train
  static constexpr Duration kPauseMax = 8s;
  int sent_ = 0;  // of the opening trains
  Time next_at_ = kLongAgo;
  Duration pause_ = 1s;
};

}  // namespace kestrel::rate
