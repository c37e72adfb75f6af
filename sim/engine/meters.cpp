#include "sim/engine/meters.hpp"

#include <bit>
#include <numeric>

namespace kestrel::sim {

// Buckets are floating-point numbers with four bits after the leading one.
void DelayHistogram::add(Duration delay) {
  const auto value = static_cast<std::uint64_t>(delay.count());
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - 5);
  ++counts_[std::min(counts_.size() - 1, shift * 16 + (value >> shift))];
}

DelayHistogram& DelayHistogram::operator+=(const DelayHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus{});
  return *this;
}

Duration DelayHistogram::quantile(double share) const {
  double left = share * std::reduce(counts_.begin(), counts_.end());
  std::int64_t bucket = 0;
  for (; counts_[bucket] < left; ++bucket) left -= counts_[bucket];
  if (bucket < 32) return Duration{bucket};
  return Duration{(33 + bucket % 16 * 2) << (bucket / 16 - 2)};
}

Traffic& Traffic::operator+=(const Traffic& other) {
  packets += other.packets;
  bytes += other.bytes;
  dropped_bytes += other.dropped_bytes;
  lost_bytes += other.lost_bytes;
  waited += other.waited;
  return *this;
}

bool MeteredQueue::pass(Datagram& datagram, double own_bits_per_second, Duration own_room) {
  const auto passage = datagram.wire_bytes > mtu
                           ? std::nullopt
                           : queue_.admit(datagram.at, datagram.wire_bytes, own_bits_per_second, own_room);
  if (!passage) {
    traffic.dropped_bytes += datagram.wire_bytes;
    return false;
  }
  ++traffic.packets;
  traffic.bytes += datagram.wire_bytes;
  traffic.waited += passage->wait;
  waits.add(passage->wait);
  datagram.queued += passage->wait;
  datagram.at = passage->left;
  return true;
}

bool MeteredQueue::survives(const Datagram& datagram, netem::Loss& loss, Random& random) {
  if (!loss.strikes(random)) return true;
  traffic.lost_bytes += datagram.wire_bytes;
  return false;
}

double MeteredQueue::bits_sent(Time now) const {
  return 8.0 * traffic.bytes - to_seconds(queue_.backlog(now)) * queue_.bits_per_second();
}

}  // namespace kestrel::sim
