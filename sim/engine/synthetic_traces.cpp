#include "sim/engine/synthetic_traces.hpp"

#include <cmath>

#include "core/base/random.hpp"

namespace kestrel::sim {

namespace {

using netem::Trace;

constexpr Duration kLength = 2min;
constexpr double kPacketsEachStep = 100;  // at a factor of 1. Only the shape counts

double between(double low, double high, Random& random) { return low + (high - low) * random.uniform(); }

// A factor whose logarithm wanders about zero with this deviation, and forgets its past in about `memory`.
class Wander {
 public:
  Wander(double deviation, Duration memory)
      : kept_(std::exp(-to_seconds(Trace::kRateStep) / to_seconds(memory))),
        push_(deviation * std::sqrt(3 * (1 - kept_ * kept_))) {}

  double step(Random& random) { return std::exp(level_ = kept_ * level_ + between(-push_, push_, random)); }

 private:
  double kept_, push_, level_ = 0;
};

}  // namespace

Trace cellular_trace() {
  constexpr double kScheduledShare = 0.6;  // of the steps, in which the cell serves this user
  Random random(1);
  Wander coverage(0.45, 8s);
  Wander fading(0.3, 200ms);
  std::vector<std::uint32_t> packets(kLength / Trace::kRateStep);
  for (std::uint32_t& count : packets) {
    const double slow = coverage.step(random);
    const double factor = slow * fading.step(random);
    if (random.chance(kScheduledShare)) count = std::lround(kPacketsEachStep * factor);
  }
  return {packets, {}};
}

Trace low_orbit_trace() {
  constexpr Duration kPass = 15s, kHandover = 50ms;
  Random random(2);
  Wander load(0.15, 500ms);
  std::vector<std::uint32_t> packets;
  std::vector<Duration> delays;
  for (int pass = 0; pass < kLength / kPass; ++pass) {
    const double factor = between(0.6, 1.4, random);
    const double delay_ms = between(8, 20, random);
    for (Duration time{}; time < kPass; time += Trace::kRateStep) {
      packets.push_back(time < kHandover ? 0 : std::lround(kPacketsEachStep * factor * load.step(random)));
      if (time % Trace::kDelayStep != Duration{}) continue;
      delays.push_back(from_seconds((delay_ms + between(0, time < 2 * kHandover ? 45 : 6, random)) / 1e3));
    }
  }
  return {packets, std::move(delays)};
}

}  // namespace kestrel::sim
