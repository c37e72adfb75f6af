#include "rate/controller.hpp"

namespace kestrel::rate {
namespace {

constexpr double kThinRate = 40 * kPacketBytes;
constexpr double kMarginMin = 0.002;
constexpr int kSpellsMax = 3;
constexpr double kRivalGoneAfter = 4;

}  // namespace

int Controller::batch() const {
  if (ceiling_.stands()) return 2;  // the fewest that show skew
  if (state_ != State::start && capacity_ < kThinRate) return 1;
  return 2 * static_cast<int>(std::clamp(kBatchTime * budget() / kPacketBytes / 2, 1.0, Feedback::kBatchMax / 2.0));
}

double Controller::target() const {
  const double own = std::max(latest_.through, kRateMin);
  const double packets = kPacketBytes / std::max(own, latest_.link) + kTargetPackets * kPacketBytes / own;
  return std::min(packets + std::min(kTargetTime + kTargetSpread * spread_, margin_max_), kTargetMax);
}

std::optional<double> Controller::update(const Reading& reading, bool wanted) {
  latest_ = reading;
  binding_ = wanted && reading.sent > 0.8 * std::min(capacity_, budget());
  observe();
  watch_overflow();
  if (state_ == State::drain) return drain();
  if (state_ == State::compete) return compete();
  state_ == State::start ? start(wanted) : cruise();
  return std::nullopt;
}

void Controller::observe() {
  const double elapsed = latest_.elapsed, queue = latest_.queue, link = latest_.link;
  clock_ += elapsed;
  if (empty()) empty_at_ = clock_;
  margin_max_ = std::min(kTargetMax, margin_max_ * std::exp(elapsed / kShortQueueMemory));
  spell_.queue_min = std::min(spell_.queue_min, queue);
  spell_.queue_max = std::max(spell_.queue_max, queue);
  queue_peak_ = std::max(queue, queue_peak_ * std::exp(-elapsed / latest_.round));
  if (link_ > 0) smooth(link_doubt_, std::min(std::abs(link / link_ - 1), 1.0), elapsed, 2);
  if (!latest_.spaced()) return;
  const double step = std::min(elapsed, 0.05);
  link_ = state_ == State::start || link_ == 0 ? link : link_ * std::exp(link > link_ ? step : -step);
}

void Controller::enter(State state) {
  state_ = state;
  busy_at_ = kept_up_at_ = clock_;
  spell_ = {clock_, latest_.queue, latest_.queue, latest_.queue, capacity_};
}

// ---- Steering by the queue ----

void Controller::start(bool wanted) {
  ramp_.update(latest_, binding_, empty());
  capacity_ = ramp_.capacity();
  rate_ = ramp_.rate();
  empty_at_ = clock_;
  if (latest_.queue <= target() || latest_.through == 0 || !ramp_.under_way()) return;
  // A short queue that these flows cannot have made is at their other ends.
  const bool filling = wanted && latest_.sent > std::max(rate_ / 4, 1.1 * latest_.through);
  if (!binding_ && !filling && latest_.queue < 8 * target()) return;
  capacity_ = std::clamp(1.5 * latest_.through, kRateMin, std::max(capacity_, kRateMin));
  enter(State::cruise);
}

void Controller::follow_capacity() {
  if (clock_ < deaf_until_) return;
  const double elapsed = latest_.elapsed, through = latest_.through;
  if (queued()) {
    // What comes out of a queue is its link's capacity. But unless the budget is what limits the flows, the queue is
    // more likely at their other ends.
    const bool ours = binding_ || through > capacity_ || latest_.queue > 3 * target();
    const double change = std::min(std::abs(through / capacity_ - 1), 0.5);
    if (ours && spell_.unanswered == 0) smooth(spread_, change, elapsed, std::max(2.0, 8 * latest_.round));
    smooth(capacity_, std::max(through, kRateMin), elapsed, (ours ? 0.5 : 4) * (latest_.round - latest_.queue));
    idle_rounds_ = 0;
    return;
  }
  capacity_ = std::max(capacity_, through);
  idle_rounds_ = std::max(0.0, idle_rounds_ + (binding_ ? 1 : -0.5) * elapsed / latest_.round);
  // A downlink with few parents may have taken their queues for its own.
  const bool mistaken = end_ == End::downlink && knows_link() && !ceiling_.stands() && capacity_ < 0.9 * link_;
  if (mistaken && latest_.sent > 0.4 * capacity_) capacity_ *= std::exp(elapsed / kRecoveryTime);
}

double Controller::gain_towards(double goal) const {
  return 1 + std::clamp((goal - latest_.queue) / (kDamping * latest_.round), -0.7, 0.5);
}

void Controller::cruise() {
  follow_capacity();
  rate_ = capacity_ * (gain_towards(target()) + std::min(kGrowth * idle_rounds_ * idle_rounds_, 1.0));
  if (latest_.queue > 2 * target() || stale()) enter(State::drain);
}

std::optional<double> Controller::drain() {
  follow_capacity();
  rate_ = capacity_ * gain_towards(stale() ? -target() : target());
  if (spell_.unanswered > 0) rate_ = std::min(rate_, spell_.capacity * (1 - 0.03 * std::exp2(spell_.unanswered)));
  if (stale() ? empty() : latest_.queue < target()) {
    enter(State::cruise);
  } else if (clock_ - spell_.began > (latest_.queue < 2 * target() ? 4 : 2) * latest_.round) {
    return end_spell();
  }
  return std::nullopt;
}

// A queue that does not answer is overflowing, or is someone else's, or is no queue but a longer path.
std::optional<double> Controller::end_spell() {
  const double queue = latest_.queue;
  if (queue < target()) {
    empty_at_ = clock_;
    enter(State::cruise);
    return std::nullopt;
  }
  if (queue < 0.8 * spell_.queue || latest_.through > 1.05 * latest_.sent) {
    enter(State::drain);
    return std::nullopt;
  }
  if (spell_.unanswered++ == 0) spell_.capacity = std::min(spell_.capacity, 1.2 * capacity_);
  spell_.began = clock_;
  spell_.queue = queue;
  if ((spell_.unanswered > 1 || queue > 0.3) && try_to_compete()) return std::nullopt;
  if (spell_.unanswered <= kSpellsMax) return std::nullopt;
  const bool flat = spell_.queue_max - spell_.queue_min < std::max(queue / 4, target());
  if (!flat || clock_ - cut_at_ < 8 * latest_.round) {
    enter(State::drain);
    return std::nullopt;
  }
  capacity_ = spell_.capacity;
  empty_at_ = clock_;
  enter(State::cruise);
  return queue;
}

// ---- Beside TCP ----

bool Controller::try_to_compete() {
  const bool squeezed = capacity_ < (spell_.unanswered > 1 ? 0.85 : 0.8 * kShareBesideTcp) * link_;
  if (!squeezed || !knows_link() || !overflow_.link_is_clean()) return false;
  ceiling_.lift();
  trial_.reset();
  enter(State::compete);
  return true;
}

std::optional<double> Controller::compete() {
  // A rival's queue moves when this rate does. So the rate alternates, and delay that takes no notice is the path's.
  std::optional<double> delay;
  const double queue = latest_.queue;
  if (clock_ - spell_.began > std::max(2.0, 3 * latest_.round)) {
    if (binding_ && spell_.queue_max - spell_.queue_min < target() / 2) delay = queue;
    spell_ = {clock_, queue, queue, queue, capacity_};
    yielding_ = !yielding_;
  }
  capacity_ = rate_ = kShareBesideTcp * link_ * (yielding_ ? 0.85 : 1);
  if (queue > target()) busy_at_ = clock_;
  if (latest_.through > 0.85 * latest_.sent) kept_up_at_ = clock_;
  // The link has then slowed, or a crowd shares it.
  const bool lags = clock_ - kept_up_at_ > latest_.round;
  if (!delay && !lags && clock_ - busy_at_ < kRivalGoneAfter) return std::nullopt;
  if (lags) capacity_ = std::max(latest_.through, kRateMin);
  overflow_.restart();
  empty_at_ = clock_;
  enter(State::cruise);
  return delay;
}

// ---- Overflow ----

void Controller::watch_overflow() {
  if (clock_ < deaf_until_) return;
  overflow_.add(latest_.fresh);
  if (state_ == State::compete) return;
  if (!trial_) ceiling_.age(latest_.elapsed, latest_.fresh.all.settled);
  if (const auto share = overflow_.by_skew()) {
    // Early on, one overloaded parent may be all that is heard. A link that the ramp has overrun shows it again.
    const bool mild = state_ == State::start && end_ == End::downlink && *share > 0.8;
    if (mild && !std::exchange(warned_, true)) return overflow_.restart();
    trial_.reset();
    cut(*share);
  } else if (trial_) {
    judge_trial(*trial_);
  } else if (end_ == End::downlink) {  // an uplink's children each have their own loss, so its total says nothing
    watch_shortfall();
  }
}

void Controller::watch_shortfall() {
  const auto share = overflow_.by_shortfall(latest_.through / kPacketBytes);
  if (!share) return;
  // Loss that comes with the link far from full is likely its own.
  const bool idle = state_ != State::start && latest_.sent < capacity_ / 2 && !ceiling_.stands();
  if (idle && overflow_.expect_less()) return;
  trial_ = Trial{capacity_, margin_max_, state_ == State::start};
  cut(*share);
}

void Controller::judge_trial(Trial& trial) {
  if (clock_ - deaf_until_ < kTrialTime) return;
  if (!overflow_.cut_helped()) {
    // In a crowd, a cut helps only once most have cut far enough.
    if (overflow_.seems_flooded() && !std::exchange(trial.repeated, true)) return cut(kFloodCut);
    overflow_.accept_loss();
    ceiling_.lift();
    capacity_ = trial.capacity;
    margin_max_ = trial.margin_max;
    if (trial.starting) enter(State::start);
  }
  trial_.reset();
}

void Controller::cut(double share) {
  overflow_.restart();
  // The parents may not yet have heard of the last cut.
  const double offered = ceiling_.stands() ? std::min(latest_.through, budget()) : latest_.through;
  capacity_ = std::max(share * offered, kRateMin);
  cut_at_ = clock_;
  deaf_until_ = clock_ + latest_.round + kFeedbackDelay;  // what is on its way was sent before the cut
  idle_rounds_ = 0;
  if (state_ == State::start) enter(State::cruise);
  if (queue_peak_ > target() && try_to_compete()) return;
  // Steering can see a queue this long, and needs no ceiling.
  if (queue_peak_ > 2 * target() && spell_.unanswered == 0) return trial_.reset();
  margin_max_ = std::max(kMarginMin, kShortQueueShare * std::min(queue_peak_, target()));
  ceiling_.set(capacity_, share);
}

}  // namespace kestrel::rate
