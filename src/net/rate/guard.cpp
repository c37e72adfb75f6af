#include "net/rate/guard.hpp"

namespace kestrel::rate {
namespace {

constexpr double kGuardedRateMin = 300 * kPacketBytes;  // no guard takes less for a flood
constexpr Duration kOutageMin = 3s, kTripsWithin = 5s;  // of the data's beginning to come that fast
constexpr double kCut = 1 / 3.;
constexpr Duration kHoldFirst = 1min, kHoldMax = 1h;

}  // namespace

// One such outage may be chance. So may two, which then cost a minute at a lower rate.
void Guard::on_datagram(Time now, double through) {
  const Time last = std::exchange(heard_at_, now);
  if (now - last > kOutageMin && through_ > kGuardedRateMin && last - fast_since_ < kTripsWithin && ++trips_ >= 2) {
    rate_ = kCut * through_;
    hold_ = std::clamp(4 * hold_, kHoldFirst, kHoldMax);
    holds_until_ = now + hold_;
  }
  if (now - last > kOutageMin) fast_since_ = kNever;
  through_ = now - last > kOutageMin ? 0 : through;
  if (through_ <= kGuardedRateMin) return;
  fast_since_ = std::min(fast_since_, now);
  if (now - fast_since_ >= kTripsWithin) trips_ = 0;
}

}  // namespace kestrel::rate
