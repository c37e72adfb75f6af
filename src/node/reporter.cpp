#include "node/reporter.hpp"

namespace kestrel::node {
namespace {

// News of holdings gets this share of the data rate, after a first burst for the start, when it matters most.
// Once that is plenty, a smaller share will do. Not so inside a site, where late news costs its link a second copy.
constexpr double kNewsShare = 0.004, kNewsRatePlenty = 10e3, kNewsShareLeast = 0.002;
constexpr double kNewsRateMin = 400, kNewsBurstBytes = 24e3, kNewsReportBytes = 75;
constexpr Duration kNewsIntervalMin = 25ms, kNewsIntervalMax = 3s;
constexpr Duration kStarvedReminder = 4s;
constexpr double kCapBurstSeconds = 0.2;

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
  return waiting ? std::max(now - kStarvedReminder, last) + kStarvedReminder : kNever;
}

Duration Reporter::news_interval(Time now) {
  const double through = std::max(fetcher_.downlink().through(), uploader_.through());
  double rate = std::max(kNewsRateMin, kNewsShare * through);
  if (std::ranges::none_of(fetcher_.parents(), &fetch::Parent::near))
    rate = std::min(rate, std::max(kNewsRatePlenty, kNewsShareLeast * through));
  news_bucket_.fill(now, rate, kNewsBurstBytes);
  if (news_bucket_.credit() > 0) return kNewsIntervalMin;
  const double excess_debt = -kNewsBurstBytes / 4 - news_bucket_.credit();
  if (excess_debt > 0) news_bucket_.spend(-excess_debt);
  // Parents get their news with the reports that carry requests.
  const auto audience = std::ranges::count_if(recipients_, [&](const Recipient& to) {
    return (to.neighbour->wants_news() || to.news_requested) &&
           !fetcher_.parents().at(to.neighbour->connection()).active();
  });
  const Duration affordable = from_seconds(1.1 * static_cast<double>(audience) * kNewsReportBytes / rate);
  return std::clamp(affordable, kNewsIntervalMin, kNewsIntervalMax);
}

Time Reporter::poll(Time now, const site::Sides<bool>& wants_news) {
  const Duration interval = news_interval(now);
  std::vector<Recipient*> line;
  for (Recipient& to : recipients_) line.push_back(&to);
  if (caps_.up != rate::kUnlimited) {
    cap_bucket_.fill(now, up_cap_.report_share(now, fetcher_.active_parents() > 0) * caps_.up,
                     kCapBurstSeconds * caps_.up);
    std::ranges::stable_sort(line, {}, [](const Recipient* to) { return to->neighbour->reported_at(); });
  }
  Time next = kNever;
  for (Recipient* each : line) {
    Recipient& to = *each;
    const fetch::Parent& parent = fetcher_.parents().at(to.neighbour->connection());
    const bool wanted = wants_news[parent.near];
    if (!std::exchange(to.news_requested, wanted) && wanted) to.neighbour->report_soon(3);
    next = std::min(next, attend(now, to, parent, interval));
  }
  return next;
}

Time Reporter::attend(Time now, Recipient& to, const fetch::Parent& parent, Duration interval) {
  const Time for_flow = flow_due(*to.neighbour, parent);
  const Time due = std::min(for_flow, news_due(now, to, parent, interval));
  if (due > now) return due;
  const bool capped = caps_.up != rate::kUnlimited && caps_.apply(now, parent.near, parent.path());
  if (capped && cap_bucket_.credit() < 0)
    return cap_bucket_.reaches(0, up_cap_.report_share(now, fetcher_.active_parents() > 0) * caps_.up);
  if (capped && up_cap_.report_ready_at(now) > now) return up_cap_.report_ready_at(now);
  const std::uint32_t bytes = send(now, to, parent);
  if (capped) cap_bucket_.spend(bytes), up_cap_.spend(now, bytes);
  if (for_flow > now) news_bucket_.spend(bytes);
  return std::min(flow_due(*to.neighbour, parent), news_due(now, to, parent, interval));
}

std::uint32_t Reporter::send(Time now, Recipient& to, const fetch::Parent& parent) {
  const link::ConnectionId connection = to.neighbour->connection();
  wire::Report report{.wants_news = to.news_requested};
  uploader_.fill(connection, report);
  fetcher_.fill(now, parent, report);
  announcer_.tell_news(connection);
  return to.neighbour->send_report(now, std::move(report));
}

}  // namespace kestrel::node
