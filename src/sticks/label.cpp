#include "sticks/label.hpp"

#include "crypto/aead.hpp"

namespace kestrel::sticks {
namespace {

constexpr std::array<std::uint8_t, 4> kMagic{'K', 'S', 'E', 'X'};
constexpr std::uint8_t kFormat = 2, kClearFormat = 1;
constexpr std::uint8_t kForFleetSecret = 0;  // the one kind of recipient so far. Others are skipped
// A stick is read on another machine, whose processor may lack AES.
constexpr crypto::Cipher kCipher = crypto::Cipher::chacha20_poly1305;

crypto::Secret wrapping_key(const crypto::Secret& fleet_secret, ByteView salt) {
  Bytes message = to_bytes(as_bytes("kestrel export 2"));
  Writer(message).raw(salt);
  return crypto::hmac(fleet_secret, message);
}

std::optional<crypto::Secret> unwrap(ByteView recipient, const crypto::Secret& fleet_secret) {
  Reader in(recipient);
  const crypto::Secret wrapping = wrapping_key(fleet_secret, in.raw(sizeof(crypto::Hash)));
  const std::optional<Bytes> key = unseal(wrapping, 0, to_bytes(in.rest()));
  if (!key || key->size() != sizeof(crypto::Secret)) return std::nullopt;
  return Reader(*key).array<sizeof(crypto::Secret)>();
}

tl::unexpected<Error> damaged() { return failure(Error::Kind::damaged, "its label is damaged"); }

bool has_only_its_format_damaged(ByteView bytes) {
  if (bytes.size() <= kMagic.size() + sizeof(crypto::Hash)) return false;
  Bytes covered = to_bytes(bytes.first(bytes.size() - sizeof(crypto::Hash)));
  covered[kMagic.size()] = kFormat;
  return std::ranges::equal(crypto::sha256(covered), bytes.last(sizeof(crypto::Hash)));
}

// The checksum at its end tells damage from another fleet's secret.
Result<Label> parse_sealed(ByteView bytes, Reader& in, const FleetKeys& fleet) {
  std::optional<crypto::Secret> key;
  for (std::uint64_t left = in.varint(in.left()); left > 0 && in.ok(); --left) {
    const std::uint8_t kind = in.u8();
    const ByteView recipient = in.sized();
    if (kind == kForFleetSecret && !key) key = unwrap(recipient, fleet.secret);
  }
  const ByteView sealed_head = in.sized();
  const crypto::Hash checksum = crypto::sha256(bytes.first(bytes.size() - in.left()));
  if (in.array<sizeof checksum>() != checksum || !in.done()) return damaged();
  if (!key) return failure(Error::Kind::denied, "it is sealed for another fleet than that of the fleet file");
  const std::optional<Bytes> head = unseal(*key, Label::kHeadNonce, to_bytes(sealed_head));
  if (!head) return damaged();
  return Label{KESTREL_TRY(bundle::SignedHead::parse(*head, fleet.publisher)), key};
}

}  // namespace

Bytes seal(const crypto::Secret& key, std::uint64_t nonce, Bytes plain) {
  const std::size_t size = plain.size();
  plain.resize(size + crypto::kTagBytes);
  crypto::Aead(kCipher, key).seal(nonce, {}, ByteView(plain).first(size), plain);
  return plain;
}

std::optional<Bytes> unseal(const crypto::Secret& key, std::uint64_t nonce, Bytes sealed) {
  if (!crypto::Aead(kCipher, key).open(nonce, {}, sealed)) return std::nullopt;
  sealed.resize(sealed.size() - crypto::kTagBytes);
  return sealed;
}

Result<Label> Label::parse(ByteView bytes, const FleetKeys& fleet) {
  Reader in(bytes);
  if (in.array<kMagic.size()>() != kMagic) return damaged();
  const unsigned format = in.u8();
  if (format != kFormat && has_only_its_format_damaged(bytes)) return damaged();
  if (format > kFormat) {
    return failure(Error::Kind::bad_input, "it has format {}, and this program reads {}: upgrade it", format, kFormat);
  }
  if (format == kFormat) return parse_sealed(bytes, in, fleet);
  if (format != kClearFormat) return damaged();
  return Label{KESTREL_TRY(bundle::SignedHead::parse(in.rest(), fleet.publisher))};
}

bool Label::is_in_the_clear(ByteView bytes) {
  Reader in(bytes);
  return in.array<kMagic.size()>() == kMagic && in.u8() == kClearFormat && !has_only_its_format_damaged(bytes);
}

Bytes Label::encode(const crypto::Secret& fleet_secret) const {
  const crypto::Hash salt = crypto::hmac(key.value(), as_bytes("salt"));
  Bytes recipient = to_bytes(salt);
  Writer(recipient).raw(seal(wrapping_key(fleet_secret, salt), 0, to_bytes(*key)));

  Bytes bytes = to_bytes(kMagic);
  Writer out(bytes);
  out.u8(kFormat);
  out.varint(1);
  out.u8(kForFleetSecret);
  out.sized(recipient);
  out.sized(seal(*key, kHeadNonce, to_bytes(head.bytes())));
  out.raw(crypto::sha256(bytes));
  return bytes;
}

}  // namespace kestrel::sticks
