#include "serve/transmitter.hpp"

#include "code/encoder.hpp"

namespace kestrel::serve {
namespace {

constexpr double kBurstSecondsMax = 0.012;  // at the child's grant
// Of its grant. That is enough to ride out the loop's rest and waiting for a turn.
constexpr double kChildBucketSeconds = 0.006;
constexpr Duration kSpareLasts = 20ms;

}  // namespace

Transmitter::Burst Transmitter::next_burst(Time now, Child& child) {
  rate::Outlet& outlet = admission_.outlet(child.near);
  const double grant = child.feedback.grant, cap = caps_.up;
  int packets = std::clamp(static_cast<int>(kBurstSecondsMax * grant / rate::kPacketBytes), 1, outlet.burst_packets());
  if (child.trains.due(now, child.feedback, outlet.rate())) packets = std::max(packets, rate::kTrainPackets);
  const bool capped = cap != rate::kUnlimited && caps_.apply(now, child.near, child.path());
  if (capped)
    packets =
        static_cast<int>(std::clamp<double>(link::UpCap::kBurstSecondsMax * cap / rate::kPacketBytes, 1, packets));

  // If the bucket spills, the grant is not what limits this flow.
  const double depth = std::max(kChildBucketSeconds * grant, 2 * packets * rate::kPacketBytes);
  if (child.bucket.fill(now, grant, depth)) child.spilled_at = now;
  Time ready_at = outlet.ready_at(now);
  if (child.bucket.credit() < 0) ready_at = std::max(ready_at, child.bucket.reaches(0, grant));
  if (capped) ready_at = std::max(ready_at, up_cap_.data_ready_at(now));
  return {ready_at, packets};
}

int Transmitter::send(Time now, Child& child, Upload& upload, const code::Decoder* unfinished, int packets_max) {
  if (!upload.bytes && unfinished == nullptr) return 0;
  int sent = 0;
  while (sent < packets_max) {
    Quota quota = next_quota(upload, child.feedback.loss, unfinished);
    if (quota.packets == 0) break;
    quota.packets = std::min(quota.packets, packets_max - sent);
    sent += quota.packets;
    send_mixes(now, child, upload, quota, unfinished);
  }
  return sent;
}

void Transmitter::send_mixes(Time now, Child& child, Upload& upload, Quota quota, const code::Decoder* unfinished) {
  const std::size_t width = upload.layout->members(quota.group).size();
  const std::size_t length = coder_.payload_bytes(upload.layout->symbol_bytes());
  coefficients_.resize(quota.packets * width);
  payloads_.resize(quota.packets * length);
  const auto row = [&](int i) { return ByteSpan(coefficients_).subspan(i * width, width); };
  if (unfinished != nullptr) {
    unfinished->recode(quota.group, random_, coefficients_, payloads_);
  } else {
    wire::DataHeader header{.request = upload.request.id, .sequence = child.next_sequence};
    for (int i = 0; i < quota.packets; ++i, ++header.sequence)
      code::coefficients_from_seed(header.seed(child.neighbour->remote().salt), row(i));
    code::encode(*upload.layout, *upload.bytes, quota.group, coefficients_, payloads_);
  }
  for (int i = 0; i < quota.packets; ++i) {
    // The child works out coefficients that came from a seed.
    const ByteView coefficients = unfinished != nullptr ? row(i) : ByteSpan{};
    transmit(now, child, upload, {quota.group, coefficients, ByteView(payloads_).subspan(i * length, length)});
  }
}

void Transmitter::transmit(Time now, Child& child, Upload& upload, code::PacketView packet) {
  const wire::DataHeader header{.recoded = !packet.coefficients.empty(),
                                .spare = now - child.spilled_at < kSpareLasts,
                                .request = upload.request.id,
                                .group = static_cast<std::uint8_t>(packet.group),
                                .sequence = child.next_sequence++,
                                .stamp = rate::stamp_of(now)};
  message_.clear();
  Writer out(message_);
  header.write(out);
  out.raw(packet.coefficients);
  const std::size_t message_bytes = message_.size() + upload.layout->symbol_bytes();
  out.raw(packet.payload);
  message_.resize(message_bytes);  // whatever the Coder puts in it
  const std::uint32_t bytes = child.neighbour->packet_bytes(message_bytes);
  child.neighbour->send(now, message_);

  child.in_flight.push_back({now, header.request, header.group});
  child.sent_at = now;
  ++upload.in_flight[packet.group];
  ++upload.in_flight_total;
  child.bucket.spend(bytes);
  admission_.outlet(child.near).spend(bytes);
  if (caps_.apply(now, child.near, child.path())) up_cap_.spend(now, bytes);
}

}  // namespace kestrel::serve
