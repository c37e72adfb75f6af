#include "swarm/cast/emitter.hpp"

#include "core/code/encoder.hpp"

namespace kestrel::cast {

std::uint32_t Emitter::multicast(link::Kind kind, Counter& counter, ByteView message) {
  return send(cipher_.seal({kind, id_, counter++}, message));
}

std::uint32_t Emitter::send(ByteView datagram) {
  outputs_.multicast(scope_of(id_), towards_, datagram);
  return static_cast<std::uint32_t>(datagram.size()) + towards_.header_bytes();
}

Emitter::Mix Emitter::mix_for(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half, Counter counter) {
  const DataHeader header{Name::of(choice.blob), static_cast<std::uint8_t>(choice.group), rate::stamp_of(now), half};
  return {header, counter, &choice.layout, blob};
}

void Emitter::mix_group(std::span<Mix> mixes) {
  const Mix first = mixes.front();
  const std::size_t length = coder_.payload_bytes(first.layout->symbol_bytes()), start = payloads_.size();
  std::size_t end = start;
  rows_.clear();
  for (Mix& mix : mixes) {
    if (mix.blob.data() != first.blob.data() || mix.layout != first.layout || mix.header.group != first.header.group)
      continue;
    mix.offset = std::exchange(end, end + length);
    Writer(rows_).raw(coefficients_.of(mix.counter, *mix.layout, mix.header.group));
  }
  payloads_.resize(end);
  code::encode(*first.layout, first.blob, first.header.group, rows_, ByteSpan(payloads_).subspan(start));
}

std::size_t Emitter::begin_message(const DataHeader& header) {
  message_.clear();
  Writer out(message_);
  header.write(out);
  return message_.size();
}

ByteView Emitter::seal(const Mix& mix) {
  const std::uint32_t symbol_bytes = mix.layout->symbol_bytes();
  const std::size_t message_bytes = begin_message(mix.header) + symbol_bytes;
  Writer(message_).raw(ByteView(payloads_).subspan(mix.offset.value(), coder_.payload_bytes(symbol_bytes)));
  message_.resize(message_bytes);  // whatever the Coder puts in it
  return cipher_.seal({link::Kind::cast_data, id_, mix.counter}, message_);
}

std::uint32_t Emitter::add_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half) {
  const Mix& mix = added_.emplace_back(mix_for(now, choice, blob, half, data_++));
  const std::size_t message_bytes = begin_message(mix.header) + choice.layout.symbol_bytes();
  return static_cast<std::uint32_t>(Envelope{}.bytes() + message_bytes + crypto::kTagBytes) + towards_.header_bytes();
}

void Emitter::send_added() {
  payloads_.clear();
  for (std::span<Mix> rest = added_; !rest.empty(); rest = rest.subspan(1)) {
    if (!rest.front().offset) mix_group(rest);
    send(seal(rest.front()));
  }
  added_.clear();
}

std::uint32_t Emitter::send_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half) {
  const std::uint32_t bytes = add_data(now, choice, blob, half);
  send_added();
  return bytes;
}

std::uint32_t Emitter::send_recoded(Time now, const Onward::Choice& choice, rate::Half half) {
  const auto& [piece, group] = choice;
  const code::Layout& layout = piece->decoder().layout();
  const std::size_t members = layout.members(group).size();
  send_added();
  const std::size_t header_bytes =
      begin_message({Name::of({piece->segment()}), static_cast<std::uint8_t>(group), rate::stamp_of(now), half, true});
  message_.resize(header_bytes + members + layout.symbol_bytes());
  const ByteSpan room = ByteSpan(message_).subspan(header_bytes);
  piece->decoder().recode(group, random_, room.first(members),
                          room.subspan(members, coder_.payload_bytes(layout.symbol_bytes())));
  return multicast(link::Kind::cast_data, data_, message_);
}

Bytes Emitter::seal_direct(Time now, const Plan::Choice& choice, ByteView blob) {
  Mix mix = mix_for(now, choice, blob, rate::Half::neither, direct_++);
  payloads_.clear();
  mix_group({&mix, 1});
  return to_bytes(seal(mix));
}

std::uint32_t Emitter::send_tick(Tick tick) {
  tick.end = data_;
  return multicast(link::Kind::cast_tick, ticks_, tick.encode());
}

}  // namespace kestrel::cast
