// A model of a slow, lossy link. No I/O and no clock: it only says when, or whether, a packet comes out.
#pragma once

#include <optional>

#include "core/base/random.hpp"
#include "net/netem/queue.hpp"

namespace kestrel::netem {

// The IPv4 and UDP headers, which take airtime too.
constexpr std::uint32_t kHeaderBytes = 28;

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

// A path that stands still now and then and keeps its packets in order, as a busy host or a radio with time slots does.
struct Stalls {
  Duration longest{};  // one begins every twice this, and lasts a uniform share of it
  std::uint64_t seed = 0;

  // When a packet that comes at `at` can go on.
  [[nodiscard]] Time release(Time at) const;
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
  Queue queue_;
  Loss loss_;
  Delay delay_;
  Random random_;
};

}  // namespace kestrel::netem
