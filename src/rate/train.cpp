#include "rate/train.hpp"

namespace kestrel::rate {

void TrainMeter::add(Time now, std::uint16_t sequence, Stamp stamp, std::uint32_t bytes, bool queued) {
  constexpr int kGapsMin = kTrainPackets / 2, kArrivalsMin = 5;
  if (opening_ && sequence < std::exchange(last_sequence_, sequence)) rate_ = 0, opening_ = false;
  if (first_at_ == kLongAgo || stamp != stamp_) {
    if (rate_ > 0 || sequence >= kTrainSequenceEnd) opening_ = false;
    first_at_ = now, first_sequence_ = sequence, stamp_ = stamp, arrivals_ = 0;
  }
  const int gaps = sequence - first_sequence_;
  if (++arrivals_ < kArrivalsMin || gaps < kGapsMin) return;
  if (!opening_ && (!queued || to_seconds(now - first_at_) < kTrainSecondsSure)) return;
  rate_ = 1.0 * (opening_ ? gaps : arrivals_ - 1) * bytes / (to_seconds(now - first_at_) + kTrainGrain);
}

}  // namespace kestrel::rate
