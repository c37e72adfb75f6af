#include "net/rate/guard.hpp"

#include <array>

namespace kestrel::rate {
namespace {

constexpr double kGuardedRateMin = 300 * kPacketBytes;  // no guard takes less for a flood
constexpr Duration kOutageMin = 3s, kTripsWithin = 5s;  // of the data's beginning to come that fast
constexpr double kCut = 1 / 3.;
constexpr std::array<Duration, 4> kHolds{20s, 20s, 80s, 5min};

}  // namespace

// Any number of outages may be chance. Only a link that is sound for a whole hold, and fails each time that ends, shows
// that the rate is the cause.
void Guard::on_datagram(Time now, double through, bool awaited) {
  const Time last = std::exchange(heard_at_, now);
  const bool outage = now - last > kOutageMin, held = last < holds_until_;
  const bool tripped = outage && awaited && through_ > kGuardedRateMin && last - fast_since_ < kTripsWithin;
  if (tripped && ++trips_ >= 2) {
    rate_ = kCut * through_;
    if (!held && trips_ > 2) proofs_ = std::min<int>(proofs_ + 1, kHolds.size() - 1);
  }
  if (tripped ? trips_ >= 2 : outage && awaited && held) holds_until_ = now + kHolds.at(proofs_);
  const bool free = now >= holds_until_;
  if (outage || (held && free)) fast_since_ = kNever;
  through_ = outage ? 0 : through;
  if (through_ <= kGuardedRateMin) return;
  fast_since_ = std::min(fast_since_, now);
  if (free && now - fast_since_ >= kTripsWithin) trips_ = proofs_ = 0;
}

}  // namespace kestrel::rate
