#include "rate/intake.hpp"

namespace kestrel::rate {
namespace {

constexpr Duration kMeasureEvery = 10ms, kWaitingReportEvery = 250ms;
constexpr int kUrgentReports = 2;
// A new parent may refuse, and a silent one may have nothing to send.
constexpr double kChanceOfNewFlow = 0.5, kChanceOfSilentFlow = 0.1;

}  // namespace

void Inflow::on_data(Time now, const Label& label, double bytes) {
  meter_.add(now, label, bytes);
  packet_bytes_ += (bytes - packet_bytes_) / 8;
  spare_ += ((label.spare ? 1 : 0) - spare_) / 8;
  flowing_ = true;
}

void Inflow::restart() {
  flowing_ = false;
  spare_ = silence_ = 0;
  share_ = {};
  meter_.drop_anchors();
}

Feedback Inflow::feedback(Time now) {
  next_.sample = meter_.take(now, Meter::Reader::sender);
  next_.patience = meter_.patience();
  grant_told_ = grant();
  urgent_reports_ = std::max(0, urgent_reports_ - 1);
  return next_;
}

double Inflow::merit() const {
  constexpr double kHalvingQueue = 0.04;
  return through() / (1 + std::min(share_.queue, 1.0) / kHalvingQueue) / (held_back() ? 1.5 : 1);
}

Duration Inflow::report_interval() const {
  // A flow that is far under its grant may be waiting to hear what is still needed.
  const Duration usual = std::min(rate::report_interval(expected()),
                                  std::max<Duration>(kWaitingReportEvery, rate::report_interval(2 * grant())));
  return urgent_reports_ > 0 ? usual / 4 : usual;
}

void Intake::update(Time now, std::span<const Flow> flows, double cap) {
  if (now - measured_at_ >= kMeasureEvery) measure(now, flows);
  rate_ = std::min(controller_.budget(), cap);
  share_out(flows);
}

void Intake::measure(Time now, std::span<const Flow> flows) {
  const double elapsed = to_seconds(now - std::exchange(measured_at_, now));
  for (const auto& [id, in, path] : flows) {
    const Sample sample = in->meter_.take(now, Meter::Reader::receiver);
    if (!sample.anchor) continue;
    in->silence_ = 0;
    const Counts fresh = sample.totals.since(std::exchange(in->gauged_, sample.totals));
    in->loss_.add(fresh);
    loss_.add(fresh);
    const double queue = path->inbound.on_data(now, sample.anchor->transit(), std::max(sample.link, through_));
    gauge_.add(now, id, {*sample.anchor, fresh, queue, sample.link, in->packet_bytes_, path->rtt_min()});
  }
  if (const auto reading = gauge_.read(now)) {
    if (const auto delay = controller_.update(*reading, saturated_ && rate_ >= controller_.budget())) {
      gauge_.forget_queue(*delay);
      for (const Flow& flow : flows) flow.path->lengthen(flow.path->inbound, *delay);
    }
    for (const Flow& flow : flows) {
      flow.inflow->share_ = gauge_.share(flow.id);
      flow.inflow->silence_ += reading->elapsed;
    }
  }
  through_ = gauge_.through(now);
  const bool room = !saturated_ && (!controller_.queued() || through_ < 0.9 * capacity());
  smooth(hunger_, room ? 1 : 0, elapsed, std::max(0.1, 60 * kPacketBytes / rate_));
}

// Max-min shares. What a held-back flow leaves goes to the others, but it keeps some room to speed up.
void Intake::share_out(std::span<const Flow> flows) {
  std::vector<std::pair<double, double>> wants;  // rate, and the chance that the flow turns up
  double sharers = 0;
  for (const Flow& flow : flows) {
    const Inflow& in = *flow.inflow;
    const double expected_within =
        to_seconds(flow.path->rtt()) + kFeedbackDelay + kFilterPackets * kPacketBytes / in.grant();
    const double chance = in.silence_ > expected_within ? kChanceOfSilentFlow : in.flowing_ ? 1 : kChanceOfNewFlow;
    wants.emplace_back(in.held_back() ? in.through() : kUnlimited, chance);
    sharers += wants.back().second;
  }
  std::ranges::sort(wants);
  double left = rate_, level = rate_;
  for (const auto& [want, chance] : wants) {
    if (want * sharers >= left) {
      level = std::exchange(left, 0) / std::max(sharers, 1.0);
      break;
    }
    left -= want * chance;
    sharers -= chance;
  }
  saturated_ = left < 0.02 * rate_;

  const double count = static_cast<double>(std::max<std::size_t>(flows.size(), 1));
  const double room = left * std::min(1.0, 2 / count) + rate_ / 50;
  // The first few flows share the opening packets.
  const int opening = 2 * static_cast<int>(std::ceil(kOpeningPackets / std::min(count, 3.0) / 2));
  for (const Flow& flow : flows) {
    Inflow& in = *flow.inflow;
    Feedback& next = in.next_;
    next.grant =
        std::max(Feedback::kGrantMin, in.held_back() ? std::min(level, kRoomToSpeedUp * in.through() + room) : level);
    if (!in.held_back() && std::abs(next.grant - in.grant_told_) > kUrgentChange * std::min(next.grant, in.grant_told_))
      in.urgent_reports_ = kUrgentReports;
    next.batch = gauge_.reading().link == 0 && starting() ? opening : controller_.batch();
    next.competing = controller_.state() == Controller::State::compete;
    next.loss = in.loss_.loss(loss());
  }
}

}  // namespace kestrel::rate
