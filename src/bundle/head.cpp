#include "bundle/head.hpp"

#include <utility>

#include "bundle/audience.hpp"
#include "bundle/kept_token.hpp"
#include "bundle/names.hpp"
#include "core/base/codec.hpp"
#include "core/base/tagged.hpp"
#include "net/trust/records.hpp"

namespace kestrel::bundle {
namespace {

// The signature covers these bytes too, so that nothing else that the key signs can pass for a head.
constexpr std::array<std::uint8_t, 4> kMagic{'K', 'S', 'H', 'D'};
constexpr std::uint8_t kFormat = 2;                                 // format 1 is the same without tagged fields
constexpr std::uint64_t kNumberMax = (std::uint64_t{1} << 53) - 1;  // exact in any reader of JSON

// A reader may skip an even tag that it does not know. An odd one changes what the head means.
enum class Tag : std::uint8_t {
  floor = 1,
  priority = 2,
  withdrawn = 3,
  is_private = 5,
  kind = 7,
  ancestors = 8,
  audience = 9,
  unseen = 10,
  handovers = 12,
  target = 13,
  salt = 14,
  base = 15,
  outdated = 16,
  sizes = 17,
  duplicates = 18,
  trials = 20,
  restores = 22,
  open_trials = 24,
  undoes = 26,
  last_withdrawal = 28,
  edits = 30,
  signer = 31,
  basis = 33,
  earlier_contents = 34,
  files_mark = 36,
  nearest = 38
};
constexpr std::uint64_t kPatchKind = 1;

struct Decoded {
  Head head;
  std::optional<crypto::PublicKey> signer;  // unless it is the fleet's first publisher
  bool later = false;                       // only a later release can tell what it means
  bool well_formed = false;
};

std::vector<Ancestry::Mark> read_marks(Reader& in) {
  std::vector<Ancestry::Mark> marks;
  while (in.left() > 0) marks.push_back(in.array<sizeof(Ancestry::Mark)>());
  return marks;
}

// A head with no list of earlier contents may name one or two, each by a number made of its first bytes.
void read_undone(Reader& in, Head& head) {
  const std::uint64_t number = in.varint();
  Bytes start;
  Writer(start).fixed(number);
  if (number != 0) head.earlier_contents.push_back(Reader(start).array<sizeof(Ancestry::Mark)>());
}

void write_marks(Writer& out, Tag tag, const std::vector<Ancestry::Mark>& marks) {
  Bytes bytes;
  for (const Ancestry::Mark& mark : marks) Writer(bytes).raw(mark);
  if (!bytes.empty()) write_field(out, tag, bytes);
}

void read_patch_field(Tag tag, Reader& value, PatchHead& patch) {
  if (tag == Tag::sizes) {
    patch.table_bytes = value.varint();
    patch.spared_bytes = value.varint(2 * kBundleBytesMax);
  } else {
    (tag == Tag::target ? patch.target : patch.base) = value.array<sizeof(VersionId)>();
  }
}

void write_patch_sizes(Writer& out, const PatchHead& patch) {
  Bytes sizes;
  Writer(sizes).varint(patch.table_bytes);
  Writer(sizes).varint(patch.spared_bytes);
  write_field(out, Tag::sizes, sizes);
}

Bytes last_withdrawal_field(const Head& head) {
  Bytes value, field;
  Writer(value).varint(head.last_withdrawal);
  if (head.withdrawn) {
    for (const std::uint64_t number : {head.earlier_floor, std::uint64_t{0}, std::uint64_t{head.earlier_target}})
      Writer(value).varint(number);
    if (head.earlier_hashing == crypto::Hashing::sha256) Writer(value).varint(1);
  }
  Writer out(field);
  if (head.last_withdrawal != 0) write_field(out, Tag::last_withdrawal, value);
  return field;
}

BlobRef read_page_field(Reader& value) {
  const BlobRef page{value.array<sizeof(crypto::Hash)>(), value.varint32(kPageBytesMax)};
  if (page.bytes == 0) value.fail();
  return page;
}

bool has_room(const Bytes& head, std::size_t more_bytes) {
  return head.size() + more_bytes + sizeof(crypto::Signature) <= kHeadBytesMax;
}

// A version is whole without it, so it gives way in a head that is full. Returns whether it is written.
bool write_page_field(Bytes& head, std::size_t bytes_after, Tag tag, const BlobRef& page, ByteView more = {}) {
  Bytes value = to_bytes(page.hash);
  Writer(value).varint(page.bytes);
  Writer(value).raw(more);
  if (!has_room(head, 2 + value.size() + bytes_after)) return false;
  Writer out(head);
  write_field(out, tag, value);
  return true;
}

// Only later commands read these, so `head` loses what has no room.
void write_notes(Bytes& bytes, Head& head) {
  constexpr std::size_t kFrameBytesMax = 3, kNearestBytesMax = 18;
  const auto fitting = [&](std::size_t count, std::size_t bytes_each) {
    while (count > 0 && !has_room(bytes, kFrameBytesMax + count * bytes_each)) --count;
    return count;
  };
  Writer out(bytes);
  head.earlier_contents.resize(fitting(head.earlier_contents.size(), sizeof(Ancestry::Mark)));
  write_marks(out, Tag::earlier_contents, head.earlier_contents);
  if (fitting(1, sizeof(Ancestry::Mark)) == 0) head.files_mark.reset();
  if (head.files_mark) write_field(out, Tag::files_mark, *head.files_mark);
  head.ancestry.nearest.resize(fitting(head.ancestry.nearest.size(), kNearestBytesMax));
  Bytes nearest;
  for (const auto& [id, number] : head.ancestry.nearest) Writer(nearest).fixed(id), Writer(nearest).varint(number);
  if (!nearest.empty()) write_field(out, Tag::nearest, nearest);
}

void lay_out_fixed_fields(Codec io, Head& head) {
  code::Geometry& geometry = head.geometry;
  io.sized(head.name, kBundleNameBytesMax).varint(head.number).varint(head.total_bytes).varint(head.segment_count);
  io.varint(geometry.symbol_bytes).varint(geometry.own).varint(geometry.borrowed);
  io.varint(geometry.overlap, code::Overlap::grid).raw(head.root.hash).varint(head.root.bytes);
}

// Reads the bytes before the signature.
Decoded decode(ByteView bytes) {
  Reader in(bytes);
  if (in.array<kMagic.size()>() != kMagic) return {};
  const unsigned format = in.u8();
  if (format == 0 || format > kFormat) return {.later = format > kFormat};
  Decoded decoded;
  Head& head = decoded.head;
  lay_out_fixed_fields(Codec(in), head);
  if (format > 1) {
    read_fields<Tag>(in, [&](Tag tag, Reader& value) {
      switch (tag) {
        case Tag::floor:
          head.floor = value.varint();
          break;
        case Tag::priority:
          head.priority = value.varint32();
          break;
        case Tag::withdrawn:
          head.withdrawn = true;
          break;
        case Tag::is_private:
          head.is_private = true;
          break;
        case Tag::ancestors:
          head.ancestry.marks = read_marks(value);
          break;
        case Tag::audience:
          head.audience = read_words(value);
          if (head.audience.empty()) value.fail();
          break;
        case Tag::unseen:
          head.unseen_up_to = value.varint();
          break;
        case Tag::handovers:
          head.ancestry.handovers = read_marks(value);
          break;
        case Tag::salt:
          head.salt = value.varint();
          break;
        case Tag::outdated:
          head.ancestry.outdated = read_marks(value);
          break;
        case Tag::duplicates:
          head.duplicates = read_page_field(value);
          break;
        case Tag::trials:
          head.trials = value.varint(head.number);
          break;
        case Tag::restores:
          head.restores = value.varint();
          break;
        case Tag::open_trials:
          head.open_trials = value.varint();
          break;
        case Tag::undoes:
          read_undone(value, head);
          break;
        case Tag::earlier_contents:
          head.earlier_contents = read_marks(value);
          break;
        case Tag::last_withdrawal:
          head.last_withdrawal = value.varint(head.number);
          if (!head.withdrawn) break;
          head.earlier_floor = value.varint(head.number);
          read_undone(value, head);
          head.earlier_target = value.varint32(UINT32_MAX);
          if (value.left() > 0 && value.varint() == 1) head.earlier_hashing = crypto::Hashing::sha256;
          break;
        case Tag::nearest:
          while (value.left() > 0) head.ancestry.nearest.push_back({value.fixed<std::uint64_t>(), value.varint()});
          break;
        case Tag::files_mark:
          head.files_mark = value.array<sizeof(Ancestry::Mark)>();
          break;
        case Tag::edits:
          head.edits.emplace().page = read_page_field(value);
          head.edits->base = value.array<sizeof(Ancestry::Mark)>();
          break;
        case Tag::signer:
          decoded.signer = value.array<sizeof(crypto::PublicKey)>();
          break;
        case Tag::basis:
          head.basis = trust::Basis::read(value);
          break;
        case Tag::kind:
          decoded.later |= value.varint() != kPatchKind;
          head.patch.emplace();
          break;
        case Tag::target:
        case Tag::base:
        case Tag::sizes:
          head.patch ? read_patch_field(tag, value, *head.patch) : value.fail();
          break;
        default:
          decoded.later |= static_cast<unsigned>(tag) % 2 == 1;
      }
    });
  }
  decoded.well_formed = in.done() && bytes.size() + sizeof(crypto::Signature) <= kHeadBytesMax;
  return decoded;
}

ByteView before_signature(ByteView bytes) {
  return bytes.first(bytes.size() - std::min(bytes.size(), sizeof(crypto::Signature)));
}

// A key that is not the fleet's own signs the fleet's id too.
Bytes signed_text(ByteView covered, const crypto::PublicKey& signer, const crypto::PublicKey& fleet) {
  Bytes text = to_bytes(covered);
  if (signer != fleet) Writer(text).raw(fleet);
  return text;
}

tl::unexpected<Error> not_signed() {
  return failure(Error::Kind::denied, "this head is damaged, or not signed by the publisher in the fleet file");
}

Status check(const Head& head) {
  KESTREL_TRY(check_bundle_name(head.name));
  KESTREL_TRY(code::check(head.geometry));
  // Each replacement of a key opens more numbers, so a thief cannot take a name's last one.
  const std::uint64_t number_max = kNumberMax * (head.basis.replacements + 1);
  if (head.number == 0 || head.number > number_max) {
    return failure(Error::Kind::bad_input, "a version's number must be from 1 to {}", number_max);
  }
  if (head.total_bytes > kBundleBytesMax || head.segment_count > kSegmentsMax) {
    return failure(Error::Kind::bad_input, "a bundle may have at most {} bytes in {} segments: split it",
                   kBundleBytesMax, kSegmentsMax);
  }
  if (head.segment_count > head.total_bytes ||
      head.total_bytes > head.segment_count * head.geometry.segment_bytes_max() || head.root.bytes == 0 ||
      head.root.bytes > kPageBytesMax) {
    return failure(Error::Kind::bad_input, "the sizes in the head of {} contradict each other", head.name);
  }
  const bool bad_patch = head.patch && (head.patch->table_bytes == 0 || head.patch->table_bytes > head.total_bytes);
  if (bad_patch || head.floor > head.number || (head.withdrawn && (head.total_bytes > 0 || !head.audience.empty()))) {
    return failure(Error::Kind::bad_input, "the fields in the head of {} contradict each other", head.name);
  }
  return {};
}

}  // namespace

BlobRef BlobRef::of(ByteView blob, crypto::Hashing by) {
  return {crypto::hash(by, blob), static_cast<std::uint32_t>(blob.size()), by};
}

BlobRef BlobRef::short_of(ByteView blob) {
  BlobRef ref = of(blob);
  std::fill(ref.hash.begin() + kShortHashBytes, ref.hash.end(), 0);
  return ref;
}

bool BlobRef::matches(ByteView blob) const {
  const bool is_short = std::all_of(hash.begin() + kShortHashBytes, hash.end(), [](auto byte) { return byte == 0; });
  return blob.size() == bytes && *this == (is_short ? short_of(blob) : of(blob, by));
}

Ancestry Ancestry::after(const VersionId& id, std::span<const Mark> repeats, std::span<const Mark> passed) const {
  Ancestry next = *this;
  next.marks.insert(next.marks.begin(), mark_of(id));
  next.marks.resize(std::min(next.marks.size(), kAncestorsMax));
  next.handovers.insert(next.handovers.begin(), mark_of(id));
  next.handovers.insert(next.handovers.begin(), repeats.begin(), repeats.end());
  for (const Mark& mark : passed) {
    if (std::erase(next.handovers, mark) > 0 && std::ranges::count(next.marks, mark) == 0)
      next.outdated.insert(next.outdated.begin(), mark);
  }
  next.handovers.resize(std::min(next.handovers.size(), kHandoversMax));
  next.outdated.resize(std::min(next.outdated.size(), kOutdatedMax));
  return next;
}

Status check_bundle_name(std::string_view name) {
  const auto alphanumeric = [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
  };
  const auto allowed = [&](char c) { return alphanumeric(c) || c == '.' || c == '_' || c == '-'; };
  if (name.empty() || name.size() > kBundleNameBytesMax || !alphanumeric(name.front()) ||
      !std::ranges::all_of(name, allowed)) {
    return failure(
        Error::Kind::bad_input,
        "{} cannot name a bundle: use 1 to {} letters, digits, '.', '_' or '-', with a letter or digit first",
        shown(name), kBundleNameBytesMax);
  }
  return {};
}

Result<SignedHead> SignedHead::sign(const Head& head, const crypto::Secret& publisher_key,
                                    const std::optional<crypto::PublicKey>& fleet) {
  KESTREL_TRY(check(head));
  SignedHead made;
  Writer out(made.bytes_);
  out.raw(kMagic);
  out.u8(kFormat);
  made.head_ = head;
  lay_out_fixed_fields(Codec(out), made.head_);
  write_number_field(out, Tag::floor, head.floor);
  write_number_field(out, Tag::priority, head.priority);
  if (head.withdrawn) write_field(out, Tag::withdrawn);
  if (head.is_private) write_field(out, Tag::is_private);
  if (head.patch) write_number_field(out, Tag::kind, kPatchKind);
  write_marks(out, Tag::ancestors, head.ancestry.marks);
  if (!head.audience.empty()) write_field(out, Tag::audience, encode_words(head.audience));
  write_number_field(out, Tag::unseen, head.unseen_up_to);
  write_marks(out, Tag::handovers, head.ancestry.handovers);
  if (head.patch) write_field(out, Tag::target, head.patch->target);
  write_number_field(out, Tag::salt, head.salt);
  if (head.patch) write_field(out, Tag::base, head.patch->base);
  write_marks(out, Tag::outdated, head.ancestry.outdated);
  if (head.patch) write_patch_sizes(out, *head.patch);
  made.signer_ = crypto::public_key(publisher_key);
  Bytes last_fields;
  Writer last(last_fields);
  if (fleet && fleet != made.signer_) write_field(last, Tag::signer, made.signer_);
  if (head.basis != trust::Basis{}) write_field(last, Tag::basis, head.basis.encode());
  const Bytes withdrawal = last_withdrawal_field(head);
  const std::size_t reserved = withdrawal.size() + last_fields.size();
  if (head.duplicates && !write_page_field(made.bytes_, reserved, Tag::duplicates, *head.duplicates))
    made.head_.duplicates.reset();
  for (const auto& [tag, number] : {std::pair{Tag::trials, &Head::trials}, std::pair{Tag::restores, &Head::restores},
                                    std::pair{Tag::open_trials, &Head::open_trials}}) {
    const std::size_t before = made.bytes_.size();
    write_number_field(out, tag, head.*number);
    if (has_room(made.bytes_, reserved)) continue;
    made.bytes_.resize(before);
    made.head_.*number = 0;
  }
  out.raw(withdrawal);
  if (head.edits && !write_page_field(made.bytes_, last_fields.size(), Tag::edits, head.edits->page, head.edits->base))
    made.head_.edits.reset();
  out.raw(last_fields);
  write_notes(made.bytes_, made.head_);
  out.raw(crypto::sign(publisher_key, signed_text(made.bytes_, made.signer_, fleet.value_or(made.signer_))));
  if (made.bytes_.size() > kHeadBytesMax)
    return failure(Error::Kind::bad_input, "the head of {} is too long: use a shorter name", head.name);
  made.id_ = crypto::sha256(made.bytes_);
  return made;
}

std::uint64_t SignedHead::short_id() const {
  std::uint64_t start = 0;
  for (const std::uint8_t byte : ByteView(id_).first(sizeof start)) start = start << 8 | byte;
  return start;
}

bool SignedHead::has_first_format() const { return bytes_.at(kMagic.size()) == 1; }

bool SignedHead::has_later_format(ByteView bytes) { return decode(before_signature(bytes)).later; }

trust::Validity SignedHead::validity(const trust::Records& records) const {
  const trust::Validity validity = records.validity(signer_, id_, head_.basis);
  if (validity != trust::Validity::retired) return validity;
  return records.validity(signer_, kept_token(short_id(), head_.name, head_.number), head_.basis);
}

bool SignedHead::weigh(const trust::Records& records, bool whole) {
  const Weight untrusted = whole ? Weight::only_held : Weight::none;
  const Weight weight = validity(records) == trust::Validity::retired ? untrusted : Weight::trusted;
  return std::exchange(weight_, weight) != weight;
}

bool SignedHead::supersedes(const SignedHead& other) const {
  const auto key = [](const SignedHead& one) {
    const std::uint32_t era = one.is_trusted() ? 0 : one->basis.replacements;  // a thief's number tells no order
    return std::tuple(one.weight_, era, one->rank().key(), one.id_);
  };
  return key(*this) > key(other);
}

bool SignedHead::casts_doubt_on(const SignedHead& other) const {
  if (is_trusted() || !other.is_trusted() || other->name != head_.name ||
      other->basis.replacements > head_.basis.replacements)
    return false;
  if (weight_ == Weight::none) return other->number < head_.floor;
  SignedHead as_signed = *this;
  as_signed.weight_ = Weight::trusted;
  return as_signed.supersedes(other);
}

void SignedHead::spread_doubt(std::span<SignedHead* const> heads) {
  for (const SignedHead* held : heads) {
    if (held->weight_ != Weight::only_held) continue;
    for (SignedHead* other : heads) {
      if (held->casts_doubt_on(*other)) other->weight_ = Weight::none;
    }
  }
}

Result<SignedHead> SignedHead::parse(ByteView bytes, const crypto::PublicKey& publisher) {
  SignedHead head = KESTREL_TRY(parse_any_signer(bytes, publisher));
  if (head.signer_ != publisher) return not_signed();
  return head;
}

Result<SignedHead> SignedHead::parse_any_signer(ByteView bytes, const crypto::PublicKey& fleet) {
  const ByteView covered = before_signature(bytes);
  Decoded decoded = decode(covered);
  if (decoded.later) return failure(Error::Kind::bad_input, "this head needs a later release: upgrade this program");
  if (!decoded.well_formed) return failure(Error::Kind::bad_input, "this is not a signed head, or it is cut short");
  const crypto::PublicKey signer = decoded.signer.value_or(fleet);
  const auto signature = Reader(bytes.subspan(covered.size())).array<sizeof(crypto::Signature)>();
  if (!crypto::verify(signer, signed_text(covered, signer, fleet), signature)) return not_signed();
  KESTREL_TRY(check(decoded.head));
  SignedHead parsed;
  parsed.head_ = std::move(decoded.head);
  parsed.signer_ = signer;
  parsed.bytes_ = to_bytes(bytes);
  parsed.id_ = crypto::sha256(bytes);
  return parsed;
}

}  // namespace kestrel::bundle
