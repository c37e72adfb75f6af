#include "swarm/cast/pace.hpp"

#include "swarm/cast/audience.hpp"
#include "swarm/cast/beacons.hpp"

namespace kestrel::cast {
namespace {

// A policer lets a train through at the next link's rate, so a faster one is not believed at once.
constexpr double kOpeningMax = 6000 * rate::kPacketBytes;
constexpr double kBucketSeconds = 0.008, kLateBursts = 2.5;
constexpr double kBatchSeconds = 0.004;  // for which everyone else on the channel must wait
constexpr double kBatchMax = 64;
// Linux keeps 128 packets for a beacon. Ticks and other programs need a few, and reports need some of the air.
constexpr double kBeaconPackets = 124, kBeaconAirMax = 0.88, kBothWaysAirMax = 0.93;
// The rate that has come out of a queue is remembered for so long. A cast that has no queue under that share of it
// starts again from there, and believes it less each time.
constexpr double kProofSeconds = 20, kRecoverBelow = 0.85, kProofDoubt = 0.93;
constexpr Duration kBeaconLasts = 8s;      // since a full channel hides the gaps between bursts
constexpr std::size_t kBeaconsKept = 128;  // since a caster that goes by twice the period makes members find that
constexpr Duration kHops = 6ms;            // from the access point to a member, and from there to the caster
constexpr double kFilterSeconds = 0.06;    // by which a member's measure lags
// It keeps as long a queue as any other download, or it would yield the air to those.
constexpr double kUsualQueue = rate::kMarginOverSenders;
constexpr double kInheritedRatioMax = 8;  // over half of what its train showed, since its own uplink may be the thinner

}  // namespace

Pace::Pace(Time now, double link, double direct, const Dozing& dozing, double cap)
    : Pace(now, rate::Controller(rate::End::downlink, std::min(link, kOpeningMax)), cap) {
  best_ = link / 2;
  proven_ = std::min(link, kOpeningMax) / 2;
  direct_ = direct;
  if (dozing.link > 0) beacon_ = dozing.beacon, link_ = dozing.link, beacon_at_ = now - kBeaconLasts / 2;
}

void Pace::succeed(double rate) {
  rate = std::min(rate, kInheritedRatioMax * best_);
  if (beacon_ > 0 || rate <= controller_.budget()) return;
  best_ = proven_ = rate;
  restarted_ = true;
  controller_ = rate::Controller(rate::End::downlink, rate);
}

// Members behind one dish lose the same packets, which must count once.
std::optional<rate::Counts> Pace::take_counts() {
  std::vector<Witness> sorted(witnesses_.begin(), witnesses_.end());
  std::ranges::stable_sort(sorted, {},
                           [](const Witness& w) { return w.stretch.counts.received / (w.stretch.counts.settled + 1); });
  const Stretch& middling = sorted[sorted.size() / 2].stretch;
  if (counted_ && rate::ahead(middling.first, *counted_) <= -middling.packets / 2) return std::nullopt;
  counted_ = middling.first + middling.packets;
  return middling.counts;
}

void Pace::on_report(Time now, MemberId member, const Report& report, Duration round_trip, Duration round_trip_min,
                     Duration gap) {
  const Stretch stretch = report.stretch.value_or(Stretch{});
  if (stretch.packets == 0 || stretch.sending == 0 || stretch.arriving == 0) return;
  std::erase_if(witnesses_, [&](const Witness& witness) { return witness.member == member; });
  witnesses_.push_back({member, stretch});
  while (witnesses_.size() > std::min<std::size_t>(gap < 30ms ? 5 : 3, members_)) witnesses_.pop_front();
  const auto median = [&](auto value_of) {
    std::vector<double> values(witnesses_.size());
    std::ranges::transform(witnesses_, values.begin(), value_of);
    return quantile(std::move(values), 0.5);
  };
  const auto rate_over = [&](double Stretch::*seconds) {
    return median([&](const Witness& w) { return w.stretch.packets * rate::kPacketBytes / w.stretch.*seconds; });
  };
  rate::Reading reading{.through = rate_over(&Stretch::arriving),
                        .sent = rate_over(&Stretch::sending),
                        .queue = median([](const Witness& w) { return w.stretch.queue; }),
                        .round_trip = to_seconds(round_trip),
                        .link = median([](const Witness& w) { return w.stretch.link; })};
  // Waiting for a beacon is no queue, and goes on whatever the rate. The access point's buffer sets the pace instead.
  if (stretch.beacon > 0) beacons_.push_back(from_seconds(stretch.beacon));
  if (beacons_.size() > kBeaconsKept) beacons_.pop_front();
  // Members cannot tell beacons from a caster that is stopped at regular times, as by a quota.
  if (median([](const Witness& w) { return w.stretch.beacon; }) > 0 && reading.link > 0 && now > late_at_ + 1s) {
    link_ = std::lerp(link_, reading.link, beacon_ == 0 ? 1 : 0.2);
    beacon_ = to_seconds(commonest(beacons_).first);
    beacon_at_ = now;
  }
  if (now - beacon_at_ >= kBeaconLasts) beacon_ = 0;
  bursts_.set(beacon(), from_seconds(beacon_ * std::min(1 - air_left(), kBeaconAirMax)));
  if (stretch.beacon > 0) bursts_.on_began(now - from_seconds(stretch.since_beacon) - kHops);
  if (beacon_ > 0) return;
  // Members that joined behind a standing queue take it for the path's own delay. But it lengthens the round trip
  // twice.
  const double hidden = (to_seconds(round_trip - round_trip_min) - reading.queue) / 2 - kUsualQueue / 2;
  if (hidden > 0) reading.queue += hidden, reading.round_trip -= 2 * hidden;
  own_delay_ = std::min(own_delay_, reading.queue);
  reading.queue -= own_delay_;
  reading.round = reading.round_trip + reading.queue + kFilterSeconds + 2 * to_seconds(gap);
  reading.elapsed = std::min(to_seconds(now - std::exchange(read_at_, now)), reading.round / 2);
  if (const auto counts = take_counts()) reading.fresh.add(0, *counts);
  rate::smooth(busy_, std::exchange(spilled_, false) ? 0 : 1, reading.elapsed, 0.1);
  recover(reading);
  // A trickle says nothing of the channel's capacity, but the controller would take it for that at the next queue.
  if (busy_ < 0.5 && reading.sent < rate() / 2 && reading.queue < 2 * kUsualQueue) return;
  if (restarted_ && starting()) reading.link = std::min(reading.link, best_);
  own_delay_ += controller_.update(reading, busy_ > 0.5 && controller_.budget() < std::min(cap_, usable_)).value_or(0);
}

// When a crowd starts or finishes, its other traffic fills the channel for a moment. The controller then climbs back as
// slowly as one of many flows should, and all the members would wait for that.
void Pace::recover(const rate::Reading& reading) {
  const bool queued = reading.queue > kUsualQueue / 4;
  if (queued)
    rate::smooth(proven_, reading.through, reading.elapsed, reading.through > proven_ ? reading.round : kProofSeconds);
  best_ = std::max(best_, proven_);
  calm_ = queued || busy_ < 0.5 || rate() > kRecoverBelow * std::min({proven_, cap_, usable_})
              ? 0
              : calm_ + reading.elapsed;
  if (calm_ < reading.round) return;
  calm_ = 0;
  restarted_ = true;
  controller_ = rate::Controller(rate::End::downlink, proven_ *= kProofDoubt);
}

double Pace::rate() const {
  if (beacon_ == 0) return std::min({controller_.budget(), cap_, usable_});
  // The packets may also need the air to reach the access point.
  const double air_max = std::min(kBeaconAirMax, direct_ > link_ ? kBothWaysAirMax * direct_ / (direct_ + link_) : 1);
  return std::min({kBeaconPackets * rate::kPacketBytes / beacon_, std::max(air_max * link_, rate::kRateMin), cap_});
}

int Pace::batch() const {
  const double packets = std::min(kBatchSeconds, controller_.burst()) * rate() / rate::kPacketBytes;
  return 2 * static_cast<int>(std::clamp(packets / 2, 1.0, kBatchMax / 2));
}

Time Pace::ready_at(Time now, bool has_work) {
  const double peak = beacon_ > 0 ? 1.2 * bursts_.haste() * rate() : rate();
  // A caster that has had to wait for a processor refills the queue that has drained meanwhile, and a little more.
  const double late = has_work && beacon_ == 0 ? kLateBursts * controller_.burst() : 0;
  if (late > 0 && now - from_seconds(kUsualQueue) > due_) late_at_ = now;
  const double seconds = std::max(kBucketSeconds, late) + to_seconds(bursts_.length());
  spilled_ |= bucket_.fill(now, rate(), std::max(seconds * rate(), rate::kPacketBytes)) && late == 0;
  peak_.fill(now, peak, std::max(kBucketSeconds * peak, rate::kPacketBytes));
  return due_ = beacon_ > 0 ? std::max({bucket_.ready_at(rate()), peak_.ready_at(peak), bursts_.free_at(now)})
                            : bucket_.ready_at(rate());
}

}  // namespace kestrel::cast
