// How long a queue to keep on one link, and how long a burst the link can bear.
#pragma once

#include "rate/gauge.hpp"
#include "rate/tuning.hpp"

namespace kestrel::rate {

class Target {
 public:
  Target(double margin_min, double queue_max) : margin_min_(margin_min), queue_max_(queue_max) {}

  // The part of the target that is a few packets' time.
  [[nodiscard]] static double packets(const Reading& reading) {
    const double own = std::max(reading.through, kRateMin);
    return kPacketBytes / std::max(own, reading.link) + kTargetPackets * kPacketBytes / own;
  }
  // The standing queue to aim at.
  [[nodiscard]] double queue(const Reading& reading) const {
    const double room = narrowed() ? std::max(room_, kTargetMin) : kUnlimited;
    const double wanted = packets(reading) + std::min(margin_ + kTargetBursts * burst(), room);
    return std::min({wanted, std::max(queue_max_, 2 * packets(reading)), kTargetMax});
  }
  // The seconds of its rate that the link can be sent at once.
  [[nodiscard]] double burst() const { return std::min(room_, kBurstMax); }

  // The link has gone on for so long without overflowing.
  void widen(double seconds) { room_ = std::min(kTargetMax, room_ * std::exp(seconds / room_time_)); }
  // It has overflowed at a queue that long.
  void narrow(double queue) {
    room_ = std::max(kRoomMin, kRoomAfterOverflow * queue);
    room_time_ = std::min(4 * room_time_, kRoomTimeMax);
  }
  // For so many rounds, the queue was or was not too short to keep the link busy.
  void adapt(double rounds, bool too_short) {
    margin_ *= std::exp(kMarginRise * ((too_short ? 1 : 0) - kDryShare) * rounds);
    margin_ = std::clamp(margin_, margin_min_, kMarginMax);
  }

 private:
  [[nodiscard]] bool narrowed() const { return room_time_ > kRoomTime; }

  double margin_min_, queue_max_;
  double margin_ = margin_min_, room_ = kRoomFirst, room_time_ = kRoomTime;
};

}  // namespace kestrel::rate
