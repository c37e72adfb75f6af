#include "swarm/site/probes.hpp"

namespace kestrel::site {

using wire::ProbeMessage;

namespace {

void send_burst(Time now, wire::Neighbour& member, int packets) {
  for (int index = 0; index < packets; ++index)
    member.send(now, ProbeMessage{.count = static_cast<std::uint8_t>(index)}.encode());
}

}  // namespace

void Probes::send(Time now, wire::Neighbour& member, int packets) {
  sent_to_ = member.connection();
  sent_at_ = now;
  packets_sent_ = packets;
  result_ = {};
  send_burst(now, member, packets);
}

void Probes::ask(Time now, wire::Neighbour& member) {
  send(now, member, 0);
  inbound_ = 0;
  member.send(now, ProbeMessage{.rate = 0}.encode());
}

void Probes::on_message(Time now, wire::Neighbour& from, const ProbeMessage& message) {
  const bool awaited = running(now) && from.connection() == sent_to_;
  if (message.rate && message.count == 0) {
    if (now - asked_at_ >= kLasts) asked_at_ = now, send_burst(now, from, kLongPackets);
    return;
  }
  if (message.rate) {
    if (!awaited || packets_sent_ == 0) return;
    const double share = 1.0 * message.count / packets_sent_;
    if (share > result_.share) result_ = {1.0 * *message.rate, share};
    return;
  }
  std::erase_if(arrivals_, [&](const Arrivals& of) { return now - of.first_at >= kLasts; });
  const auto of = std::ranges::find(arrivals_, from.connection(), &Arrivals::connection);
  if (of == arrivals_.end()) return arrivals_.push_back({from.connection(), message.count, now});
  const double bytes = 1.0 * std::abs(message.count - of->first_index) * from.packet_bytes(ProbeMessage::kBytes);
  const double rate = std::min<double>(bytes / to_seconds(std::max<Duration>(now - of->first_at, 1us)), UINT32_MAX);
  from.send(now, ProbeMessage{++of->packets, static_cast<std::uint32_t>(rate)}.encode());
  if (awaited && of->packets >= kLongPackets / 4) inbound_ = rate;
}

}  // namespace kestrel::site
