#include "swarm/site/probes.hpp"

namespace kestrel::site {

using wire::ProbeMessage;

void Probes::send(Time now, wire::Neighbour& member, int packets) {
  sent_to_ = member.connection();
  sent_at_ = now;
  packets_sent_ = packets;
  result_ = {};
  for (int index = 0; index < packets; ++index)
    member.send(now, ProbeMessage{.count = static_cast<std::uint8_t>(index)}.encode());
}

void Probes::on_message(Time now, wire::Neighbour& from, const ProbeMessage& message) {
  if (message.rate) {
    if (!running(now) || from.connection() != sent_to_) return;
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
}

}  // namespace kestrel::site
