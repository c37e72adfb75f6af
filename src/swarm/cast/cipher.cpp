#include "swarm/cast/cipher.hpp"

#include "core/code/packet.hpp"

namespace kestrel::cast {
namespace {

std::uint64_t nonce_of(const Envelope& envelope) {
  return std::uint64_t{envelope.id} << 40 | std::uint64_t{static_cast<std::uint8_t>(envelope.kind)} << 32 |
         envelope.counter;
}

// What the nonce has no room for. Associated data would make each data packet cost a fifth more.
ByteView member_in(ByteView datagram, const Envelope& envelope) {
  return datagram.first(envelope.bytes()).subspan(Envelope{}.bytes());
}

}  // namespace

std::optional<Envelope> Envelope::of(ByteView datagram) {
  Reader in(datagram);
  Envelope envelope{static_cast<link::Kind>(in.u8()), in.fixed<CastId>(), in.fixed<Counter>()};
  if (envelope.has_member()) envelope.member = in.fixed<MemberId>();
  const bool fits = in.left() > crypto::kTagBytes && datagram.size() <= link::kDatagramBytesMax;
  return fits && link::is_of_cast(datagram) ? std::optional(envelope) : std::nullopt;
}

void Envelope::write(Writer& out) const {
  out.u8(static_cast<std::uint8_t>(kind));
  out.fixed(id);
  out.fixed(counter);
  if (has_member()) out.fixed(member);
}

Cipher Cipher::of_member(const link::Suite& suite, const crypto::Secret& cast_key, MemberId member) {
  Bytes label = to_bytes(as_bytes("kestrel cast 1 member"));
  Writer(label).fixed(member);
  return Cipher(suite.seal(crypto::Cipher::chacha20_poly1305, crypto::hmac(cast_key, label)));
}

ByteView Cipher::seal(const Envelope& envelope, ByteView message) {
  datagram_.resize(envelope.bytes() + message.size() + crypto::kTagBytes);
  std::ranges::copy(message, ByteSpan(datagram_).subspan(envelope.bytes()).begin());
  seal_in_place(envelope, datagram_);
  return datagram_;
}

void Cipher::seal_in_place(const Envelope& envelope, ByteSpan datagram) {
  assert(datagram.size() > envelope.bytes() + crypto::kTagBytes && datagram.size() <= link::kDatagramBytesMax);
  clear_.clear();
  Writer out(clear_);
  envelope.write(out);
  std::ranges::copy(clear_, datagram.begin());
  const ByteSpan sealed = datagram.subspan(clear_.size());
  seal_->seal(nonce_of(envelope), member_in(datagram, envelope), sealed.first(sealed.size() - crypto::kTagBytes),
              sealed);
}

ByteView Cipher::open(const Envelope& envelope, ByteSpan datagram) {
  const ByteSpan sealed = datagram.subspan(envelope.bytes());
  if (!seal_->open(nonce_of(envelope), member_in(datagram, envelope), sealed)) return {};
  return sealed.first(sealed.size() - crypto::kTagBytes);
}

Coefficients::Coefficients(const crypto::Secret& cast_key)
    : salt_(link::first_word(crypto::hmac(cast_key, as_bytes("kestrel cast 1 coefficients")))) {}

ByteView Coefficients::of(Counter counter, const code::Layout& layout, const DataHeader& header) {
  row_.resize(layout.members(header.group).size());
  code::coefficients_from_seed(salt_ + counter, row_);
  if (header.strip && *header.strip < code::strips_in(row_.size())) code::keep_strip(*header.strip, row_);
  return row_;
}

}  // namespace kestrel::cast
