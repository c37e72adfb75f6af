#include "net/rate/overflow.hpp"

#include "net/rate/tuning.hpp"

namespace kestrel::rate {
namespace {

constexpr double kExcessMin = 0.01;   // less is not worth a cut
constexpr double kSurvivalMin = 0.2;  // a link that loses more is taken for flooded
constexpr double kCleanSurvival = 0.88, kSpotlessSurvival = 0.95;
constexpr double kBlockPackets = 64, kBlockKept = 0.98;
// Jitter smears one burst into scattered losses, so a shortfall must last this long, or this many packets.
constexpr double kProofSeconds = 0.15, kProofPackets = 2000;
constexpr double kFloodPackets = 1000, kFloodGaps = 10;  // which a brief outage does not make

double deviations_of_skew(const Counts& counts) { return counts.skew / std::sqrt(counts.skew_squared + 1); }

// The flows with the least skew. What overflows here does so for them too. If only others show it, their other ends
// are to blame.
Counts better_half(FlowCounts counts) {
  std::ranges::stable_sort(counts.flows, {},
                           [](const auto& flow) { return flow.counts.skew / (flow.counts.settled + 1); });
  Counts half;
  for (const auto& flow : counts.flows) {
    const double enough = &flow == &counts.flows.back() ? 0.1 : 0.4;
    if (half.settled < enough * counts.all.settled) half.add(flow.counts);
  }
  return half;
}

}  // namespace

// Until a link has shown better, or cuts have not helped, it is presumed to be no worse than a bad radio.
OverflowDetector::OverflowDetector()
    : best_{.sum = {.all = {.settled = 4000, .received = 4000 * kPresumedSurvival}}, .weights_squared = 4000} {}

void OverflowDetector::Window::add(const FlowCounts& fresh) {
  const double kept = std::exp(-fresh.all.settled / packets);
  sum.fade(kept);
  for (const auto& [id, counts] : fresh.flows) sum.add(id, counts);
  weights_squared = kept * kept * weights_squared + fresh.all.settled;
}

double OverflowDetector::Window::run_on_variance() const {
  return (std::max(0.0, run_on() * (1 - run_on())) + 2 / size()) / (size() * survival());
}

double OverflowDetector::survival_variance(const Window& window) const {
  return (noise_sum_ / noise_count_ + 1 / window.size()) / window.size();
}

void OverflowDetector::add(const FlowCounts& fresh) {
  for (Window& window : windows_) window.add(fresh);
  history_.add(fresh);
  block_.add(fresh.all);
  if (block_.settled >= kBlockPackets) {
    const double survival = block_.received / block_.settled;
    if (const auto last = std::exchange(last_block_, survival)) {
      noise_sum_ = kBlockKept * noise_sum_ + (survival - *last) * (survival - *last) * block_.settled / 2;
      noise_count_ = kBlockKept * noise_count_ + 1;
    }
    block_ = {};
  }
  const auto surely = [&](const Window& window) {
    return window.survival() - 2.5 * std::sqrt(survival_variance(window));
  };
  if (surely(windows_.back()) > surely(best_)) best_ = windows_.back();
}

void OverflowDetector::restart() {
  for (Window& window : windows_) window = {window.packets};
}

std::optional<double> OverflowDetector::by_skew() const {
  for (const Window& window : windows_) {
    const Counts& sum = window.sum.all;
    if (deviations_of_skew(sum) <= kSkewAlarm || deviations_of_skew(better_half(window.sum)) < kCommonSkewAlarm)
      continue;
    const double excess = kSkewGain * sum.skew / (sum.received + sum.skew + 1);
    // Skew understates a flood, of which the shortfall is the better measure.
    const double seen = std::max(window.run_on(), window.survival()) + std::sqrt(window.run_on_variance());
    // On a link that loses next to nothing itself, even the least overflow starves TCP.
    if (excess > kExcessMin || best_.survival() > kSpotlessSurvival)
      return std::clamp(std::min(1 - excess, seen / best_.survival()), 0.2, 1.0);
  }
  return std::nullopt;
}

std::optional<double> OverflowDetector::by_shortfall(double packets_per_second) {
  for (const Window& window : windows_) {
    if (window.sum.all.settled < std::min(kProofSeconds * packets_per_second, kProofPackets)) continue;
    // What a policer lets through of a great flood comes in runs too.
    const bool flood =
        window.packets >= kFloodPackets && window.sum.all.gaps > kFloodGaps && window.survival() < kSurvivalInFlood;
    const double seen = flood ? window.survival() : std::max(window.run_on(), window.survival()),
                 variance = window.run_on_variance();
    const double by_best = best_.survival() - kShortfallAlarm * std::sqrt(variance + survival_variance(best_));
    if (seen > std::max(by_best, kSurvivalMin - 2 * std::sqrt(variance)) - kExcessMin) continue;
    alarming_survival_ = window.survival();
    return std::clamp(std::max(window.survival(), 0.8 * seen) / best_.survival(), 0.1, 0.95);
  }
  return std::nullopt;
}

double OverflowDetector::share_taken() const {
  return (windows_.back().survival() + std::sqrt(survival_variance(windows_.back()))) / best_.survival();
}

// One cut may leave a great flood far from its end.
bool OverflowDetector::cut_helped() const {
  return windows_.back().survival() > std::min((alarming_survival_ + best_.survival()) / 2, 2 * alarming_survival_);
}

bool OverflowDetector::seems_flooded() const { return windows_.back().sum.all.settled > 10 && survival() < 0.5; }

bool OverflowDetector::expect_less() {
  if (best_.survival() <= OverflowDetector().best_.survival()) return false;
  *this = {};
  return true;
}

bool OverflowDetector::link_is_clean() const {
  const Counts& all = history_.sum.all;
  const double lately = (all.received + all.skew) / (all.settled + 1);
  // A queue drops only the end of a batch at a time. Between longer runs, any link seems clean.
  const bool by_queue = all.settled - all.received <= kRivalLossMax * kBatchPacketsMax * all.gaps;
  return lately > kCleanSurvival || (best_.survival() > kCleanSurvival && lately > 1 - kRivalLossMax && by_queue);
}

}  // namespace kestrel::rate
