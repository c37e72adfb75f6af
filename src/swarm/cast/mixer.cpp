#include "swarm/cast/mixer.hpp"

#include "core/code/encoder.hpp"
#include "core/crypto/hash.hpp"

namespace kestrel::cast {

Mixer::Mixer(const link::Suite& suite, const Invitation& invitation, bool with_payloads)
    : id_(invitation.id),
      with_payloads_(with_payloads),
      cipher_(suite, invitation),
      coefficients_(invitation.key),
      random_(link::first_word(crypto::hmac(invitation.key, as_bytes("kestrel cast 1 mixes")))) {}

void Mixer::write(std::span<Mix> mixes, const link::Slots& datagrams) {
  const std::scoped_lock lock(mutex_);
  const link::Slots bodies = datagrams.inner(Envelope{}.bytes() + mixes[0].header.bytes(), crypto::kTagBytes);
  for (std::size_t i = 0; i < mixes.size(); ++i) {
    const Mix& mix = mixes[i];
    if (!with_payloads_) std::ranges::fill(bodies[i], 0);
    if (const std::size_t members = mix.body_bytes - mix.layout->symbol_bytes(); mix.piece) {
      mix.piece->decoder().recode(mix.header.group, random_, bodies[i].first(members),
                                  bodies[i].subspan(members, with_payloads_ ? mix.layout->symbol_bytes() : 0));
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

void Mixer::mix_group(std::span<Mix> mixes, std::size_t first, const link::Slots& bodies) {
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

void Mixer::mix_slice(const Mix& mix, ByteSpan body) {
  const bool is_first = mix.header.slice == DataHeader::Slice::first;
  Bytes symbol(mix.layout->symbol_bytes());
  const ByteView row = coefficients_.of(mix.counter + (is_first ? 1 : 0), *mix.layout, mix.header);
  code::encode(*mix.layout, mix.blob, mix.header.group, row, symbol);
  std::ranges::copy(is_first ? ByteView(symbol).first(body.size()) : ByteView(symbol).last(body.size()), body.begin());
}

}  // namespace kestrel::cast
