#include "net/rate/intake.hpp"

namespace kestrel::rate {
namespace {

constexpr Duration kMeasureEvery = 10ms, kWaitingReportEvery = 250ms;
constexpr double kChanceOfNewFlow = 0.5;  // its parent may refuse
constexpr double kTrendSeconds = 1, kFlightPacketsMin = 3;
// If senders with queues of their own bring the first share of the data, the link is taken to make none until it
// carries the second share of its batches' rate. Otherwise the other flows can tell, from half of that rate.
constexpr double kNoWitness = 0.75, kRoomShare = 0.85;
// Past the first loss, a peer takes only so much of the link: each step divides it by the mates over the harmless few.
constexpr double kCrowdLoss = 0.38, kCrowdLossStep = 0.09, kCrowdPowerMax = 2.5, kHarmlessMates = 4;
constexpr double kCrowdMemory = 3, kCrowdPriorPackets = 20;

}  // namespace

void Inflow::on_data(Time now, const Label& label, double bytes) {
  meter_.add(now, label, bytes);
  unfollowed_bytes_ += bytes;
  packet_bytes_ += (bytes - packet_bytes_) / 8;
  spare_ +=
      ((label.spare ? 1 : 0) - spare_) / std::max(8.0, 2 * std::min(next_.burst, kBurstMax) * through() / kPacketBytes);
  // A new flow's rate reads far too low, and its limit must not start from that.
  if (!flowing_) through_peak_ = std::max(through_peak_, grant());
  flowing_ = true, in_doubt_ = false;
  sender_queues_ = label.queued;
  sender_deaf_ = label.deaf;
}

void Inflow::restart(bool failed) {
  in_doubt_ = failed && !flowing_;
  flowing_ = false;
  spare_ = 0;
  if (!failed) silence_ = 0;
  share_ = {};
}

void Inflow::follow_stream(double elapsed, double cap) {
  constexpr double kGrantMin = 400e3, kMemorySeconds = 1.5;
  meter_.expect_stream();
  if (elapsed > 0) smooth(share_.through, std::exchange(unfollowed_bytes_, 0) / elapsed, elapsed, kMemorySeconds);
  next_.grant = std::clamp(std::max(3 * through(), kGrantMin), Feedback::kGrantMin, std::max(cap, Feedback::kGrantMin));
  next_.burst = kBurstMax;
  next_.loss = {.share = 0, .run = 1};
}

Feedback Inflow::feedback(Time now) {
  next_.sample = meter_.take(now, Meter::Reader::sender);
  next_.patience = meter_.patience();
  const double lost = std::max(next_.loss.share, 0.1);
  grant_heard_ = grant() + lost * (grant_heard_ - grant());
  error_ *= lost;
  return next_;
}

double Inflow::watch_queue(const Reading& reading, double round_trip) {
  const double excess = share_.queue - reading.queue;
  const double allowed = std::max(kFlowQueue, sender_queues_ ? kSenderSwing * round_trip : 0) +
                         2 * kPacketBytes / std::max(link_ > 0 ? link_ : through(), kRateMin);
  queued_for_ =
      excess > allowed ? std::max(queued_for_, 0.0) + reading.elapsed : std::min(queued_for_, 0.0) - reading.elapsed;
  const double round = reading.round + std::max(excess, 0.0) + std::max(0.0, round_trip - reading.round_trip);
  through_peak_ = std::max(through(), through_peak_ * std::exp(-reading.elapsed / (kPeakRounds * round)));
  if (queued_for_ > std::max(kFlowPatience, 10 * round)) {
    queued_for_ = -kUnlimited;
    return excess;
  }
  const double idle_rounds = std::min(queued_for_, 0.0) / round;
  const double gain = 1 + std::max((allowed - excess) / (kDamping * round), -0.5) + kGrowth * idle_rounds * idle_rounds;
  if (gain >= 2) {
    limit_ = kUnlimited;
  } else if (through() > 0) {
    // A flow may also slow down for want of work, so the limit falls no faster than its peak.
    limit_ = excess > allowed / 2 ? gain * through() : std::max(limit_, gain * through());
    // Nor can it have made a queue with so few packets under way, as when all that it was asked for is a small page.
    const double fewest = kFlightPacketsMin * kPacketBytes / (round_trip + share_.queue + kFeedbackDelay);
    limit_ = std::max({limit_, through_peak_ / 2, fewest});
  }
  return 0;
}

double Inflow::merit() const {
  constexpr double kHalvingQueue = 0.04;
  return through() / (1 + std::min(share_.queue, 1.0) / kHalvingQueue) / (held_back() ? 1.5 : 1);
}

Duration Inflow::report_interval() const {
  // A flow that is far under its grant may be waiting to hear what is still needed.
  const Duration usual = std::min(rate::report_interval(expected()),
                                  std::max<Duration>(kWaitingReportEvery, rate::report_interval(2 * grant())));
  if (error_ == 0) return usual;
  const double told_within = std::min(kErrorPackets * kPacketBytes / error_, to_seconds(usual));
  return std::max(from_seconds(told_within), std::min(usual, rate::report_interval(grant_heard_)) / 8);
}

void Intake::update(Time now, std::span<const Flow> flows, double cap) {
  if (now - measured_at_ >= kMeasureEvery || starting()) measure(now, flows);
  cap_ = cap;
  rate_ = std::min({controller_.budget(), cap, crowd_limit()});
  share_out(flows);
}

// A crowd that keeps a short queue full hides it from each member, and no one member's cut lessens its loss. So all go
// by one law, which needs no trial.
double Intake::crowd_limit() const {
  const double link = gauge_.reading().link;
  const double lost = (lately_.settled - lately_.received) / (lately_.settled + kCrowdPriorPackets);
  if (mates_ <= kHarmlessMates || link == 0 || lost < kCrowdLoss) return kUnlimited;
  const double power = std::min((lost - kCrowdLoss) / kCrowdLossStep, kCrowdPowerMax);
  return std::max(kRateMin, link / std::pow(mates_ / kHarmlessMates, power));
}

void Intake::measure(Time now, std::span<const Flow> flows) {
  const double elapsed = to_seconds(now - std::exchange(measured_at_, now));
  for (const auto& [id, in, path, weight] : flows) {
    const Sample sample = in->meter_.take(now, Meter::Reader::receiver);
    if (!sample.anchor) continue;
    in->silence_ = 0;
    in->link_ = sample.link;
    Counts fresh = sample.totals.since(std::exchange(in->gauged_, sample.totals));
    fresh.settled -= std::min(fresh.settled, in->meter_.take_lost_in_outages());
    in->loss_.add(fresh);
    loss_.add(fresh);
    double queue =
        path->inbound.on_data(now, sample.anchor->transit(), std::max(sample.link, through_), sample.anchor->small);
    // Yielding to the queue that a busy sender keeps would only leave this share of it to others.
    const Reading& link = gauge_.reading();
    const double room_share = link.queued_before > kNoWitness ? kRoomShare : 0.5;
    const bool room = (link.spaced() && !link.jittery && link.through < room_share * link.link) ||
                      (link.jittery && link.queued_before > kQueuedShare && link.through < kNearPeak * carried_peak_);
    if (in->sender_queues_ && room) queue = std::max(0.0, queue - kTargetMax);
    // Its drops are at its own, much thinner link.
    const bool apart = sample.link > 0 && sample.link < std::min(link.link / 4, link.through / 2);
    gauge_.add(now, id,
               {*sample.anchor, apart ? Counts{} : fresh, queue, sample.link, in->packet_bytes_,
                path->lag(path->outbound), in->meter_.patience(), in->sender_queues_});
  }
  if (const auto reading = gauge_.read(now)) {
    smooth(carried_, reading->through, reading->elapsed, std::max(kTrendSeconds, 2 * reading->round));
    carried_peak_ = std::max(carried_, carried_peak_ * std::exp(-reading->elapsed / kPeakMemory));
    // What was lost at a far higher rate must not outweigh what is sent now.
    const double most = 2 * kCrowdMemory * reading->through / kPacketBytes + kCrowdPriorPackets;
    lately_.add(reading->fresh.all, std::min(std::exp(-reading->elapsed / kCrowdMemory), most / (lately_.settled + 1)));
    smooth(queue_trend_, reading->queue, reading->elapsed, kTrendSeconds);
    if (const auto delay = controller_.update(*reading, saturated_ && rate_ >= controller_.budget())) {
      gauge_.forget_queue(*delay);
      // What a flow meets besides has outlasted the same cuts.
      for (const Flow& flow : flows) flow.path->lengthen(flow.path->inbound, *delay + gauge_.share(flow.id).queue);
    }
    for (const Flow& flow : flows) {
      flow.inflow->share_ = gauge_.share(flow.id);
      flow.inflow->silence_ += reading->elapsed;
      if (const double delay = flow.inflow->watch_queue(*reading, to_seconds(flow.path->lag(flow.path->outbound))))
        flow.path->lengthen(flow.path->inbound, delay);
    }
  }
  through_ = gauge_.through(now);
  const bool room = !saturated_ && (!controller_.queued() || through_ < 0.9 * capacity());
  smooth(hunger_, room ? 1 : 0, elapsed, std::max(0.1, 60 * kPacketBytes / rate_));
}

// Weighted max-min shares. What a held-back flow leaves goes to the others, but it keeps some room to speed up.
void Intake::share_out(std::span<const Flow> flows) {
  // What a flow is taken to need, if that is less than its share.
  const auto want_of = [&](const Flow& flow) {
    const Inflow& in = *flow.inflow;
    const double expected_within =
        to_seconds(flow.path->rtt()) + kFeedbackDelay + kFilterPackets * kPacketBytes / (level_ * flow.weight);
    return in.silence_ > expected_within ? 0 : in.held_back() ? in.through() : kUnlimited;
  };
  std::vector<std::pair<double, double>> wants;  // rate over weight, and weight times the chance that it turns up
  double sharers = 0, lightest = 1;
  for (const Flow& flow : flows) {
    const bool sure = flow.inflow->flowing_ || controller_.queued();
    wants.emplace_back(std::min(want_of(flow), flow.inflow->limit_) / flow.weight,
                       flow.weight * (sure ? 1 : kChanceOfNewFlow));
    lightest = std::min(lightest, flow.weight);
    sharers += wants.back().second;
  }
  std::ranges::sort(wants);
  double left = level_ = rate_;
  for (const auto& [want, chance] : wants) {
    if (want * sharers >= left) {
      level_ = std::exchange(left, 0) / std::max(sharers, lightest);
      break;
    }
    left -= want * chance;
    sharers -= chance;
  }
  saturated_ = left < 0.02 * rate_;

  const double count = static_cast<double>(std::max<std::size_t>(flows.size(), 1));
  const double room = left * std::min(1.0, 2 / count) + rate_ / 50;
  const Reading& link = gauge_.reading();
  const bool has_room = hunger_ > 0.4 || (link.spaced() && through_ < link.link / 2 && !controller_.queued());
  const bool opening = starting() && !measured();
  const double burst = std::min(controller_.burst(), link.hides_overflow() ? kBurstInJitter : kBurstMax);
  for (const Flow& flow : flows) {
    Inflow& in = *flow.inflow;
    Feedback& next = in.next_;
    const double want = want_of(flow);
    next.grant = std::max(std::min(Feedback::kGrantMin, cap_ / count),
                          std::min({level_ * flow.weight, in.limit_, kRoomToSpeedUp * want + room}));
    if (in.in_doubt_) next.grant = std::min(next.grant, kOpeningDownlink);
    const double used = starting() ? kUnlimited : kRoomToSpeedUp * want;
    in.error_ = std::abs(std::min(next.grant, used) - std::min(in.grant_heard_, used));
    next.burst = opening ? kOpeningPackets * kPacketBytes / kOpeningDownlink : burst;
    next.competing = controller_.state() == Controller::State::compete;
    next.queue = saturated_ && (link.filled() || !link.spaced()) ? link.queue : 0;
    next.has_room = has_room;
    next.loss = in.loss_.loss(loss());
  }
}

}  // namespace kestrel::rate
