#include "net/netem/link.hpp"

#include <algorithm>

namespace kestrel::netem {

void Loss::set(double share, double burst) {
  share_ = share;
  if (share <= 0 || share >= 1 || burst <= 1) {
    after_delivery_ = after_loss_ = share;
    return;
  }
  // A high share forces longer runs than `burst`, since at least one packet gets through between two runs.
  const double recovery = std::min(1 / burst, (1 - share) / share);
  after_loss_ = 1 - recovery;
  after_delivery_ = recovery * share / (1 - share);
}

Duration Delay::draw(Random& random) const {
  if (jitter <= Duration{}) return fixed;
  return fixed + Duration{random.below(static_cast<std::uint64_t>(jitter.count()) + 1)};
}

void Link::set(const LinkConfig& config) {
  byte_time_ = byte_time(config.bits_per_second);
  depth_ = std::max<ExactTime>(config.queue, kDepthPacketsMin * (kFullPacketBytes * byte_time_));
  loss_.set(config.loss, config.burst);
  delay_ = config.delay;
}

std::optional<Time> Link::carry(Time now, std::uint32_t bytes) {
  Time sent = now;
  if (byte_time_ > ExactTime{}) {
    const ExactTime turn = std::max<ExactTime>(now.time_since_epoch(), busy_until_);
    if (turn + std::min<std::uint32_t>(bytes, kFullPacketBytes) * byte_time_ - now.time_since_epoch() > depth_)
      return std::nullopt;
    busy_until_ = turn + bytes * byte_time_;
    sent = Time{std::chrono::ceil<Duration>(busy_until_)};
  }
  if (loss_.strikes(random_)) return std::nullopt;
  return sent + delay_.draw(random_);
}

}  // namespace kestrel::netem
