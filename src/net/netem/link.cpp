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

Time Stalls::release(Time at) const {
  if (longest <= Duration{}) return at;
  const Duration period = 2 * longest;
  Random of_path(seed);
  const Duration shifted = at.time_since_epoch() + Delay{.jitter = period}.draw(of_path);
  Random of_period(of_path.next() ^ static_cast<std::uint64_t>(shifted / period));
  const Duration length = Delay{.jitter = longest}.draw(of_period);
  return at + std::max(Duration{}, length - shifted % period);
}

void Link::set(const LinkConfig& config) {
  queue_.set({.bits_per_second = config.bits_per_second, .depth = config.queue});
  loss_.set(config.loss, config.burst);
  delay_ = config.delay;
}

std::optional<Time> Link::carry(Time now, std::uint32_t bytes) {
  const std::optional<Time> sent = queue_.pass(now, bytes);
  if (!sent || loss_.strikes(random_)) return std::nullopt;
  return *sent + delay_.draw(random_);
}

}  // namespace kestrel::netem
