#include "swarm/cast/emitter.hpp"

#include "core/code/encoder.hpp"

namespace kestrel::cast {

std::uint32_t Emitter::send(ByteView datagram) {
  outputs_.multicast(scope_of(id_), towards_, datagram);
  return static_cast<std::uint32_t>(datagram.size()) + towards_.header_bytes();
}

Emitter::Mix& Emitter::place(const DataHeader& header, Counter counter, std::size_t bytes) {
  header_.clear();
  Writer out(header_);
  header.write(out);
  const std::size_t offset = added_.empty() ? 0 : added_.back().offset + added_.back().bytes;
  Mix& mix = added_.emplace_back(
      Mix{header, counter, nullptr, {}, offset, Envelope{}.bytes() + header_.size() + bytes + crypto::kTagBytes});
  datagrams_.resize(std::max(datagrams_.size(), offset + mix.bytes));
  std::ranges::copy(header_, end_of(mix, header_.size() + bytes).begin());
  if (coder_.payload_bytes(1) == 0) std::ranges::fill(end_of(mix, bytes), 0);
  return mix;
}

Emitter::Mix& Emitter::place(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half, Counter counter) {
  const DataHeader header{
      Name::of(choice.blob), static_cast<std::uint8_t>(choice.group), rate::stamp_of(now), half, false, choice.strip};
  Mix& mix = place(header, counter, choice.layout.symbol_bytes());
  mix.layout = &choice.layout;
  if (coder_.payload_bytes(1) > 0) mix.blob = blob;
  return mix;
}

ByteSpan Emitter::end_of(const Mix& mix, std::size_t bytes) {
  return ByteSpan(datagrams_).subspan(mix.offset, mix.bytes - crypto::kTagBytes).last(bytes);
}

void Emitter::mix_group(std::span<Mix> mixes) {
  const Mix first = mixes.front();
  if (first.blob.empty()) return;
  rows_.clear();
  payloads_.clear();
  for (Mix& mix : mixes) {
    if (mix.blob.data() != first.blob.data() || mix.header.group != first.header.group) continue;
    mix.blob = {};
    Writer(rows_).raw(coefficients_.of(mix.counter, *mix.layout, mix.header));
    payloads_.push_back(end_of(mix, mix.layout->symbol_bytes()).data());
  }
  code::encode(*first.layout, first.blob, first.header.group, rows_, payloads_);
}

ByteView Emitter::seal(const Mix& mix) {
  const ByteSpan datagram = ByteSpan(datagrams_).subspan(mix.offset, mix.bytes);
  cipher_.seal_in_place({link::Kind::cast_data, id_, mix.counter}, datagram);
  return datagram;
}

std::uint32_t Emitter::add_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half) {
  return place(now, choice, blob, half, data_++).bytes + towards_.header_bytes();
}

void Emitter::send_added() {
  for (std::span<Mix> rest = added_; !rest.empty(); rest = rest.subspan(1)) {
    mix_group(rest);
    send(seal(rest.front()));
  }
  added_.clear();
}

std::uint32_t Emitter::send_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half) {
  const std::uint32_t bytes = add_data(now, choice, blob, half);
  send_added();
  return bytes;
}

std::uint32_t Emitter::add_recoded(Time now, const Onward::Choice& choice, rate::Half half) {
  const auto& [piece, group] = choice;
  const code::Layout& layout = piece->decoder().layout();
  const std::size_t members = layout.members(group).size(), bytes = members + layout.symbol_bytes();
  const Mix& mix =
      place({Name::of({piece->segment()}), static_cast<std::uint8_t>(group), rate::stamp_of(now), half, true}, data_++,
            bytes);
  const ByteSpan room = end_of(mix, bytes);
  piece->decoder().recode(group, random_, room.first(members),
                          room.subspan(members, coder_.payload_bytes(layout.symbol_bytes())));
  return mix.bytes + towards_.header_bytes();
}

ByteView Emitter::seal_direct(Time now, const Plan::Choice& choice, ByteView blob) {
  Mix mix = place(now, choice, blob, rate::Half::neither, direct_++);
  added_.pop_back();
  mix_group({&mix, 1});
  return seal(mix);
}

std::uint32_t Emitter::send_tick(Tick tick) {
  tick.end = data_;
  return send(cipher_.seal({link::Kind::cast_tick, id_, ticks_++}, tick.encode()));
}

}  // namespace kestrel::cast
