#include "swarm/wire/neighbour.hpp"

namespace kestrel::wire {
namespace {

constexpr int kRunMax = 8;  // of lost reports. A longer one is an outage

}  // namespace

std::uint32_t Neighbour::send_report(Time now, Report report) {
  report.serial = serial_sent_++;
  report.stamp = rate::stamp_of(now);
  report.echo = path_.echo(now);
  notes_.fill(report);
  const Bytes message = report.encode(link::kMessageBytesMax);
  send(now, message);
  if (notes_.overflowed()) close(now);
  reported_at_ = now;
  urgent_reports_ = std::max(0, urgent_reports_ - 1);
  return packet_bytes(message.size());
}

tl::expected<Neighbour::Heard, Neighbour::Rejection> Neighbour::receive_report(Time now, ByteView message) {
  auto report = Report::parse(message);
  if (!report) return tl::unexpected(Rejection::malformed);
  const int ahead = rate::ahead(report->serial, serial_heard_.value_or(UINT16_MAX));
  hearing_.sent += std::clamp(ahead, 0, kRunMax);
  ++hearing_.heard;
  if (serial_heard_ && ahead <= 0) return tl::unexpected(Rejection::outdated);
  auto notes = notes_.accept(*report);
  if (!notes) return tl::unexpected(Rejection::malformed);
  serial_heard_ = report->serial;
  report_heard_at_ = now;
  wants_news_ = report->wants_news;
  path_.on_report(now, report->stamp, report->echo);
  return Heard{std::move(*report), std::move(*notes)};
}

}  // namespace kestrel::wire
