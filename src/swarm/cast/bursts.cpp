#include "swarm/cast/bursts.hpp"

namespace kestrel::cast {
namespace {

constexpr std::size_t kHeardKept = 9;

Duration phase(Duration since, Duration period) { return (since % period + period) % period; }

}  // namespace

// Losses and queues only make a member's word late, so the one that the others follow most closely is right.
void Bursts::on_began(Time at) {
  if (period_ == 0s) return;
  heard_.push_back(at);
  if (heard_.size() > kHeardKept) heard_.pop_front();
  Duration least = Duration::max();
  for (const Time one : heard_) {
    Duration lateness{};
    for (const Time other : heard_) lateness += phase(other - one, period_);
    if (lateness < least) least = lateness, began_at_ = one;
  }
}

Time Bursts::free_at(Time now) const {
  return period_ == 0s ? now : now + std::max<Duration>(length_ - phase(now - began_at_, period_), 0s);
}

}  // namespace kestrel::cast
