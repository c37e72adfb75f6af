#include "swarm/site/challenges.hpp"

#include <algorithm>
#include <cassert>
#include <cmath>

namespace kestrel::site {
namespace {

constexpr double kGainMin = 1.2;  // a challenger has only about half of a shared link, and shows half of its advantage
constexpr double kSlowedDown = 0.5;
constexpr std::uint64_t kBackOff = 4, kLooksWithoutReason = 16;

}  // namespace

void Challenges::restart(Time now) {
  looked_at_ = now;
  looks_ = 0;
  due_after_looks_ = 1;
  best_seen_ = 0;
}

Challenges::Due Challenges::due(Time now, const Reading& reading) {
  // A gateway that has been steady and then fades is looked at at once. A rate that is still falling is left to settle.
  const bool slowed = reading.total() < kSlowedDown * best_seen_;
  if (now - looked_at_ < reading.patience && !(slowed && looks_ > 1)) return Due::no;
  if (slowed) restart(now);
  looked_at_ = now;
  best_seen_ = std::max(best_seen_, std::floor(reading.total()));
  if (++looks_ < due_after_looks_) return Due::no;
  due_after_looks_ *= kBackOff;
  return looks_ < kLooksWithoutReason ? Due::if_suspect : Due::yes;
}

bool Challenges::could_win(const Reading& reading) { return reading.uplink > kGainMin * reading.total(); }

void Challenges::start(Time now, const Reading& reading) {
  assert(!running());
  before_ = reading.total();
  ends_at_ = now + reading.patience;
}

Challenges::Result Challenges::review(Time now, const Reading& reading) {
  // It stepped in for a gateway that got nothing, and that one has now been the first to get something.
  const bool overtaken = running() && reading.intake.near > 100 * std::max({before_, reading.intake.far, 100.0});
  if (now < ends_at_ && !overtaken) return Result::none;
  ends_at_ = kNever;
  const bool faster = std::min(reading.total(), reading.uplink) > kGainMin * before_;
  return faster && reading.intake.far > reading.intake.near ? Result::won : Result::lost;
}

}  // namespace kestrel::site
