#include "swarm/reporter.hpp"

#include "swarm/news.hpp"
#include "swarm/orders.hpp"

namespace kestrel::swarm {
namespace {

constexpr double kPacketsPerReport = 20;  // of a flow, and half as many when round trips set the time
// News of holdings gets this share of the data rate, after a first burst for the start, when it matters most.
constexpr double kNewsShare = 0.004;
constexpr double kNewsRateMin = 400, kNewsBurstBytes = 24e3, kNewsReportBytes = 75;
constexpr Duration kNewsIntervalMin = 25ms, kNewsIntervalMax = 3s;
constexpr Duration kStarvedReminder = 4s;

}  // namespace

Time Reporter::flow_due(const Neighbour& neighbour) const {
  const Duration rtt = neighbour.path.rtt();
  if (neighbour.urgent_reports > 0) return neighbour.reported_at + std::clamp<Duration>(rtt / 10, 1ms, 25ms);
  const Parent& parent = neighbour.parent;
  if (parent.orders.empty()) return kNever;
  const bool hurry = parent.orders.front().transfer->ending || parent.orders.front().piece->is_page;
  const double packets = hurry ? kPacketsPerReport / 2 : kPacketsPerReport;
  const Duration interval =
      from_seconds(std::min(packets * rate::kPacketBytes / std::max(parent.inflow.expected(), 1.0), 0.25));
  return neighbour.reported_at + std::max<Duration>({interval, std::min<Duration>(rtt / 8, 50ms), 2ms});
}

Time Reporter::news_due(Time now, const Neighbour& neighbour, Duration interval) const {
  const NoteStream& notes = neighbour.notes;
  if ((notes.has_room() && has_news(state_, neighbour)) || (notes.unconfirmed() && notes.times_sent() < 2)) {
    return neighbour.reported_at + interval;
  }
  if (notes.owes_confirmation()) return neighbour.reported_at + 2 * interval;
  if (notes.unconfirmed()) {
    return neighbour.reported_at + (interval + neighbour.path.rtt() / 2) * std::clamp(notes.times_sent() - 2, 1, 20);
  }
  // The report that asked for news may have been lost.
  const bool waiting =
      neighbour.news_requested && receiver_.through() < rate::kPacketBytes && !neighbour.offers.empty();
  return waiting ? std::max(now - kStarvedReminder, neighbour.reported_at) + kStarvedReminder : kNever;
}

Duration Reporter::news_interval(Time now) {
  const double rate = std::max(kNewsRateMin, kNewsShare * std::max(receiver_.through(), server_.through()));
  news_bucket_.fill(now, rate, kNewsBurstBytes);
  if (news_bucket_.credit() > 0) return kNewsIntervalMin;
  const double excess_debt = -kNewsBurstBytes / 4 - news_bucket_.credit();
  if (excess_debt > 0) news_bucket_.spend(-excess_debt);
  // Parents get their news with the reports that carry asks.
  const auto audience = std::ranges::count_if(state_.neighbours, [](const auto& n) {
    return n->parent.orders.empty() && (n->wants_news || n->news_requested);
  });
  const Duration affordable = from_seconds(1.1 * static_cast<double>(audience) * kNewsReportBytes / rate);
  return std::clamp(affordable, kNewsIntervalMin, kNewsIntervalMax);
}

Time Reporter::poll(Time now) {
  const Duration interval = news_interval(now);
  const bool wanting = state_.wanting() || state_.transfers.empty(), outside = site_.may_fetch_outside(now);
  Time next = kNever;
  for (const auto& neighbour : state_.neighbours) {
    const bool wants_news = wanting && (neighbour->near || outside);
    if (std::exchange(neighbour->news_requested, wants_news) != wants_news) neighbour->report_soon(wants_news ? 3 : 0);
    next = std::min(next, attend(now, *neighbour, interval));
  }
  return next;
}

Time Reporter::attend(Time now, Neighbour& neighbour, Duration interval) {
  const Time for_flow = flow_due(neighbour);
  const Time due = std::min(for_flow, news_due(now, neighbour, interval));
  if (due > now) return due;
  const std::uint32_t bytes = send(now, neighbour);
  if (for_flow > now) news_bucket_.spend(bytes);
  return std::min(flow_due(neighbour), news_due(now, neighbour, interval));
}

std::uint32_t Reporter::send(Time now, Neighbour& neighbour) {
  Report report{.serial = neighbour.serial_sent++,
                .stamp = rate::stamp_of(now),
                .echo = neighbour.path.echo(now),
                .busy = server_.admission().busy(neighbour.near),
                .child_rate = server_.admission().child_rate(neighbour.near),
                .wants_news = neighbour.news_requested};
  queue_news(state_, neighbour);
  neighbour.notes.fill(report);
  if (!neighbour.parent.orders.empty()) {
    report.feedback = neighbour.parent.inflow.feedback(now, neighbour.path);
    for (const Order& order : neighbour.parent.orders) report.asks.push_back(to_ask(neighbour, order));
  }
  const Bytes message = report.encode(link::kMessageBytesMax);
  state_.endpoint.send(now, neighbour.connection, message);
  if (neighbour.notes.overflowed()) state_.endpoint.close(now, neighbour.connection);
  neighbour.reported_at = now;
  neighbour.urgent_reports = std::max(0, neighbour.urgent_reports - 1);

  const std::uint32_t bytes = packet_bytes(neighbour.remote, message.size());
  server_.charge(neighbour, bytes);
  return bytes;
}

}  // namespace kestrel::swarm
