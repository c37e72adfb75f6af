#include "app/node/reporter.hpp"

namespace kestrel::node {
namespace {

// News of holdings gets this share of a link's rate, after a first burst for the start, when it matters most. Above
// kNewsKnee it grows only as the square root, since news that is already prompt gains little from coming sooner.
constexpr double kNewsShare = 0.004, kNewsKnee = 1.25e6;
constexpr double kNewsRateMin = 400, kNewsBurstBytes = 24e3, kNewsReportBytes = 75;
// On a link under this rate, the least rate and the burst shrink with it.
constexpr double kThinRate = 100e3, kThinnest = 0.2;
constexpr Duration kNewsIntervalMin = 25ms, kNewsIntervalMax = 3s;
constexpr Duration kReminderMin = 1s, kStarvedReminder = 4s;
constexpr double kCapBurstSeconds = 0.2;
constexpr std::size_t kFewRecipients = 200;
constexpr Duration kSweepForEach = 100us;

}  // namespace

Time Reporter::flow_due(const wire::Neighbour& neighbour, const fetch::Parent& parent) const {
  if (neighbour.urgent()) return neighbour.reported_at() + std::clamp<Duration>(neighbour.path().rtt() / 10, 1ms, 25ms);
  const std::optional<Duration> interval = fetcher_.report_interval(parent);
  return interval ? neighbour.reported_at() + *interval : kNever;
}

Time Reporter::news_due(Time now, const Recipient& to, const fetch::Parent& parent, Duration interval) const {
  const wire::Neighbour& neighbour = *to.neighbour;
  const wire::NoteStream& notes = neighbour.notes();
  const Time last = neighbour.reported_at();
  if (notes.unconfirmed() && notes.times_sent() < 2) return last + interval;
  if (notes.has_room() && announcer_.has_news(neighbour.connection())) return last + interval;
  if (notes.owes_confirmation()) return last + 2 * interval;
  if (notes.unconfirmed())
    return last + (interval + neighbour.path().rtt() / 2) * std::clamp(notes.times_sent() - 2, 1, 20);
  // The report that asked for news may have been lost.
  const bool waiting =
      to.news_requested && fetcher_.downlink().through() < rate::kPacketBytes && !parent.offers.empty();
  const bool answered = parent.offers.hold_anything() || last > to.news_resumed_at + kStarvedReminder;
  const Duration gap = answered ? kStarvedReminder : kReminderMin;
  return waiting ? std::max(now - gap, last) + gap : kNever;
}

Duration Reporter::news_interval(Time now, bool near) {
  const rate::Intake& intake = fetcher_.downlink().intake(near);
  const rate::Outlet& outlet = uploader_.admission().outlet(near);
  const double link_rate =
      std::min(std::max(intake.through() > 0 ? intake.capacity() : 0, outlet.through(now) > 0 ? outlet.capacity() : 0),
               intake.crowd_limit());
  const double thinness = near ? 1 : std::min(1.0, fetcher_.downlink().link_rate().by_spacing() / kThinRate);
  const double rate_min = kNewsRateMin * std::max(thinness, kThinnest), burst = kNewsBurstBytes * thinness;
  const double rate = std::max(rate_min, kNewsShare * std::min(link_rate, std::sqrt(link_rate * kNewsKnee)));
  rate::Bucket& bucket = news_buckets_[near];
  bucket.fill(now, rate, burst);
  if (bucket.credit() > 0) return kNewsIntervalMin;
  const double excess_debt = -burst / 4 - bucket.credit();
  if (excess_debt > 0) bucket.spend(-excess_debt);
  // Parents get their news with the reports that carry requests.
  const auto audience = std::ranges::count_if(recipients_, [&](const Recipient& to) {
    return to.parent->near == near && !to.parent->active() && (to.news_requested || to.neighbour->wants_news());
  });
  const Duration affordable = from_seconds(1.1 * static_cast<double>(audience) * kNewsReportBytes / rate);
  return std::clamp(affordable, kNewsIntervalMin, kNewsIntervalMax);
}

Time Reporter::poll(Time now, const site::Sides<bool>& wants_news, Time next) {
  announcer_.review();
  const site::Sides<Duration> intervals{.far = news_interval(now, false), .near = news_interval(now, true)};
  // A hub cannot look at every neighbour for news on each call.
  const Time sweep_at = swept_at_ + static_cast<int>(recipients_.size()) * kSweepForEach;
  const bool sweeps = recipients_.size() < kFewRecipients || now >= sweep_at;
  sweeps ? void(swept_at_ = now) : void(next = std::min(next, sweep_at));
  std::vector<Recipient*> line;
  for (Recipient& to : recipients_) line.push_back(&to);
  if (caps_.up != rate::kUnlimited) {
    cap_bucket_.fill(now, up_cap_.report_share(now, fetcher_.active_parents() > 0) * caps_.up,
                     kCapBurstSeconds * caps_.up);
    std::ranges::stable_sort(line, {}, [](const Recipient* to) { return to->neighbour->reported_at(); });
  }
  for (Recipient* each : line) {
    Recipient& to = *each;
    if (to.neighbour->remote().vigil == link::Vigil::dormant) continue;
    const fetch::Parent& parent = *to.parent;
    const bool wanted = (wants_news[parent.near] && (parent.active() || !parent.passed_over)) ||
                        (!parent.near && parent.path().rtt_min() < menders_within_);
    if (!std::exchange(to.news_requested, wanted) && wanted) {
      to.neighbour->report_soon(3);
      to.news_resumed_at = now;
    }
    // Most neighbours can be owed nothing before the next call, whatever the news.
    const bool quiet = !parent.active() && !to.neighbour->urgent() &&
                       (!sweeps || to.neighbour->reported_at() + intervals[parent.near] > std::max(next, now));
    if (!quiet) next = std::min(next, attend(now, to, parent, intervals[parent.near]));
  }
  return next;
}

Time Reporter::attend(Time now, Recipient& to, const fetch::Parent& parent, Duration interval) {
  const Time for_flow = flow_due(*to.neighbour, parent);
  const Time due = std::min(for_flow, news_due(now, to, parent, interval));
  if (due > now) return due;
  const bool capped = caps_.up != rate::kUnlimited && caps_.apply(now, parent.near, parent.path());
  if (capped && cap_bucket_.credit() < 0)
    return cap_bucket_.ready_at(up_cap_.report_share(now, fetcher_.active_parents() > 0) * caps_.up);
  if (capped && up_cap_.report_ready_at(now) > now) return up_cap_.report_ready_at(now);
  const std::uint32_t bytes = send(now, to);
  if (capped) cap_bucket_.spend(bytes), up_cap_.spend(now, bytes);
  if (for_flow > now) news_buckets_[parent.near].spend(bytes);
  return std::min(flow_due(*to.neighbour, parent), news_due(now, to, parent, interval));
}

std::uint32_t Reporter::send(Time now, Recipient& to) {
  const link::ConnectionId connection = to.neighbour->connection();
  // A peer that passes on more than it gets adds to what the fleet can send, so it is not made to wait.
  const double surplus = 1 - (fetcher_.downlink().through() + 1) / (uploader_.through() + 1);
  wire::Report report{.need = std::max(fetcher_.lacking(), surplus), .wants_news = to.news_requested};
  uploader_.fill(connection, report);
  // Until data has timed the uplink, the downlink is the best guess at it.
  if (uploader_.arrived_bytes() == 0)
    report.child_rate = std::min(report.child_rate, fetcher_.downlink().link_rate().by_spacing());
  fetcher_.fill(now, connection, report);
  announcer_.tell_news(connection);
  return to.neighbour->send_report(now, std::move(report));
}

}  // namespace kestrel::node
