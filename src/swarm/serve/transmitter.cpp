#include "swarm/serve/transmitter.hpp"

#include "core/code/encoder.hpp"

namespace kestrel::serve {
namespace {

constexpr Duration kDeafAfter = 50ms;

}  // namespace

rate::Outlet::Batch Transmitter::next_batch(Time now, Child& child) {
  const rate::Outlet::Batch batch = admission_.outlet(child.near).next_batch(now, child.outflow);
  if (caps_.up == rate::kUnlimited || !caps_.apply(now, child.near, child.path())) return batch;
  const double most = link::UpCap::kBurstSecondsMax * caps_.up / rate::kPacketBytes;
  return {std::max(batch.ready_at, up_cap_.data_ready_at(now)),
          static_cast<int>(std::clamp<double>(most, 1, batch.packets))};
}

int Transmitter::add(const Child& child, Upload& upload, const code::Decoder* unfinished, int packets_max) {
  if (!upload.bytes && unfinished == nullptr) return 0;
  int added = 0;
  while (added < packets_max) {
    Quota quota = next_quota(upload, child.feedback().loss, unfinished);
    if (quota.packets == 0) break;
    quota.packets = std::min(quota.packets, packets_max - added);
    added += quota.packets;
    const double need =
        upload.request.need[quota.group] - upload.in_flight[quota.group] * (1 - child.feedback().loss.share);
    upload.in_flight[quota.group] += quota.packets;
    upload.in_flight_total += quota.packets;
    batch_.push_back({upload.request.id, quota, unfinished, need});
  }
  batch_packets_ += added;
  return added;
}

void Transmitter::send(Time now, Child& child) {
  if (batch_.empty()) return;
  for (const Run& run : batch_) send_mixes(now, child, run);
  assert(packets_sent_ == batch_packets_);
  child.sent_at = now;
  admission_.outlet(child.near).on_sent(child.outflow, packets_sent_, bytes_sent_, random_);
  if (caps_.apply(now, child.near, child.path())) up_cap_.spend(now, bytes_sent_);
  bytes_sent_ = 0;
  batch_.clear();
  batch_packets_ = packets_sent_ = 0;
}

void Transmitter::send_mixes(Time now, Child& child, const Run& run) {
  const auto& [request, quota, unfinished, need] = run;
  Upload& upload = *child.upload(request);
  const std::size_t width = upload.layout->members(quota.group).size();
  const std::size_t length = coder_.payload_bytes(upload.layout->symbol_bytes());
  coefficients_.resize(quota.packets * width);
  payloads_.resize(quota.packets * length);
  const auto row = [&](std::size_t i) { return ByteSpan(coefficients_).subspan(i * width, width); };
  std::size_t sparse = 0;
  if (unfinished != nullptr) {
    unfinished->recode(quota.group, random_, coefficients_, payloads_);
  } else {
    wire::DataHeader header{.request = upload.request.id, .sequence = child.next_sequence};
    for (int i = 0; i < quota.packets; ++i, ++header.sequence)
      code::coefficients_from_seed(header.seed(child.neighbour->remote().salt), row(i));
    const rate::Loss& loss = child.feedback().loss;
    strips_.resize(quota.packets);
    // One that is in a hurry would pay for an unlucky strip with a round trip.
    if (child.sparse && !upload.request.eager && !upload.request.page)
      sparse = upload.opening.choose(*upload.layout, quota.group, need, {loss.share, loss.run}, strips_);
    for (std::size_t i = 0; i < sparse; ++i) code::keep_strip(strips_[i], row(i));
    code::encode(*upload.layout, *upload.bytes, quota.group, coefficients_, payloads_);
  }
  for (std::size_t i = 0; std::cmp_less(i, quota.packets); ++i) {
    // The child works out coefficients that came from a seed.
    const ByteView coefficients = unfinished != nullptr ? row(i) : ByteSpan(strips_).subspan(i, i < sparse ? 1 : 0);
    transmit(now, child, upload, unfinished != nullptr,
             {quota.group, coefficients, ByteView(payloads_).subspan(i * length, length)});
  }
}

void Transmitter::transmit(Time now, Child& child, const Upload& upload, bool recoded, code::PacketView packet) {
  const wire::DataHeader header{.recoded = recoded,
                                .spare = child.outflow.spare(),
                                .queued = child.outflow.queued(),
                                .deaf = child.silence(now) > kDeafAfter,
                                .request = upload.request.id,
                                .group = static_cast<std::uint8_t>(packet.group),
                                .sequence = child.next_sequence++,
                                .stamp = rate::stamp_of(now),
                                .half = rate::half_of(packets_sent_++, batch_packets_)};
  message_.clear();
  Writer out(message_);
  header.write(out);
  out.raw(packet.coefficients);
  const std::size_t message_bytes = message_.size() + upload.layout->symbol_bytes();
  out.raw(packet.payload);
  message_.resize(message_bytes);  // whatever the Coder puts in it
  bytes_sent_ += child.neighbour->packet_bytes(message_bytes);
  child.neighbour->send(now, message_);
  child.in_flight.push_back({now, header.request, header.group});
}

}  // namespace kestrel::serve
