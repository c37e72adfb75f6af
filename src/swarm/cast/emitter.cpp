#include "swarm/cast/emitter.hpp"

namespace kestrel::cast {

double Emitter::send(ByteView datagram) {
  outputs_.multicast(scope_of(id_), towards_, datagram);
  return static_cast<double>(datagram.size() + towards_.header_bytes());
}

double Emitter::send_tick(Tick tick) {
  tick.end = data_;
  return send(cipher_.seal({link::Kind::cast_tick, id_, ticks_++}, tick.encode()));
}

bool Emitter::Batch::lacks(const void* held) const {
  return std::ranges::find(kept, held, [](const auto& one) { return one.get(); }) == kept.end();
}

Mix Emitter::mix_of(Time now, const Plan::Choice& choice, const SharedBytes& blob) {
  if (added_.lacks(&choice.layout)) added_.kept.push_back(choice.layout.shared_from_this());
  if (added_.lacks(blob.get())) added_.kept.push_back(blob);
  const auto group = static_cast<std::uint8_t>(choice.group);
  return {.header = {Name::of(choice.blob), group, rate::stamp_of(now), {}, false, choice.strip},
          .layout = &choice.layout,
          .blob = with_payloads_ ? *blob : ByteView{},
          .body_bytes = choice.layout.symbol_bytes()};
}

double Emitter::add(const Mix& mix, Counter& counter) {
  const bool sliced = mix.bytes() > unsliced_max_ && !mix.piece && mix.body_bytes > code::kNarrowSymbolBytes;
  double bytes = 0;
  for (int slice = sliced ? 1 : 0; slice <= (sliced ? 2 : 0); ++slice) {
    Mix& one = added_.mixes.emplace_back(mix);
    one.header.slice = static_cast<DataHeader::Slice>(slice);
    one.counter = counter++;
    one.body_bytes = sliced ? (mix.body_bytes + slice - 1) / 2 : mix.body_bytes;
    bytes += narrow_ ? rate::kPacketBytes : static_cast<double>(one.bytes() + towards_.header_bytes());
  }
  return bytes;
}

double Emitter::add_data(Time now, const Plan::Choice& choice, const SharedBytes& blob) {
  return add(mix_of(now, choice, blob), data_);
}

double Emitter::add_recoded(Time now, const Onward::Choice& choice) {
  const auto& [piece, group] = choice;
  const code::Layout& layout = piece->decoder().layout();
  if (added_.lacks(piece.get())) added_.kept.push_back(piece);
  return add({.header = {Name::of({piece->segment()}), static_cast<std::uint8_t>(group), rate::stamp_of(now), {}, true},
              .layout = &layout,
              .piece = piece.get(),
              .body_bytes = layout.members(group).size() + layout.symbol_bytes()},
             data_);
}

// Only now are the halves known. A batch that ran out of work in its first would seem to have lost its second.
void Emitter::send_added() {
  for (int place = 0; Mix & mix : added_.mixes)
    mix.header.half = rate::half_of(place++, static_cast<int>(added_.mixes.size()));
  drain(true, [&](const link::Burst& data) { outputs_.multicast_data(scope_of(id_), towards_, data); });
}

double Emitter::send_direct(Time now, const Plan::Choice& choice, const SharedBytes& blob,
                            const link::Address& member) {
  assert(added_.mixes.empty());
  const double bytes = add(mix_of(now, choice, blob), direct_);
  drain(false, [&](const link::Burst& data) {
    data.for_each([&](ByteView datagram) { outputs_.unicast(member, datagram); });
  });
  return bytes;
}

void Emitter::drain(bool may_wait, const std::function<void(const link::Burst&)>& take) {
  if (added_.mixes.empty()) return;
  const auto batch = std::make_shared<Batch>(std::exchange(added_, {}));
  added_.mixes.reserve(batch->mixes.size());
  for (std::span rest(batch->mixes); !rest.empty();) {
    const auto differs = [&](const Mix& mix) {
      return mix.bytes() != rest[0].bytes() || mix.body_bytes != rest[0].body_bytes;
    };
    const std::span run(rest.begin(), std::ranges::find_if(rest, differs));
    const bool portable = may_wait && std::ranges::none_of(run, &Mix::piece);  // a piece goes on changing
    take({run.size(), run[0].bytes(), portable,
          [batch, run, mixer = portable ? portable_mixer_ : mixer_](const link::Slots& datagrams) {
            mixer->write(run, datagrams);
          }});
    rest = rest.subspan(run.size());
  }
}

}  // namespace kestrel::cast
