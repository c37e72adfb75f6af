#include "rate/outlet.hpp"

#include "rate/tuning.hpp"

namespace kestrel::rate {
namespace {

// How much of its rate a bucket holds, to ride out the loop's rest and the wait for a turn.
constexpr double kBucketSeconds = 0.006;
constexpr Duration kSpareLasts = 20ms;

}  // namespace

void Outlet::on_feedback(Time now, FlowId id, Outflow& flow, Path& path, const Feedback& feedback) {
  flow.feedback_ = feedback;
  const Sample& sample = feedback.sample;
  if (!sample.anchor) return;
  const Time heard_at = std::exchange(flow.heard_at_, now);
  if (heard_at <= longer_at_ && heard_at > longer_at_ - report_interval(0)) path.lengthen(path.outbound, longer_by_);

  Counts fresh = sample.totals.since(std::exchange(flow.gauged_, sample.totals));
  // No child may outweigh the others by reporting more than it was sent.
  if (fresh.settled > flow.unsettled_) fresh = {};
  flow.unsettled_ -= fresh.settled;
  loss_.add(fresh);
  const double queue = path.outbound.on_data(now, sample.anchor->transit(), std::max(sample.link, through(now)));
  gauge_.add(now, id,
             {*sample.anchor, feedback.competing ? Counts{} : fresh, feedback.competing ? 0 : queue, sample.link,
              flow.packet_bytes_, path.rtt_min()});
  if (feedback.competing) controller_.vouch_for(feedback.grant);
  const auto reading = gauge_.read(now);
  if (!reading) return;
  smooth(waiting_, std::exchange(spilled_, false) ? 0 : 1, reading->elapsed, 0.1);
  if (const auto delay = controller_.update(*reading, saturated())) {
    gauge_.forget_queue(longer_by_ = *delay);
    longer_at_ = now;
  }
}

Outlet::Batch Outlet::next_batch(Time now, Outflow& flow) {
  const Feedback& feedback = flow.feedback_;
  // A child that has had nothing yet asks for a long batch, to time the link by.
  const bool opening = flow.heard_at_ == kLongAgo && controller_.state() == Controller::State::start;
  const int packets = opening ? feedback.batch : std::min(feedback.batch, std::max(controller_.batch(), 2));
  if (flow.bucket_.fill(now, feedback.grant, kBucketSeconds * feedback.grant + std::min(packets, 2) * kPacketBytes))
    flow.spare_until_ = now + kSpareLasts;
  spilled_ |= bucket_.fill(now, rate(), std::max(kBucketSeconds * rate(), kPacketBytes));
  return {std::max(flow.bucket_.ready_at(feedback.grant), bucket_.ready_at(rate())), packets};
}

void Outlet::on_sent(Outflow& flow, int packets, double bytes, Random& random) {
  flow.unsettled_ += packets;
  flow.packet_bytes_ += (bytes / packets - flow.packet_bytes_) * packets / (packets + 8);
  // Flows at equal rates would otherwise meet in their receiver's queue every time, or never.
  flow.bucket_.spend(bytes * (1 + kDither * (2 * random.uniform() - 1)));
  bucket_.spend(bytes);
}

}  // namespace kestrel::rate
