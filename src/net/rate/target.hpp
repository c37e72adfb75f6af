// How long a queue to keep on one link, and how long a burst the link can bear.
#pragma once

#include "net/rate/gauge.hpp"
#include "net/rate/tuning.hpp"

namespace kestrel::rate {

class Target {
 public:
  explicit Target(End end) : end_(end) {}

  // The part of the target that is a few packets' time.
  [[nodiscard]] static double packets(const Reading& reading) {
    const double own = std::max(reading.through, kRateMin);
    return kPacketBytes / std::max(own, reading.link) + kTargetPackets * kPacketBytes / own;
  }
  // The standing queue to aim at.
  [[nodiscard]] double queue(const Reading& reading) const {
    const double room = narrowed() ? std::max(room_, kTargetMin) : kUnlimited;
    const double wanted = packets(reading) + std::max(std::min(margin(), room), kMarginUnderLink * slack_);
    return std::min(wanted, kTargetMax);
  }
  // The seconds of its rate that the link can be sent at once.
  [[nodiscard]] double burst() const { return std::min(room_, kBurstMax); }

  void observe(const Reading& reading, bool clean) {
    // Time slots hide whose queue it is.
    const double doubt = reading.spaced() ? std::min(1.0, 2 * reading.queued_before) : 1;
    smooth(doubt_, doubt, reading.elapsed, (doubt > doubt_ ? kDoubtRiseRounds : kDoubtFallRounds) * reading.round);
    // The rest of a clean link that overflows is likely TCP's.
    const bool sure = end_ == End::downlink && !reading.jittery && !(clean && narrowed());
    const bool slack =
        sure && reading.through < 0.85 * reading.link_median && reading.through > reading.link_median / 5;
    smooth(slack_, slack ? 1 : 0, reading.elapsed, kDoubtFallRounds * reading.round);
  }
  // The link has gone on for so long without overflowing.
  void widen(double seconds) { room_ = std::min(kTargetMax, room_ * std::exp(seconds / room_time_)); }
  // It has overflowed at a queue that long. If it `has_room` otherwise, even the shortest usual bursts may be too long.
  void narrow(double queue, bool has_room) {
    const bool tiny = has_room && room_ < 1.5 * kRoomMin;
    room_ = tiny ? std::max(kRoomTinyMin, room_ / 2) : std::max(std::min(room_, kRoomMin), kRoomAfterOverflow * queue);
    room_time_ = std::min(4 * room_time_, kRoomTimeMax);
  }
  // For so many rounds, the queue was or was not too short to keep the link busy.
  void adapt(double rounds, bool too_short) {
    margin_ *= std::exp(kMarginRise * ((too_short ? 1 : 0) - kDryShare) * rounds);
    margin_ = std::clamp(margin_, kMarginMin, kMarginMax);
  }
  // Whether it has overflowed at a queue too short to steer by.
  [[nodiscard]] bool narrowed() const { return room_time_ > kRoomTime; }

 private:
  [[nodiscard]] double margin() const {
    return end_ == End::uplink ? margin_ + kTargetBursts * burst() : std::max(margin_, kMarginOverSenders * doubt_);
  }

  End end_;
  double doubt_ = 0;  // from 0 to 1, that the delay which all flows show is this link's and not their senders'
  double slack_ = 0;  // and that it is no queue at all, since batches show that the link has room
  double margin_ = kMarginMin, room_ = kRoomFirst, room_time_ = kRoomTime;
};

}  // namespace kestrel::rate
