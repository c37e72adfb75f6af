#include "sticks/label.hpp"

#include "crypto/aead.hpp"
#include "patch/range.hpp"
#include "records/patch_folder.hpp"

namespace kestrel::sticks {
namespace {

constexpr std::array<std::uint8_t, 4> kMagic{'K', 'S', 'E', 'X'};
constexpr std::uint8_t kUpdateFormat = 3, kFormat = 2, kClearFormat = 1;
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
  return std::ranges::any_of(std::array{kFormat, kUpdateFormat}, [&](std::uint8_t format) {
    covered[kMagic.size()] = format;
    return format != bytes[kMagic.size()] &&
           std::ranges::equal(crypto::sha256(covered), bytes.last(sizeof(crypto::Hash)));
  });
}

Result<Label> parse_update(ByteView content, const crypto::Secret& key, const FleetKeys& fleet) {
  Reader in(content);
  Label label{KESTREL_TRY(bundle::SignedHead::parse(in.sized(), fleet.publisher)), key};
  Label::Update& update = label.update.emplace(Label::Update{.base = in.array<sizeof(bundle::VersionId)>(),
                                                             .since = in.varint(),
                                                             .segments = Bitmap(label.head->segment_count),
                                                             .bytes = in.varint(label.head->total_bytes)});
  for (const patch::Range& run : patch::read_ranges(in, update.segments.size()))
    update.segments.set_range(run.offset, run.end(), true);
  for (std::uint64_t left = in.varint(records::kChainMax); left > 0; --left) {
    update.patches.push_back(KESTREL_TRY(bundle::SignedHead::parse(in.sized(), fleet.publisher)));
    if (!update.patches.back()->patch || update.patches.back()->name != label.head->name) return damaged();
  }
  if (!in.done()) return damaged();
  return label;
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
  if (bytes[kMagic.size()] == kUpdateFormat) return parse_update(*head, *key, fleet);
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
  if (has_only_its_format_damaged(bytes)) return damaged();
  if (format > kUpdateFormat) {
    return failure(Error::Kind::bad_input, "it has format {}, and this program reads {}: upgrade it", format,
                   kUpdateFormat);
  }
  if (format < kClearFormat) return damaged();
  Label label = format == kClearFormat ? Label{KESTREL_TRY(bundle::SignedHead::parse(in.rest(), fleet.publisher))}
                                       : KESTREL_TRY(parse_sealed(bytes, in, fleet));
  if (label.head->patch) return damaged();
  return label;
}

bool Label::Update::starts_from(const bundle::VersionId& version) const {
  return version == base || std::ranges::count(patches, version, [](const auto& it) { return it->patch->base; }) > 0;
}

Bytes Label::content() const {
  if (!update) return to_bytes(head.bytes());
  const Bitmap& segments = update->segments;
  std::vector<patch::Range> runs;
  for (auto at = segments.find(true); at < segments.size(); at = segments.find(true, runs.back().end()))
    runs.push_back(patch::Range::between(at, segments.find(false, at)));
  Bytes bytes;
  Writer out(bytes);
  out.sized(head.bytes());
  out.raw(update->base);
  out.varint(update->since);
  out.varint(update->bytes);
  patch::write_ranges(out, runs);
  out.varint(update->patches.size());
  for (const bundle::SignedHead& patch : update->patches) out.sized(patch.bytes());
  return bytes;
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
  out.u8(update ? kUpdateFormat : kFormat);
  out.varint(1);
  out.u8(kForFleetSecret);
  out.sized(recipient);
  out.sized(seal(*key, kHeadNonce, content()));
  out.raw(crypto::sha256(bytes));
  return bytes;
}

}  // namespace kestrel::sticks
