#include "swarm/site/standby.hpp"

namespace kestrel::site {
namespace {

constexpr Duration kQueueMin = 16ms, kWordLasts = 1s, kPassGap = 100ms, kPauseMax = 2min;
constexpr double kStreakMin = 300, kStreakLossMax = 0.005, kOvertaken = 6, kStreakRatio = 25, kGapPerRun = 3,
                 kRunMemory = 10'000;

}  // namespace

void Standby::add_hearing(const wire::Neighbour::Hearing& more) {
  streak_ = {streak_.sent + more.sent, streak_.heard + more.heard};
  own_run_ = std::max(own_run_ * std::exp(-more.heard / kRunMemory), more.sent - more.heard);
  // It is proof only while the others are losing.
  if (loss_gap_ == 0 || streak_.sent - streak_.heard > kOvertaken + kStreakLossMax * streak_.sent) streak_ = {};
}

bool Standby::claims_office(Time now) {
  if (!is_wired() || now < claim_due_) return false;
  claim_due_ = now + (claim_gap_ = std::min<Duration>(4 * claim_gap_, kPauseMax));
  return true;
}

void Standby::review(Time now, wire::Neighbour& outsider, wire::Neighbour* mate, bool hears_well) {
  // Where runs of loss are long, so are the gaps between them.
  const double by_luck = std::max(loss_gap_, kGapPerRun * own_run_);
  if (loss_gap_ > 0 && streak_.heard > std::max(kStreakMin, kStreakRatio * by_luck)) passes_ = kPasses;
  const bool telling = hears_well && !is_wired() && now - told_at_ < kWordLasts && rtt_ - rtt_min_ > kQueueMin;
  if (asked_at_ == kNever) {
    if (!telling || now < due_) return;
    for (wire::Neighbour* asked : {&outsider, mate}) {
      if (asked != nullptr) asked->tell(wire::PingNote{}), asked->report_soon(1);
    }
    asked_at_ = now;
    return;
  }
  if (outsider.path().timed_at() <= asked_at_ || outsider.notes().unconfirmed()) return;
  asked_at_ = kNever;
  if (!telling) return;
  passes_ = 2 * outsider.path().rtt_latest() < rtt_ + rtt_min_ ? passes_ + 1 : 0;
  const bool queued_inside =
      mate == nullptr || 3 * (mate->path().rtt_latest() - mate->path().rtt_min()) > rtt_ - rtt_min_;
  met_inside_ = passes_ == 0 ? 0 : met_inside_ + (queued_inside ? 1 : 0);
  if (passes_ >= kPasses && 2 * met_inside_ < passes_) passes_ = met_inside_ = 0;
  if (passes_ == 0) pause_ = std::min(2 * pause_, kPauseMax);
  due_ = now + (passes_ > 0 ? kPassGap : pause_);
}

}  // namespace kestrel::site
