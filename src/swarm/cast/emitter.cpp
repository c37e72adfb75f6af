#include "swarm/cast/emitter.hpp"

#include "core/code/encoder.hpp"

namespace kestrel::cast {

double Emitter::send(ByteView datagram) {
  outputs_.multicast(scope_of(id_), towards_, datagram);
  return static_cast<double>(datagram.size() + towards_.header_bytes());
}

double Emitter::send_tick(Tick tick) {
  tick.end = data_;
  return send(cipher_.seal({link::Kind::cast_tick, id_, ticks_++}, tick.encode()));
}

// ---- Choosing ----

Emitter::Mix Emitter::mix_of(Time now, const Plan::Choice& choice, ByteView blob) const {
  const auto group = static_cast<std::uint8_t>(choice.group);
  return {.header = {Name::of(choice.blob), group, rate::stamp_of(now), {}, false, choice.strip},
          .layout = &choice.layout,
          .blob = coder_.payload_bytes(1) > 0 ? blob : ByteView{},
          .body_bytes = choice.layout.symbol_bytes()};
}

double Emitter::add(const Mix& mix, Counter& counter) {
  const bool sliced = narrow_ && !mix.piece && mix.body_bytes > code::kNarrowSymbolBytes;
  double bytes = 0;
  for (int slice = sliced ? 1 : 0; slice <= (sliced ? 2 : 0); ++slice) {
    Mix& one = added_.emplace_back(mix);
    one.header.slice = static_cast<DataHeader::Slice>(slice);
    one.counter = counter++;
    one.body_bytes = sliced ? (mix.body_bytes + slice - 1) / 2 : mix.body_bytes;
    bytes += narrow_ ? rate::kPacketBytes : static_cast<double>(one.bytes() + towards_.header_bytes());
  }
  return bytes;
}

double Emitter::add_data(Time now, const Plan::Choice& choice, ByteView blob) {
  return add(mix_of(now, choice, blob), data_);
}

double Emitter::add_recoded(Time now, const Onward::Choice& choice) {
  const auto& [piece, group] = choice;
  const code::Layout& layout = piece->decoder().layout();
  return add({.header = {Name::of({piece->segment()}), static_cast<std::uint8_t>(group), rate::stamp_of(now), {}, true},
              .layout = &layout,
              .piece = piece,
              .body_bytes = layout.members(group).size() + layout.symbol_bytes()},
             data_);
}

// Only now are the halves known. A batch that ran out of work in its first would seem to have lost its second.
void Emitter::send_added() {
  for (int place = 0; Mix & mix : added_) mix.header.half = rate::half_of(place++, static_cast<int>(added_.size()));
  drain([&](const link::Burst& data) { outputs_.multicast_data(scope_of(id_), towards_, data); });
}

double Emitter::send_direct(Time now, const Plan::Choice& choice, ByteView blob, const link::Address& member) {
  assert(added_.empty());
  const double bytes = add(mix_of(now, choice, blob), direct_);
  drain(
      [&](const link::Burst& data) { data.for_each([&](ByteView datagram) { outputs_.unicast(member, datagram); }); });
  return bytes;
}

// ---- Making ----

void Emitter::drain(const std::function<void(const link::Burst&)>& take) {
  for (std::span rest(added_); !rest.empty();) {
    const auto differs = [&](const Mix& mix) {
      return mix.bytes() != rest[0].bytes() || mix.body_bytes != rest[0].body_bytes;
    };
    const std::span run(rest.begin(), std::ranges::find_if(rest, differs));
    take({run.size(), run[0].bytes(), false, [&](const link::Slots& datagrams) { write(run, datagrams); }});
    rest = rest.subspan(run.size());
  }
  added_.clear();
}

void Emitter::write(std::span<Mix> mixes, const link::Slots& datagrams) {
  const link::Slots bodies = datagrams.inner(Envelope{}.bytes() + mixes[0].header.bytes(), crypto::kTagBytes);
  for (std::size_t i = 0; i < mixes.size(); ++i) {
    const Mix& mix = mixes[i];
    if (coder_.payload_bytes(1) == 0) std::ranges::fill(bodies[i], 0);
    if (const std::size_t members = mix.body_bytes - mix.layout->symbol_bytes(); mix.piece) {
      mix.piece->decoder().recode(mix.header.group, random_, bodies[i].first(members),
                                  bodies[i].subspan(members, coder_.payload_bytes(mix.layout->symbol_bytes())));
    } else if (!mix.blob.empty()) {
      mix.header.slice == DataHeader::Slice::none ? mix_group(mixes, i, bodies) : mix_slice(mix, bodies[i]);
    }
    header_.clear();
    Writer out(header_);
    mix.header.write(out);
    std::ranges::copy(header_, datagrams[i].subspan(Envelope{}.bytes()).begin());
    cipher_.seal_in_place({link::Kind::cast_data, id_, mix.counter}, datagrams[i]);
  }
}

void Emitter::mix_group(std::span<Mix> mixes, std::size_t first, const link::Slots& bodies) {
  const Mix& lead = mixes[first];
  const ByteView blob = lead.blob;
  rows_.clear();
  payloads_.clear();
  for (std::size_t i = first; i < mixes.size(); ++i) {
    Mix& mix = mixes[i];
    if (mix.blob.data() != blob.data() || mix.header.group != lead.header.group) continue;
    mix.blob = {};
    Writer(rows_).raw(coefficients_.of(mix.counter, *mix.layout, mix.header));
    payloads_.push_back(bodies[i].data());
  }
  code::encode(*lead.layout, blob, lead.header.group, rows_, payloads_);
}

void Emitter::mix_slice(const Mix& mix, ByteSpan body) {
  const bool is_first = mix.header.slice == DataHeader::Slice::first;
  Bytes symbol(mix.layout->symbol_bytes());
  const ByteView row = coefficients_.of(mix.counter + (is_first ? 1 : 0), *mix.layout, mix.header);
  code::encode(*mix.layout, mix.blob, mix.header.group, row, symbol);
  std::ranges::copy(is_first ? ByteView(symbol).first(body.size()) : ByteView(symbol).last(body.size()), body.begin());
}

}  // namespace kestrel::cast
