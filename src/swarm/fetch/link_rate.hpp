// Roughly how fast this peer's link is. It is known from the first handshakes, long before rate control has any data.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "net/rate/intake.hpp"

namespace kestrel::fetch {

class LinkRate {
 public:
  // A datagram cannot follow another sooner than the link takes to carry it.
  void on_datagram(Time now, std::size_t bytes) {
    const Duration gap = std::max<Duration>(now - std::exchange(arrived_at_, now), 1us);
    closest_ = std::max(closest_, static_cast<double>(bytes) / to_seconds(gap));
  }
  // Policers and time slots let datagrams through in clumps, so a link that data has filled counts for more. What that
  // showed fades while the link has room.
  void review(Time now, const rate::Intake& outside) {
    const double elapsed = to_seconds(now - std::exchange(reviewed_at_, now));
    if (outside.starting()) filled_ = rate::kUnlimited;
    if (outside.starting() || outside.through() == 0) return;
    filled_ =
        outside.hunger() < kHungerMax ? outside.capacity() : filled_ * std::exp(std::min(elapsed, 1.0) / kFadeSeconds);
  }

  // Both are in bytes a second, and too low until two datagrams have followed each other closely.
  [[nodiscard]] double proven() const { return std::min(closest_, filled_); }
  // By their spacing alone. No limit until one has come.
  [[nodiscard]] double by_spacing() const { return closest_ > 0 ? closest_ : rate::kUnlimited; }

 private:
  static constexpr double kHungerMax = 0.3, kFadeSeconds = 10;
  double closest_ = 0, filled_ = rate::kUnlimited;
  Time arrived_at_ = kLongAgo, reviewed_at_ = kLongAgo;
};

}  // namespace kestrel::fetch
