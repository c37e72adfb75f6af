#include "net/rate/plateau.hpp"

#include "net/rate/tuning.hpp"

namespace kestrel::rate {

std::optional<Plateau::Finding> Plateau::update(const Reading& reading, bool flooded, bool competing) {
  const double rate = std::max(reading.sent, kRateMin);
  window_ = {window_.rounds + reading.elapsed / std::max(reading.round, kPlateauRoundMin),
             std::min(window_.least, reading.queue), std::max(window_.most, reading.queue),
             window_.rate > 0 ? window_.rate : rate};
  rate_peak_ = std::max(rate_peak_, std::min(rate, reading.through));
  if (window_.rounds < kPlateauRounds) return std::nullopt;
  const Window seen = std::exchange(window_, {});
  if (reading.queue < seen.most / 2) return *this = {}, std::nullopt;  // it has answered
  // A rate that can fall no further must not wait for that.
  const double fall = rate < 2 * kRateMin ? 1 : std::log2(seen.rate / rate);
  halvings_ = std::max(0.0, kHalvingsKept * halvings_ + fall);
  const double telling = std::max(0.0, halvings_ - (flooded ? kFloodHalvings : 0));
  // The packet behind a lost one waits for that one's turn too.
  const double spread = seen.most - seen.least - kPacketBytes / std::max(reading.link, rate);
  const double creep = std::abs(seen.least - std::exchange(last_least_, seen.least));
  // A rival's queue ignores any number of halvings too, so only its moving tells it from the path.
  const double leeway = competing && !reading.jittery ? 0 : std::min(kWanderShare * telling * telling, 0.5);
  const double wander = kStillDelay + leeway * seen.least;
  if (telling > kHalvingsMin && std::max(spread, creep) < wander) return Finding{seen.least, rate_peak_};

  // TCP's queue can be as smooth, but it creeps.
  const bool still = spread < wander + 2 * kStillDelay && creep < (reading.jittery ? 4 : 1) * kStillCreep;
  still_ = still && reading.through < 0.8 * reading.link ? still_ + 1 : 0;
  limit_ = still_ >= 2 ? rate / 2 : kUnlimited;
  if (fall <= 0) rate_peak_ = (rate_peak_ + rate) / 2;
  return std::nullopt;
}

}  // namespace kestrel::rate
