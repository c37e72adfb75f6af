// A transmitter, and what it does with the packets that it cannot send yet.
#pragma once

#include <optional>

#include "sim/netem/codel.hpp"
#include "sim/netem/trace.hpp"

namespace kestrel::netem {

// Packets are let go together, as on a time-division link or after an access point's beacon.
struct Slots {
  Duration period{};  // zero lets each go at once
  Duration phase{};

  [[nodiscard]] Time release(Time at) const;
};

// A path that stands still now and then and keeps its packets in order, as a busy host or a radio with time slots does.
struct Stalls {
  Duration longest{};  // one begins every twice this, and lasts a uniform share of it
  std::uint64_t seed = 0;

  // When a packet that comes at `at` can go on.
  [[nodiscard]] Time release(Time at) const;
};

struct QueueConfig {
  double bits_per_second = 0;  // zero is no limit. With a trace, the mean
  Duration depth = 100ms;      // it holds this much of its rate, and at least eight full packets
  ExactTime packet_time{};     // that each packet takes besides its bytes
  bool policer = false;        // a token bucket of that depth, which delays nothing
  bool codel = false;          // its target is at least two full packets
  Slots slots;
  const Trace* trace = nullptr;  // must outlive the queue
  Time trace_began{};            // no later than any packet
};

// A FIFO that drops at its tail. It keeps no packets, only the time at which it will have sent them all.
class Queue {
 public:
  struct Passage {
    Duration wait;  // for its turn
    Time left;      // when its last bit is out, with any slot and recorded delay
  };

  Queue() = default;  // no limit
  explicit Queue(const QueueConfig& config) { set(config); }
  Queue(double bits_per_second, Duration depth) : Queue({.bits_per_second = bits_per_second, .depth = depth}) {}

  // Packets that are already queued keep their times.
  void set(const QueueConfig& config);
  // Nothing if the packet is dropped. `now` must not go back. A packet may have a rate of its own, as multicast has,
  // and room of its own, if it has waited in another buffer.
  std::optional<Passage> admit(Time now, std::uint32_t bytes, double own_bits_per_second = 0, Duration own_room = {});
  // The same, for a caller that only needs to know when it has left.
  std::optional<Time> pass(Time now, std::uint32_t bytes);
  // What is queued, as the time that the mean rate needs for it.
  [[nodiscard]] Duration backlog(Time now) const;
  [[nodiscard]] double bits_per_second() const { return config_.bits_per_second; }

 private:
  // The queue counts in work (see Trace), which is the time itself on a steady link.
  [[nodiscard]] ExactTime work_by(Time time) const;
  [[nodiscard]] Time time_of(ExactTime work, Time earliest) const;

  QueueConfig config_;
  ExactTime byte_time_{}, full_packet_time_{}, depth_{};
  ExactTime work_taken_{};
  Time last_left_{};
  Codel codel_;
};

}  // namespace kestrel::netem
