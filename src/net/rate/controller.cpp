#include "net/rate/controller.hpp"

namespace kestrel::rate {
namespace {

constexpr double kMistakenLink = 4;

// Handshakes alone can fill so thin an uplink, and a flow that begins in a full queue takes it for the path. One whose
// batches pass faster is only little used, and its loss is its children's.
bool hides_its_queue(End end, const Reading& reading) {
  constexpr double kThinUplink = 50 * kPacketBytes;
  const double shown = reading.spaced() ? reading.link : 0;
  return end == End::uplink && std::max(reading.through, shown) < kThinUplink;
}

}  // namespace

std::optional<double> Controller::update(const Reading& reading, bool wanted) {
  latest_ = reading;
  // The throughput counts what a flooded queue drops.
  if ((queued() || hides_its_queue(end_, reading)) && overflow_.seems_flooded()) {
    const double taken = reading.through * overflow_.survival() / kPresumedSurvival;
    latest_.through = std::min(reading.through, std::max(reading.link, taken));
  }
  binding_ = wanted && reading.sent > 0.8 * std::min(capacity_, budget());
  // A downlink whose parents were all thin has taken their links for its own. It starts again when another shows more.
  // A new flow through time slots does that too, but not for long.
  if (!reading.spaced() || reading.jittery || link_ == 0 || reading.link <= kMistakenLink * link_) agreed_at_ = clock_;
  if (end_ == End::downlink && state_ != State::start && clock_ - agreed_at_ > 2 * reading.round_trip) {
    ceiling_.lift();
    trial_.reset();
    target_ = Target(end_);
    enter(State::start);
    empty_at_ = clock_;
  }
  observe();
  watch_overflow();
  if (state_ == State::cruise || state_ == State::drain) {
    adapt_margin();
    watch_rival();
  }
  if (state_ == State::start) return start(wanted), std::nullopt;
  state_ == State::compete ? compete() : (state_ == State::drain ? drain() : cruise());
  return watch_delay();
}

void Controller::observe() {
  const double elapsed = latest_.elapsed, queue = latest_.queue, link = latest_.link;
  clock_ += elapsed;
  smooth(carried_, latest_.through, elapsed, 2 * latest_.round);
  carried_peak_ = std::max(carried_, carried_peak_ * std::exp(-elapsed / kPeakMemory));
  target_.observe(latest_, overflow_.link_is_clean());
  if (empty()) empty_at_ = clock_;
  if (!ceiling_.stands() || queued()) target_.widen(elapsed);
  // Time slots can report a flood's drops before its queue. A short target would then pass for full at any rate.
  if (!latest_.spaced() && target_.narrowed() && queue > kTargetMax) target_.widen(kUnlimited);
  queue_peak_ = std::max(queue, queue_peak_ * std::exp(-elapsed / latest_.round));
  if (link_ > 0) smooth(link_agreement_, std::abs(link / link_ - 1) < kSteadyLink ? 1 : 0, elapsed, 2);
  if (!latest_.spaced()) return;
  const double step = std::min(elapsed, 0.05);
  link_ = state_ == State::start || link_ == 0 ? link : link_ * std::exp(link > link_ ? step : -step / 3);
}

void Controller::enter(State state) {
  state_ = state;
  busy_at_ = kept_up_at_ = clock_;
  spell_ = {clock_, latest_.queue, capacity_};
}

// ---- Steering by the queue ----

void Controller::start(bool wanted) {
  ramp_.update(latest_, binding_, empty());
  capacity_ = ramp_.capacity();
  rate_ = ramp_.rate();
  if (latest_.queue <= 2 * target()) empty_at_ = clock_;
  if (latest_.queue <= target() || latest_.through == 0) return;
  const bool telling = ramp_.under_way() || !latest_.shared();  // a first page may lose half by chance
  if (telling && latest_.queue > 2 * target() && overflow_.seems_flooded()) return cut(overflow_.survival());
  // A short queue that these flows cannot have made is at their other ends, unless it lasts.
  const bool filling = wanted && latest_.sent > std::max(rate_ / 4, 1.1 * latest_.through);
  const bool ours = ramp_.under_way() && (binding_ || filling || latest_.queue > 8 * target());
  if (!ours && clock_ - empty_at_ < std::min(kStartPatience * latest_.round, kStartPatienceMax)) return;
  // The throughput lags a rising rate, but one of a few packets a second has had time to settle.
  const double unseen = std::max(0.0, latest_.through - 10 * kPacketBytes) / 2;
  capacity_ = std::clamp(latest_.through + unseen, kRateMin, std::max(capacity_, kRateMin));
  enter(State::cruise);
}

// The queue must be long enough that the link seldom runs dry, and no shorter than what others keep there.
void Controller::adapt_margin() {
  if (latest_.queue <= target()) under_target_at_ = clock_;
  if (!binding_) return;
  // After a round or so, an empty queue says that the capacity has grown, and nothing about the margin.
  const bool dry = state_ == State::cruise && latest_.queue < kDryQueue && idle_rounds_ < 1;
  const bool others = !latest_.filled() && !latest_.jittery;
  const bool outbid = others && clock_ - under_target_at_ > kOutbidRounds * latest_.round;
  const bool starved = others && queued() && carried_ < carried_peak_ / 2;
  target_.adapt(latest_.elapsed / latest_.round, dry || outbid || starved);
}

void Controller::follow_capacity() {
  if (clock_ < deaf_until_) return;
  const double elapsed = latest_.elapsed, through = latest_.through;
  if (queued()) {
    // What comes out of a queue is its link's capacity. But unless the budget is what limits the flows, the queue is
    // more likely at their other ends.
    const bool ours = binding_ || through > capacity_ || latest_.queue > 3 * target();
    smooth(capacity_, std::max(through, kRateMin), elapsed, (ours ? 0.5 : 4) * (latest_.round - latest_.queue));
    // A real queue would soon reach the target. One that stays short of it is noise, or at the other ends.
    if (binding_ && latest_.queue < 0.75 * target()) idle_rounds_ += 0.5 * elapsed / latest_.round;
    if (latest_.queue > target()) idle_rounds_ = 0;
    return;
  }
  capacity_ = std::max(capacity_, through);
  idle_rounds_ = std::max(0.0, idle_rounds_ + (binding_ ? 1 : -0.5) * elapsed / latest_.round);
  // A downlink with few parents may have taken their queues for its own, and their drops too.
  const bool wary = target_.narrowed() && (ceiling_.stands() || capacity_ > link_ / 8 || latest_.jittery);
  const bool mistaken = end_ == End::downlink && knows_link() && !wary && capacity_ < 0.9 * link_;
  if (mistaken && latest_.sent > 0.4 * capacity_) capacity_ *= std::exp(elapsed / kRecoveryTime);
}

double Controller::gain_towards(double goal) const {
  const double damping = state_ == State::drain ? kDrainDamping : kDamping;
  return 1 + std::clamp((goal - latest_.queue) / (damping * latest_.round), -0.7, 0.5);
}

void Controller::cruise() {
  follow_capacity();
  const bool may_overflow = target_.narrowed() || (latest_.hides_overflow() && capacity_ > latest_.link_median);
  double growth_max = may_overflow ? kGrowthMaxAfterOverflow : kGrowthMax;
  // Only a shortfall will show the next overflow, and late. Until then the throughput counts what is dropped.
  if (target_.narrowed() && latest_.hides_overflow())
    growth_max = std::min(growth_max, kGrowthInJitter * latest_.round);
  if (latest_.hides_overflow()) capacity_ = std::min(capacity_, std::max(ceiling_.rate(), kRateMin));
  rate_ = capacity_ * (gain_towards(target()) + std::min(kGrowth * idle_rounds_ * idle_rounds_, growth_max));
  if (latest_.queue > 2 * target() || stale()) enter(State::drain);
}

void Controller::drain() {
  follow_capacity();
  rate_ = capacity_ * gain_towards(stale() ? -kDrainDepth : target());
  if (spell_.unanswered > 0)
    rate_ = std::min(rate_, spell_.capacity * (1 - 0.03 * std::exp2(std::min(spell_.unanswered, 4))));
  if (stale() ? empty() : latest_.queue < target()) {
    enter(State::cruise);
  } else if (clock_ - spell_.began > (latest_.queue < 2 * target() ? 4 : 2) * latest_.round) {
    end_spell();
  }
}

// A queue that does not answer is overflowing, or is someone else's, or is no queue at all.
void Controller::end_spell() {
  const double queue = latest_.queue;
  if (queue < target()) {
    empty_at_ = clock_;
    return enter(State::cruise);
  }
  if (queue < 0.8 * spell_.queue || latest_.through > 1.05 * latest_.sent) return enter(State::drain);
  if (spell_.unanswered++ == 0) spell_.capacity = std::min(spell_.capacity, 1.2 * capacity_);
  spell_.began = clock_;
  spell_.queue = queue;
  if (spell_.unanswered > 1 || queue > 0.3) try_to_compete();
}

std::optional<double> Controller::watch_delay() {
  if (empty()) unqueued_survival_ = overflow_.survival();
  // Its test lowers the rate, which raises the target.
  if (!queued() && plateau_.limit() == kUnlimited) return plateau_ = {}, std::nullopt;
  const bool lossier = overflow_.seems_flooded() && overflow_.survival() < 0.8 * unqueued_survival_;
  const auto found =
      plateau_.update(latest_, lossier || clock_ - cut_at_ < 8 * latest_.round, state_ == State::compete);
  rate_ = std::min(rate_, plateau_.limit());
  if (!found) return std::nullopt;
  plateau_ = {};
  rate_ = capacity_ = std::max(capacity_, found->rate);
  empty_at_ = clock_;
  enter(State::cruise);
  return found->delay;
}

// ---- Beside TCP ----

// TCP's queue falls now and then by itself, which can pass for an answer. But the share that it leaves keeps shrinking.
void Controller::watch_rival() {
  if (capacity_ > 0.85 * share_beside_tcp_ * link_ || empty()) unsqueezed_at_ = clock_;
  if (clock_ - unsqueezed_at_ > std::max(kSqueezeTime, 4 * latest_.round) && latest_.queue > kRivalQueue)
    try_to_compete();
}

bool Controller::try_to_compete(bool overflowed) {
  const bool squeezed = capacity_ < (spell_.unanswered > 1 ? 2.07 : 0.85) * share_beside_tcp_ * link_;
  // On a short queue, TCP loses too much to squeeze anybody.
  const bool contested = overflowed && end_ == End::downlink && latest_.through < kAloneShare * link_;
  if (!(squeezed || contested) || !knows_link() || !overflow_.link_is_clean()) return false;
  ceiling_.lift();
  trial_.reset();
  enter(State::compete);
  return true;
}

void Controller::compete() {
  // Batches can overstate the link, so the share is approached by what has really been carried.
  capacity_ = rate_ = std::min(share_beside_tcp_ * link_, std::max(2 * carried_peak_, kRateMin));
  unsqueezed_at_ = clock_;
  if (queued()) busy_at_ = clock_;
  if (latest_.through > 0.85 * latest_.sent) kept_up_at_ = clock_;
  // The link has then slowed, or a crowd shares it.
  const bool lags = clock_ - kept_up_at_ > latest_.round;
  const bool floods = overflow_.survival() < 1 - kRivalLossMax && !overflow_.link_is_clean();
  if (!lags && !floods && clock_ - busy_at_ < kRivalGoneAfter) return;
  // One of a large site has kept to a sliver of the link, from which growing would take half a minute.
  if (!floods) capacity_ = std::max(capacity_, std::min(carried_peak_, kShareBesideTcp * link_));
  if (lags) capacity_ = std::max(latest_.through, kRateMin);
  overflow_.restart();
  empty_at_ = clock_;
  enter(State::cruise);
}

// ---- Overflow ----

void Controller::watch_overflow() {
  overflow_.add(latest_.fresh);
  if (clock_ - latest_.elapsed < deaf_until_) return revise_cut();
  if (state_ == State::compete) return;
  if (!trial_) ceiling_.age(latest_.elapsed, latest_.fresh.all.settled);
  if (const auto share = overflow_.by_skew()) {
    // Early on, one overloaded parent may be all that is heard. A link that the ramp has overrun shows it again.
    const bool mild = state_ == State::start && end_ == End::downlink && *share > 0.8;
    if (mild && !std::exchange(warned_, true)) return overflow_.restart();
    // Nor is it this link that overflows at a fraction of what it has just carried.
    if (end_ == End::downlink && latest_.sent < carried_peak_ / 4) return overflow_.restart();
    trial_.reset();
    cut(*share);
  } else if (trial_) {
    judge_trial(*trial_);
  } else if (end_ == End::downlink || (hides_its_queue(end_, latest_) && overflow_.seems_flooded())) {
    // An uplink's children each have their own loss, so as a rule its total says nothing.
    watch_shortfall();
  }
}

// What is on its way was sent before the cut, and so measures the link better than the few packets that raised the
// alarm.
void Controller::revise_cut() {
  bytes_since_cut_ += latest_.through * latest_.elapsed;
  if (clock_ < deaf_until_) return;
  if (end_ == End::downlink) ceiling_.lower(bytes_since_cut_ / (clock_ - cut_at_) * overflow_.share_taken());
  overflow_.restart();
}

void Controller::watch_shortfall() {
  const auto share = overflow_.by_shortfall(latest_.through / kPacketBytes);
  if (!share) return;
  // Loss that comes with the link far from full is likely its own. A start's capacity is only a hope.
  const bool idle = latest_.sent < (state_ == State::start ? carried_peak_ : capacity_) / 2 && !ceiling_.stands();
  if (idle && overflow_.expect_less()) return;
  trial_ = Trial{capacity_, target_, state_ == State::start};
  cut(*share);
}

void Controller::judge_trial(Trial& trial) {
  if (clock_ - deaf_until_ < kTrialTime) return;
  if (!overflow_.cut_helped()) {
    // In a crowd, a cut helps only once most have cut far enough.
    const bool again = overflow_.seems_flooded() && !std::exchange(trial.repeated, true);
    if (again || overflow_.survival() < kSurvivalInFlood) return cut(kFloodCut);
    overflow_.accept_loss();
    ceiling_.lift();
    capacity_ = trial.capacity;
    target_ = trial.target;
    if (trial.starting) enter(State::start);
  }
  trial_.reset();
}

void Controller::cut(double share) {
  // Drops at under half of a known capacity are more likely the parents' own. If not, they will come again.
  const bool doubtful = end_ == End::downlink && state_ != State::start && latest_.sent < capacity_ / 2;
  overflow_.restart();
  // The parents may not yet have heard of the last cut.
  capacity_ = std::clamp(share * latest_.through, kRateMin, ceiling_.stands() ? budget() : kUnlimited);
  const bool again = has_overflowed();  // a first overflow is more likely the start's doing than a rival's
  cut_at_ = clock_;
  bytes_since_cut_ = 0;
  carried_ = carried_peak_ = capacity_;
  deaf_until_ = clock_ + latest_.round + kFeedbackDelay;  // what is on its way was sent before the cut
  idle_rounds_ = 0;
  if (state_ == State::start) enter(State::cruise);
  if (again && queue_peak_ > target() / 2 && try_to_compete(true)) return;
  // Steering can see a queue this long, and needs no ceiling.
  if (queue_peak_ > 2 * target() && spell_.unanswered == 0) return trial_.reset();
  if (doubtful) return;  // but its trial goes on, to undo a cut for mere loss
  target_.narrow(std::min(queue_peak_, target()), knows_link() && overflow_.link_is_clean() && capacity_ < 0.7 * link_);
  ceiling_.set(capacity_);
}

}  // namespace kestrel::rate
