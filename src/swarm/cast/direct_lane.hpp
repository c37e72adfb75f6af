// Uses the air that beacons leave. Further packets of the cast go to every member by unicast, which waits for none.
#pragma once

#include "swarm/cast/bursts.hpp"
#include "swarm/cast/messages.hpp"

namespace kestrel::cast {

class DirectLane {
 public:
  // `room` is the most that it may send, in bytes a second. Zero closes it.
  void set_room(double room) { room_ = room; }
  // A member's mean wait for these packets.
  void on_queue(Time now, double queue, Duration period);

  [[nodiscard]] double rate() const { return share_ * room_; }
  // When the next copy may leave.
  Time ready_at(Time now, const Bursts& bursts);
  void on_sent(double bytes) { bucket_.spend(bytes); }

 private:
  double room_ = 0, share_ = 0.5;
  Time steered_at_ = kLongAgo;
  rate::Bucket bucket_;
};

}  // namespace kestrel::cast
