// A model of a slow, lossy link. No I/O and no clock: it only says when, or whether, a packet comes out.
#pragma once

#include <optional>

#include "core/base/random.hpp"
#include "core/base/time.hpp"

namespace kestrel::netem {

// The IPv4 and UDP headers, which take airtime too.
constexpr std::uint32_t kHeaderBytes = 28;
constexpr int kFullPacketBytes = 1500, kDepthPacketsMin = 8;  // a queue holds at least that many full packets

using ExactTime = std::chrono::duration<double, std::micro>;  // a packet's airtime is not a whole microsecond
inline ExactTime byte_time(double bits_per_second) {
  return ExactTime{bits_per_second > 0 ? 8e6 / bits_per_second : 0};
}

// Loses a share of packets, in runs (the Gilbert-Elliott model with a clean state and a dead one).
class Loss {
 public:
  Loss() = default;  // loses nothing
  // `burst` is the mean length of a run of losses. 1 means that each packet's fate is independent.
  Loss(double share, double burst) { set(share, burst); }

  void set(double share, double burst);
  bool strikes(Random& random) { return lost_last_ = random.chance(lost_last_ ? after_loss_ : after_delivery_); }
  [[nodiscard]] double share() const { return share_; }

 private:
  double share_ = 0, after_delivery_ = 0, after_loss_ = 0;
  bool lost_last_ = false;
};

struct Delay {
  Duration fixed{};
  Duration jitter{};  // a uniform extra of up to this much, so packets can pass each other

  Duration draw(Random& random) const;
};

struct LinkConfig {
  double bits_per_second = 0;  // zero is no limit
  Duration queue = 100ms;
  Delay delay;
  double loss = 0;  // 0 to 1
  double burst = 1;
};

// One direction of one link: queue, then loss, then delay. So a lost packet has used its airtime.
class Link {
 public:
  Link(const LinkConfig& config, std::uint64_t seed) : random_(seed) { set(config); }

  void set(const LinkConfig& config);
  // When a packet of `bytes`, headers included, reaches the far end, or nothing if it never does.
  std::optional<Time> carry(Time now, std::uint32_t bytes);

 private:
  // The queue keeps no packets, only the time at which it will have sent them all. It drops at its tail.
  ExactTime byte_time_{}, depth_{}, busy_until_{};
  Loss loss_;
  Delay delay_;
  Random random_;
};

}  // namespace kestrel::netem
