#include "cast/emitter.hpp"

#include "code/encoder.hpp"

namespace kestrel::cast {

std::uint32_t Emitter::multicast(link::Kind kind, Counter& counter, ByteView message) {
  return send(cipher_.seal({kind, id_, counter++}, message));
}

std::uint32_t Emitter::send(ByteView datagram) {
  outputs_.multicast(scope_of(id_), towards_, datagram);
  return static_cast<std::uint32_t>(datagram.size()) + towards_.header_bytes();
}

ByteSpan Emitter::begin(const DataHeader& header, std::size_t symbol_bytes) {
  message_.clear();
  Writer out(message_);
  header.write(out);
  message_.resize(message_.size() + symbol_bytes);
  return ByteSpan(message_).last(symbol_bytes);
}

void Emitter::write_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half, Counter counter) {
  const auto& [which, layout, group, only_for] = choice;
  const ByteSpan payload =
      begin({Name::of(which), static_cast<std::uint8_t>(group), rate::stamp_of(now), half}, layout.symbol_bytes());
  code::encode(layout, blob, group, coefficients_.of(counter, layout, group),
               payload.first(coder_.payload_bytes(layout.symbol_bytes())));
}

std::uint32_t Emitter::send_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half) {
  write_data(now, choice, blob, half, data_);
  return multicast(link::Kind::cast_data, data_, message_);
}

std::uint32_t Emitter::send_recoded(Time now, const Onward::Choice& choice, rate::Half half) {
  const auto& [piece, group] = choice;
  const code::Layout& layout = piece->decoder().layout();
  const std::size_t members = layout.members(group).size();
  const ByteSpan room =
      begin({Name::of({piece->segment()}), static_cast<std::uint8_t>(group), rate::stamp_of(now), half, true},
            members + layout.symbol_bytes());
  piece->decoder().recode(group, random_, room.first(members),
                          room.subspan(members, coder_.payload_bytes(layout.symbol_bytes())));
  return multicast(link::Kind::cast_data, data_, message_);
}

Bytes Emitter::seal_direct(Time now, const Plan::Choice& choice, ByteView blob) {
  write_data(now, choice, blob, rate::Half::neither, direct_);
  return to_bytes(cipher_.seal({link::Kind::cast_data, id_, direct_++}, message_));
}

std::uint32_t Emitter::send_tick(Tick tick) {
  tick.end = data_;
  return multicast(link::Kind::cast_tick, ticks_, tick.encode());
}

}  // namespace kestrel::cast
