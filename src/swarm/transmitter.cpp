#include "swarm/transmitter.hpp"

#include "code/encoder.hpp"
#include "swarm/duties.hpp"

namespace kestrel::swarm {
namespace {

constexpr double kBurstSecondsMax = 0.012;      // at the child's grant
constexpr double kCappedBurstSecondsMax = 0.1;  // at the --up rate, which a burst overdraws. Trains count too
// How much of their rates the buckets hold. A child's is deep enough to ride out the loop's rest and waiting for a
// turn.
constexpr double kChildBucketSeconds = 0.006, kCapBucketSeconds = 0.02;
constexpr Duration kSpareLasts = 20ms;

}  // namespace

Transmitter::Burst Transmitter::next_burst(Time now, Neighbour& neighbour) {
  Child& child = neighbour.child;
  rate::Outlet& outlet = admission_.outlet(neighbour.near);
  const double grant = child.feedback.grant, cap = state_.settings.up_cap;
  int packets = std::clamp(static_cast<int>(kBurstSecondsMax * grant / rate::kPacketBytes), 1, outlet.burst_packets());
  if (child.trains.due(now, child.feedback, outlet.rate())) packets = std::max(packets, rate::kTrainPackets);
  const bool capped = cap != rate::kUnlimited && state_.settings.caps_apply(neighbour.near);
  if (capped)
    packets = static_cast<int>(std::clamp<double>(kCappedBurstSecondsMax * cap / rate::kPacketBytes, 1, packets));

  // If the bucket spills, the grant is not what limits this flow.
  const double depth = std::max(kChildBucketSeconds * grant, 2 * packets * rate::kPacketBytes);
  if (child.bucket.fill(now, grant, depth)) child.spilled_at = now;
  Time ready_at = outlet.ready_at(now);
  if (child.bucket.credit() < 0) ready_at = std::max(ready_at, child.bucket.reaches(0, grant));
  if (capped) {
    cap_bucket_.fill(now, cap, kCapBucketSeconds * cap);
    if (cap_bucket_.credit() < 0) ready_at = std::max(ready_at, cap_bucket_.reaches(0, cap));
  }
  return {ready_at, packets};
}

void Transmitter::charge(const Neighbour& neighbour, double bytes) {
  if (state_.settings.caps_apply(neighbour.near)) cap_bucket_.spend(bytes);
}

int Transmitter::send(Time now, Neighbour& neighbour, Duty& duty, int packets_max) {
  if (packets_max == 0) return 0;
  const code::Decoder* unfinished = unfinished_of(duty);
  if (!duty.bytes && unfinished == nullptr) return 0;
  int sent = 0;
  while (sent < packets_max) {
    Quota quota = next_quota(duty, neighbour.child.feedback.loss, unfinished);
    if (quota.packets == 0) break;
    quota.packets = std::min(quota.packets, packets_max - sent);
    sent += quota.packets;
    send_mixes(now, neighbour, duty, quota, unfinished);
  }
  return sent;
}

void Transmitter::send_mixes(Time now, Neighbour& neighbour, Duty& duty, Quota quota, const code::Decoder* unfinished) {
  const std::size_t width = duty.layout->members(quota.group).size();
  const std::size_t length = state_.settings.payloads ? duty.layout->symbol_bytes() : 0;
  coefficients_.resize(quota.packets * width);
  payloads_.resize(quota.packets * length);
  const auto row = [&](int i) { return ByteSpan(coefficients_).subspan(i * width, width); };
  if (unfinished != nullptr) {
    unfinished->recode(quota.group, state_.random, coefficients_, payloads_);
  } else if (state_.settings.payloads) {
    DataHeader header{.ask = duty.ask.id, .sequence = neighbour.child.next_sequence};
    for (int i = 0; i < quota.packets; ++i, ++header.sequence) {
      code::coefficients_from_seed(header.seed(neighbour.remote.salt), row(i));
    }
    code::encode(*duty.layout, *duty.bytes, quota.group, coefficients_, payloads_);
  }
  for (int i = 0; i < quota.packets; ++i) {
    // The child works out coefficients that came from a seed.
    const ByteView coefficients = unfinished != nullptr ? row(i) : ByteSpan{};
    transmit(now, neighbour, duty, {quota.group, coefficients, ByteView(payloads_).subspan(i * length, length)});
  }
}

void Transmitter::transmit(Time now, Neighbour& neighbour, Duty& duty, code::PacketView packet) {
  Child& child = neighbour.child;
  const DataHeader header{.recoded = !packet.coefficients.empty(),
                          .spare = now - child.spilled_at < kSpareLasts,
                          .ask = duty.ask.id,
                          .group = static_cast<std::uint8_t>(packet.group),
                          .sequence = child.next_sequence++,
                          .stamp = rate::stamp_of(now)};
  message_.clear();
  Writer out(message_);
  header.write(out);
  out.raw(packet.coefficients);
  out.raw(packet.payload);
  const auto omitted = static_cast<std::uint32_t>(duty.layout->symbol_bytes() - packet.payload.size());
  state_.endpoint.send(now, neighbour.connection, message_, omitted);

  child.in_flight.push_back({now, header.ask, header.group});
  child.sent_at = now;
  ++duty.in_flight[packet.group];
  ++duty.in_flight_total;
  ++duty.transfer->packets.sent;
  const std::uint32_t bytes = packet_bytes(neighbour.remote, message_.size() + omitted);
  child.bucket.spend(bytes);
  admission_.outlet(neighbour.near).spend(bytes);
  charge(neighbour, bytes);
}

}  // namespace kestrel::swarm
