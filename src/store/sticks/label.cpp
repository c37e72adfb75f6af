#include "store/sticks/label.hpp"

#include "bundle/patch/range.hpp"
#include "core/crypto/aead.hpp"
#include "net/trust/seal.hpp"
#include "store/records/patch_folder.hpp"

namespace kestrel::sticks {
namespace {

constexpr std::array<std::uint8_t, 4> kMagic{'K', 'S', 'E', 'X'};
constexpr std::uint8_t kUpdateFormat = 3, kFormat = 2, kClearFormat = 1;
constexpr std::uint8_t kForFleetSecret = 0, kWithRecords = 1, kSettings = 2;  // kinds of recipient. Others are skipped
// A stick is read on another machine, whose processor may lack AES.
constexpr crypto::Cipher kCipher = crypto::Cipher::chacha20_poly1305;

crypto::Secret wrapping_key(const crypto::Secret& fleet_secret, ByteView salt) {
  Bytes message = to_bytes(as_bytes("kestrel export 2"));
  Writer(message).raw(salt);
  return crypto::hmac(fleet_secret, message);
}

// The salt depends on the text, so no wrapping key seals two.
Bytes wrap(const crypto::Hash& salt, Bytes plain, const crypto::Secret& fleet_secret) {
  Bytes recipient = to_bytes(salt);
  Writer(recipient).raw(seal(wrapping_key(fleet_secret, salt), 0, std::move(plain)));
  return recipient;
}

std::optional<Bytes> unwrap(ByteView recipient, const crypto::Secret& fleet_secret) {
  Reader in(recipient);
  const crypto::Secret wrapping = wrapping_key(fleet_secret, in.raw(sizeof(crypto::Hash)));
  return unseal(wrapping, 0, to_bytes(in.rest()));
}

// It is either just the key, or that sealed for each member.
std::optional<crypto::Secret> content_key(ByteView bytes, const FleetKeys& fleet) {
  if (bytes.size() == sizeof(crypto::Secret)) return Reader(bytes).array<sizeof(crypto::Secret)>();
  return trust::unseal_with(fleet.own_keys, bytes);
}

Result<bundle::SignedHead> parse_head(ByteView bytes, const FleetKeys& fleet) {
  bundle::SignedHead head = KESTREL_TRY(bundle::SignedHead::parse_any_signer(bytes, fleet.publisher));
  KESTREL_TRY(check_trusted(head, fleet));
  return head;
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
  Label label{KESTREL_TRY(parse_head(in.sized(), fleet)), key};
  Label::Update& update = label.update.emplace(Label::Update{.base = in.array<sizeof(bundle::VersionId)>(),
                                                             .since = in.varint(),
                                                             .segments = Bitmap(label.head->segment_count),
                                                             .bytes = in.varint(label.head->total_bytes)});
  for (const patch::Range& run : patch::read_ranges(in, update.segments.size()))
    update.segments.set_range(run.offset, run.end(), true);
  for (std::uint64_t left = in.varint(records::kChainMax); left > 0; --left) {
    update.patches.push_back(KESTREL_TRY(parse_head(in.sized(), fleet)));
    if (!update.patches.back()->patch || update.patches.back()->name != label.head->name) return damaged();
  }
  if (!in.done()) return damaged();
  return label;
}

// The checksum at its end tells damage from another fleet's secret.
Result<Label> parse_sealed(ByteView bytes, Reader& in, FleetKeys& fleet, trust::SharedRecords* heard) {
  std::optional<crypto::Secret> key;
  bool is_of_fleet = false;
  const auto hear = [&](ByteView records) -> Status {
    fleet.trust = KESTREL_TRY(fleet.trust->merged(records));
    if (heard != nullptr) *heard = KESTREL_TRY((*heard)->merged(records));
    return {};
  };
  for (std::uint64_t left = in.varint(in.left()); left > 0 && in.ok(); --left) {
    const std::uint8_t kind = in.u8();
    const ByteView recipient = in.sized();
    if (const auto settings = kind == kSettings && key ? unwrap(recipient, *key) : std::nullopt)
      KESTREL_TRY(hear(*settings));
    const std::optional<Bytes> plain = kind <= kWithRecords && !key ? unwrap(recipient, fleet.secret) : std::nullopt;
    if (!plain) continue;
    is_of_fleet = true;
    Reader content(*plain);
    if (kind == kWithRecords) KESTREL_TRY(hear(content.sized()));
    key = content_key(content.rest(), fleet);
  }
  const ByteView sealed_head = in.sized();
  const crypto::Hash checksum = crypto::sha256(bytes.first(bytes.size() - in.left()));
  if (in.array<sizeof checksum>() != checksum || !in.done()) return damaged();
  if (!key && is_of_fleet) {
    return failure(Error::Kind::denied,
                   "it is sealed for the fleet's members, and this machine was not one when it was exported. Give it "
                   "the current fleet.toml, or have it admitted and export again");
  }
  if (!key) return failure(Error::Kind::denied, "it is sealed for another fleet than that of the fleet file");
  const std::optional<Bytes> head = unseal(*key, Label::kHeadNonce, to_bytes(sealed_head));
  if (!head) return damaged();
  if (bytes[kMagic.size()] == kUpdateFormat) return parse_update(*head, *key, fleet);
  return Label{KESTREL_TRY(parse_head(*head, fleet)), key};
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

Status check_trusted(const bundle::SignedHead& head, const FleetKeys& fleet) {
  const trust::Validity validity = head.validity(fleet.trust ? *fleet.trust : *trust::Records::none(fleet.publisher));
  if (validity == trust::Validity::valid) return {};
  return failure(Error::Kind::denied, "{} v{} {}", head->name, head->number,
                 validity == trust::Validity::retired
                     ? "was signed with a key that has been replaced: publish it again"
                     : "needs trust records that this machine lacks: let its peer hear from the fleet first");
}

Result<Label> Label::parse(ByteView bytes, FleetKeys fleet, trust::SharedRecords* heard) {
  if (!fleet.trust) fleet.trust = trust::Records::none(fleet.publisher);
  Reader in(bytes);
  if (in.array<kMagic.size()>() != kMagic) return damaged();
  const unsigned format = in.u8();
  if (has_only_its_format_damaged(bytes)) return damaged();
  if (format > kUpdateFormat) {
    return failure(Error::Kind::bad_input, "it has format {}, and this program reads {}: upgrade it", format,
                   kUpdateFormat);
  }
  if (format < kClearFormat) return damaged();
  Label label = format == kClearFormat ? Label{KESTREL_TRY(parse_head(in.rest(), fleet))}
                                       : KESTREL_TRY(parse_sealed(bytes, in, fleet, heard));
  if (label.head->patch) return damaged();
  label.trust = fleet.trust;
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

Bytes Label::encode(const crypto::Secret& fleet_secret, const trust::Records* records) const {
  const bool has_records = records != nullptr && !records->bytes().empty();
  Bytes plain;
  if (has_records) Writer(plain).sized(records->book(trust::Part::rules).entries());
  Writer(plain).raw(has_records && !records->is_open() ? trust::seal_for(trust::recipients_of(*records), key.value())
                                                       : to_bytes(key.value()));
  const Bytes recipient = wrap(crypto::hmac(key.value(), plain), plain, fleet_secret);

  Bytes bytes = to_bytes(kMagic);
  Writer out(bytes);
  out.u8(update ? kUpdateFormat : kFormat);
  const ByteView settings = has_records ? records->book(trust::Part::settings).entries() : ByteView{};
  out.varint(settings.empty() ? 1 : 2);
  out.u8(has_records ? kWithRecords : kForFleetSecret);
  out.sized(recipient);
  if (!settings.empty()) {
    out.u8(kSettings);
    out.sized(wrap(crypto::hmac(*key, settings), to_bytes(settings), *key));
  }
  out.sized(seal(*key, kHeadNonce, content()));
  out.raw(crypto::sha256(bytes));
  return bytes;
}

}  // namespace kestrel::sticks
