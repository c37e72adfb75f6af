#include "swarm/serve/transmitter.hpp"

namespace kestrel::serve {
namespace {

constexpr Duration kDeafAfter = 50ms;

}  // namespace

rate::Outlet::Batch Transmitter::next_batch(Time now, Child& child) {
  const rate::Outlet::Batch batch =
      child.path().streamed() ? rate::Outlet::next_streamed_batch(now, child.outflow, child.neighbour->backlog())
                              : admission_.outlet(child.near).next_batch(now, child.outflow);
  if (caps_.up == rate::kUnlimited || !caps_.apply(now, child.near, child.path())) return batch;
  const double most = link::UpCap::kBurstSecondsMax * caps_.up / rate::kPacketBytes;
  return {std::max(batch.ready_at, up_cap_.data_ready_at(now)),
          static_cast<int>(std::min<double>(std::max(most, 1.0), batch.packets))};
}

int Transmitter::add(const Child& child, Upload& upload, const code::Decoder* unfinished, int packets_max) {
  if (!upload.has_blob() && unfinished == nullptr) return 0;
  int added = 0;
  while (added < packets_max) {
    Quota quota = next_quota(upload, child.feedback().loss, unfinished);
    if (quota.packets == 0) break;
    quota.packets = std::min(quota.packets, packets_max - added);
    added += quota.packets;
    const double need = upload.left(quota.group, child.feedback().loss.share);
    upload.in_flight[quota.group] += quota.packets;
    upload.in_flight_total += quota.packets;
    batch_.push_back(
        {upload.request.id, quota, unfinished, need, upload.excerpt ? upload.excerpt->group(quota.group) : nullptr});
  }
  batch_packets_ += added;
  return added;
}

void Transmitter::send(Time now, Child& child) {
  if (batch_.empty()) return;
  for (const Run& run : batch_) run.unfinished == nullptr ? send_mixes(now, child, run) : send_recoded(now, child, run);
  assert(packets_sent_ == batch_packets_);
  child.sent_at = now;
  admission_.outlet(child.near).on_sent(child.outflow, packets_sent_, bytes_sent_, random_);
  if (caps_.apply(now, child.near, child.path())) up_cap_.spend(now, bytes_sent_);
  bytes_sent_ = 0;
  batch_.clear();
  batch_packets_ = packets_sent_ = 0;
}

void Transmitter::send_mixes(Time now, Child& child, const Run& run) {
  Upload& upload = *child.upload(run.request);
  const rate::Loss& loss = child.feedback().loss;
  Bytes strips(run.quota.packets);
  // One that is in a hurry would pay for an unlucky strip with a round trip.
  const bool sparse = child.thrifty && !upload.request.eager && !upload.request.page;
  strips.resize(
      sparse ? upload.opening.choose(*upload.layout, run.quota.group, run.need, {loss.share, loss.run}, strips) : 0);
  const SharedBytes& symbols = run.gathered ? run.gathered : upload.bytes;
  const auto send = [&](std::size_t count, Bytes of_strips) {
    if (count == 0) return;
    const std::size_t bytes = Headers::kBytes + (of_strips.empty() ? 0 : 1) + upload.layout->symbol_bytes();
    transmit(now, child,
             {count, bytes, true,
              Mixes{number(now, child, run, count), child.neighbour->remote().salt, upload.layout,
                    coder_.payload_bytes(1) > 0 ? symbols : nullptr, std::move(of_strips), run.gathered != nullptr}});
  };
  const std::size_t dense = run.quota.packets - strips.size();
  send(run.quota.packets - dense, std::move(strips));
  send(dense, {});
}

void Transmitter::send_recoded(Time now, Child& child, const Run& run) {
  const code::Decoder& decoder = *run.unfinished;
  const std::uint32_t group = run.quota.group, count = run.quota.packets;
  const std::size_t bytes = Headers::kBytes + decoder.layout().members(group).size() + decoder.layout().symbol_bytes();
  const auto [first_new, news] = child.upload(run.request)->take_news(group, decoder.rank(group), count, child.thrifty);
  transmit(now, child,
           {count, bytes, false, Recoded{number(now, child, run, count), decoder, random_, first_new, news}});
}

Headers Transmitter::number(Time now, Child& child, const Run& run, std::size_t count) {
  const wire::DataHeader first{.recoded = run.unfinished != nullptr,
                               .spare = child.outflow.spare(),
                               .queued = child.outflow.queued(),
                               .deaf = child.silence(now) > kDeafAfter,
                               .request = run.request,
                               .group = static_cast<std::uint8_t>(run.quota.group),
                               .sequence = child.next_sequence,
                               .stamp = rate::stamp_of(now)};
  child.next_sequence += count;
  child.in_flight.insert(child.in_flight.end(), count, {now, first.request, first.group});
  return {first, std::exchange(packets_sent_, packets_sent_ + static_cast<int>(count)), batch_packets_};
}

void Transmitter::transmit(Time now, Child& child, link::Burst messages) {
  bytes_sent_ += static_cast<double>(messages.count * child.neighbour->packet_bytes(messages.bytes));
  child.neighbour->send(now, std::move(messages));
}

}  // namespace kestrel::serve
