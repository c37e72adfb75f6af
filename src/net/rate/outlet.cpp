#include "net/rate/outlet.hpp"

#include "net/rate/tuning.hpp"

namespace kestrel::rate {
namespace {

constexpr double kThinLink = 100 * kPacketBytes, kTinyQueuePackets = 3, kStreamMemorySeconds = 1;

// A bucket holds this much, to ride out the loop's rest and the wait for a turn. A tiny queue could take only a few
// packets of the catching up.
double depth_for(double burst, double rate) {
  const double usual = std::max(1.5 * burst, burst + 0.006) * rate;
  return burst < kRoomTiny ? std::min(usual, std::max(2 * burst * rate, kTinyQueuePackets * kPacketBytes)) : usual;
}

}  // namespace

double Outlet::rate() const {
  const bool untimed = starting() && gauge_.reading().link == 0 && packets_sent_ > kOpeningUplinkPackets;
  if (!untimed) return controller_.budget();
  // A flooded queue lets no two packets of a batch through, so the guess falls until it can be timed.
  const double guess = std::max(kUntimedUplink * std::pow(kOpeningUplinkPackets / packets_sent_, 2), 3 * kRateMin);
  const double delivered = gauge_.reading().through * (1 - loss_.loss().share);
  return std::min(controller_.budget(), std::max(guess, 3 * delivered));
}

double Outlet::streamed(Time now) const {
  return streamed_ * std::exp(-std::max(0.0, to_seconds(now - streamed_at_)) / kStreamMemorySeconds);
}

void Outlet::on_feedback(Time now, FlowId id, Outflow& flow, Path& path, const Feedback& feedback) {
  flow.feedback_ = feedback;
  const Sample& sample = feedback.sample;
  if (!sample.anchor) return;
  Counts fresh = sample.totals.since(std::exchange(flow.gauged_, sample.totals));
  // No child may outweigh the others by reporting more than it was sent.
  if (fresh.settled > flow.unsettled_) fresh = {};
  flow.unsettled_ -= fresh.settled;
  arrived_bytes_ += fresh.received * flow.packet_bytes_;
  if (path.streamed()) {
    streamed_ = streamed(now) + fresh.received * flow.packet_bytes_ / kStreamMemorySeconds;
    streamed_at_ = now;
    return;
  }
  loss_.add(fresh);
  const Time heard_at = std::exchange(flow.heard_at_, now);
  if (heard_at <= longer_at_ && heard_at > longer_at_ - report_interval(0))
    path.lengthen(path.outbound, std::max(longer_by_, flow.queue_));

  const double carried = gauge_.through(now);
  const double queue =
      path.outbound.on_data(now, sample.anchor->transit(), std::max(sample.link, carried), sample.anchor->small);
  // A much thinner link has a queue of its own, and so has one that lets packets go in slots. Its receiver sees to
  // that.
  // Nor is the queue this link's if its batches pass a good deal faster than all that it carries.
  const bool apart = sample.link < carried / 2 || sample.link > 1.5 * carried || sample.link >= kUnspaced;
  // There a packet also waits for the one before it, however little the link carries.
  const double in_turn = sample.link > 0 && sample.link < carried / 4 ? kPacketBytes / sample.link : 0;
  const double own_queue = std::max(0.0, queue - (apart ? feedback.queue : 0) - in_turn);
  flow.queue_ = own_queue;
  // What one flow alone meets for long is its path's, and would keep it from being a witness.
  const double excess = own_queue - gauge_.reading().queue;
  if (excess < kTargetMax || now - heard_at > from_seconds(kFlowPatience)) flow.level_at_ = now;
  if (now - flow.level_at_ > from_seconds(std::max(kFlowPatience, 10 * gauge_.reading().round)))
    path.lengthen(path.outbound, excess), flow.level_at_ = now;
  // Beside TCP a receiver puts up with a full queue and its drops, so that flow says nothing of this link.
  const bool excused = feedback.competing && feedback.loss.share < kRivalLossMax;
  // One batch makes a long queue on a very thin link, even if that has room.
  const bool thin = (sample.link > 0 ? sample.link : feedback.grant) < kThinLink;
  // Its queue and its drops are at its own link, if another child's batches pass far faster.
  const Reading& link = gauge_.reading();
  const bool narrower = link.spaced() && sample.link > 0 && sample.link < link.link / 4;
  gauge_.add(now, id,
             {*sample.anchor, excused || narrower ? Counts{} : fresh, excused ? kUnlimited : own_queue, sample.link,
              flow.packet_bytes_, path.lag(path.inbound), feedback.patience, false,
              feedback.has_room && !excused && !thin && !narrower});
  if (excused) {
    controller_.vouch_for(feedback.grant);
    path.lengthen(path.outbound, queue);  // in case the receiver finds that it is the path's own delay
  }
  auto reading = gauge_.read(now);
  if (!reading) return;
  smooth(waiting_, std::exchange(spilled_, false) ? 0 : 1, reading->elapsed, 0.1);
  // The gauge cannot time the short flows of a crowd that asks for pages. But with no queue, all that is sent passes.
  smooth(spent_, saturated() ? rate() : 0, reading->elapsed, reading->round);
  if (starting() && reading->queue < kTargetMin && reading->through < spent_ / 2)
    reading->through = reading->sent = spent_;
  if (const auto delay = controller_.update(*reading, saturated())) {
    gauge_.forget_queue(longer_by_ = *delay);
    longer_at_ = now;
  }
  if (controller_.queued()) smooth(queued_link_, reading->shared() ? reading->link_median : 0, reading->elapsed, 1);
}

Outlet::Batch Outlet::next_batch(Time now, Outflow& flow) {
  const double grant = flow.feedback_.grant, usable = std::min(grant, rate());
  // A child that has had nothing yet asks for a long burst, to time the link by.
  const bool opening = flow.heard_at_ == kLongAgo;
  const double burst = opening ? flow.feedback_.burst : std::min(flow.feedback_.burst, controller_.burst());
  // Two packets are the fewest that show skew.
  const double fewest = (grant < kPairRateMin ? 1 : 2) * kPacketBytes;
  flow.queued_ = flow.queue_ < gauge_.reading().queue + kTargetMax && saturated() &&
                 (!starting() || controller_.queued()) && !gauge_.reading().shared();
  flow.rest_ = std::max(burst, fewest / usable);

  const double depth = opening ? std::max(burst * grant, fewest) : depth_for(burst, grant) + fewest;
  flow.spare_ |= flow.bucket_.fill(now, grant, depth) && !opening;
  spilled_ |= bucket_.fill(now, rate(), depth_for(controller_.burst(), rate()) + kPacketBytes);
  const double least =
      std::clamp(std::min(burst, controller_.burst()) * usable / 2, fewest, kBatchPacketsMax * kPacketBytes);
  const double affordable = bucket_.credit() + (opening && starting() ? burst : controller_.burst()) * rate();
  const double due = std::clamp(std::min(flow.bucket_.credit(), affordable), least, kBatchPacketsMax * kPacketBytes);
  return {std::max(flow.bucket_.ready_at(grant, least), bucket_.ready_at(rate())),
          static_cast<int>(due / kPacketBytes + 0.01)};
}

Outlet::Batch Outlet::next_streamed_batch(Time now, Outflow& flow, double backlog) {
  constexpr double kRestSeconds = 0.005;
  const double grant = flow.feedback_.grant, depth = 2 * kRestSeconds * grant + 4 * kPacketBytes;
  flow.streamed_ = true;
  flow.rest_ = kRestSeconds;
  flow.spare_ |= flow.bucket_.fill(now, grant, depth);
  const double packets =
      std::min({flow.bucket_.credit(), depth - backlog, kBatchPacketsMax * kPacketBytes}) / kPacketBytes;
  return {packets < 1 ? now + flow.rest() : now, static_cast<int>(packets)};
}

void Outlet::on_sent(Outflow& flow, int packets, double bytes, Random& random) {
  flow.unsettled_ += packets;
  flow.packet_bytes_ += (bytes / packets - flow.packet_bytes_) * packets / (packets + 8);
  if (flow.streamed_) return flow.bucket_.spend(bytes);
  packets_sent_ += packets;
  flow.spare_ = false;
  // Flows at equal rates would otherwise meet in their receiver's queue every time, or never.
  flow.bucket_.spend(bytes * (1 + kDither * (2 * random.uniform() - 1)));
  bucket_.spend(bytes);
}

}  // namespace kestrel::rate
