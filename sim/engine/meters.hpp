// Queues that count what passes them.
#pragma once

#include "sim/engine/datagram.hpp"

namespace kestrel::sim {

// Keeps delays to within 4%.
class DelayHistogram {
 public:
  void add(Duration delay);
  DelayHistogram& operator+=(const DelayHistogram& other);
  [[nodiscard]] Duration quantile(double share) const;

 private:
  std::array<std::uint64_t, 384> counts_{};
};

struct Traffic {
  std::uint64_t packets = 0, bytes = 0;  // that the queue took
  std::uint64_t dropped_bytes = 0;
  std::uint64_t lost_bytes = 0;  // after the queue
  Duration waited{};             // by all its packets together

  Traffic& operator+=(const Traffic& other);
};

class MeteredQueue {
 public:
  void set(const netem::QueueConfig& config) { queue_.set(config); }
  // Moves the datagram's time on to when it has left. False if it was dropped.
  bool pass(Datagram& datagram, double own_bits_per_second = 0, Duration own_room = {});
  // Rolls the dice for a datagram that has passed.
  bool survives(const Datagram& datagram, netem::Loss& loss, Random& random);

  [[nodiscard]] double bits_per_second() const { return queue_.bits_per_second(); }
  // Leaves out what is still queued.
  [[nodiscard]] double bits_sent(Time now) const;

  void reset_meters() { traffic = {}, waits = {}; }

  double mtu = 1500;
  Traffic traffic;
  DelayHistogram waits;

 private:
  netem::Queue queue_;
};

}  // namespace kestrel::sim
