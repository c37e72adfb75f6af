// A flow opens with trains of packets sent back to back. They leave the tightest link at its rate, and other traffic
// can only spread them further, so the first round trip shows a rate that the path can carry.
#pragma once

#include "rate/path.hpp"

namespace kestrel::rate {

constexpr int kTrainPackets = 12, kTrainsPerFlow = 2;
constexpr int kTrainSequenceEnd = 120;  // a flow that has not managed its trains by then goes without
constexpr double kLongQueue = 0.03;     // later trains are sent and timed only through one
constexpr double kTrainGrain = 0.0002;  // of the clocks that time a train
// A train that seems quicker may have waited for a busy host, and been read all at once.
constexpr double kTrainSecondsSure = 0.001;
constexpr double kTrainRateMax = kTrainPackets * kPacketBytes / kTrainGrain;

class TrainMeter {
 public:
  // `queued` says that the flow meets a long queue, and keeps its order.
  void add(Time now, std::uint16_t sequence, Stamp stamp, std::uint32_t bytes, bool queued);
  // Of the latest train. Zero if there has been no train, or if jitter spoilt it.
  [[nodiscard]] double rate() const { return rate_; }

 private:
  Time first_at_ = kLongAgo;
  std::uint16_t first_sequence_ = 0, last_sequence_ = 0;
  Stamp stamp_ = 0;
  int arrivals_ = 0;
  double rate_ = 0;
  bool opening_ = true;
};

}  // namespace kestrel::rate
