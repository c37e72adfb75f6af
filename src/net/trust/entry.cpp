#include "net/trust/entry.hpp"

#include "core/base/tagged.hpp"

namespace kestrel::trust {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::string_view kEntryLabel = "kestrel trust 1 entry", kCharterLabel = "kestrel trust 1 charter";
constexpr std::string_view kTicketLabel = "kestrel trust 1 ticket";

enum class Tag : std::uint8_t {
  join = 1,
  earlier,
  listed,
  revoked,
  charter,
  publisher,
  retired,
  kept,
  settings,
  seen,
  used
};

Bytes labelled(std::string_view label, const Key& fleet, ByteView content) {
  Bytes message = to_bytes(as_bytes(label));
  Writer(message).raw(fleet);
  Writer(message).raw(content);
  return message;
}

template <class Item>
void write_list(Writer& out, Tag tag, std::vector<Item>& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
  Bytes bytes;
  for (const Item& item : items) Writer(bytes).raw(item);
  if (!items.empty()) write_field(out, tag, bytes);
}

template <class Item>
void read_into(std::vector<Item>& items, Reader& in) {
  while (in.left() > 0) items.push_back(in.array<sizeof(Item)>());
  if (std::ranges::adjacent_find(items, std::greater_equal{}) != items.end()) in.fail();
}

template <class Item>
void read_into(std::optional<Item>& item, Reader& in) {
  item = in.array<sizeof(Item)>();
}

std::map<Mark, Used> read_used(Reader& in) {
  std::map<Mark, Used> all;
  while (in.left() > 0) {
    const Mark bundle = in.array<sizeof(Mark)>();
    all[bundle] = {in.varint(), in.varint(), in.varint()};
  }
  return all;
}

Bytes encode_used(const std::map<Mark, Used>& all) {
  Bytes bytes;
  Writer out(bytes);
  for (const auto& [bundle, used] : all) {
    out.raw(bundle);
    for (const std::uint64_t number : {used.number, used.floor, used.last_withdrawal}) out.varint(number);
  }
  return bytes;
}

void take_field(Decision& decision, Tag tag, Reader& value) {
  if (tag == Tag::join) read_into(decision.join, value);
  if (tag == Tag::earlier) read_into(decision.earlier, value);
  if (tag == Tag::listed) read_into(decision.listed, value);
  if (tag == Tag::revoked) read_into(decision.revoked, value);
  if (tag == Tag::charter) read_into(decision.charter, value);
  if (tag == Tag::publisher) read_into(decision.publisher, value);
  if (tag == Tag::retired) read_into(decision.retired, value);
  if (tag == Tag::kept) read_into(decision.kept, value);
  if (tag == Tag::settings) decision.settings = read_settings(value);
  if (tag == Tag::used) decision.used = read_used(value);
  if (tag != Tag::seen) return;
  for (auto& seen = decision.seen.emplace(); value.left() > 0;) seen.push_back(value.varint());
}

}  // namespace

void Used::add(const Used& more) {
  *this = {std::max(number, more.number), std::max(floor, more.floor), std::max(last_withdrawal, more.last_withdrawal)};
}

Mark mark_of_bundle(std::string_view name) { return Reader(crypto::sha256(as_bytes(name))).array<sizeof(Mark)>(); }

Entry Entry::sign(const Key& fleet, Decision decision, const crypto::Secret& key) {
  Entry entry{std::move(decision), crypto::public_key(key)};
  Writer out(entry.bytes);
  out.u8(kFormat);
  out.raw(entry.signer);
  out.varint(entry.serial);
  out.varint(entry.epoch);
  if (entry.join) write_field(out, Tag::join, *entry.join);
  write_list(out, Tag::earlier, entry.earlier);
  write_list(out, Tag::listed, entry.listed);
  write_list(out, Tag::revoked, entry.revoked);
  if (entry.charter) write_field(out, Tag::charter, *entry.charter);
  if (entry.publisher) write_field(out, Tag::publisher, *entry.publisher);
  if (entry.retired) write_field(out, Tag::retired, *entry.retired);
  write_list(out, Tag::kept, entry.kept);
  if (!entry.settings.empty()) write_field(out, Tag::settings, encode_settings(entry.settings));
  if (entry.seen) {
    Bytes serials;
    for (const std::uint64_t serial : *entry.seen) Writer(serials).varint(serial);
    write_field(out, Tag::seen, serials);
  }
  if (entry.used) write_field(out, Tag::used, encode_used(*entry.used));
  out.raw(crypto::sign(key, labelled(kEntryLabel, fleet, entry.bytes)));
  entry.id = crypto::sha256(entry.bytes);
  return entry;
}

std::optional<Entry> Entry::parse(const Key& fleet, ByteView bytes) {
  constexpr std::size_t kSignatureBytes = sizeof(crypto::Signature);
  if (bytes.size() <= kSignatureBytes || bytes[0] != kFormat) return std::nullopt;
  const ByteView covered = bytes.first(bytes.size() - kSignatureBytes);
  Reader in(covered.subspan(1));
  Entry entry;
  entry.signer = in.array<sizeof(Key)>();
  entry.serial = in.varint();
  entry.epoch = in.varint32(kReplacementsMax);
  read_fields<Tag>(in, [&](Tag tag, Reader& value) { take_field(entry, tag, value); });
  const bool changes_keys = entry.publisher || entry.retired || !entry.kept.empty();
  // The retired key's policies go, so another must take their place in the same instant.
  if (!in.done() || (changes_keys && !entry.charter) || (entry.retired && !entry.join)) return std::nullopt;
  if (!entry.settings.empty() && (entry.charter || entry.join || !entry.listed.empty() || !entry.revoked.empty()))
    return std::nullopt;
  const auto signature = Reader(bytes.last(kSignatureBytes)).array<kSignatureBytes>();
  if (!crypto::verify(entry.signer, labelled(kEntryLabel, fleet, covered), signature)) return std::nullopt;
  if (entry.charter && !is_charter(fleet, entry.signer, *entry.charter)) return std::nullopt;
  entry.bytes = to_bytes(bytes);
  entry.id = crypto::sha256(bytes);
  return entry;
}

crypto::Signature sign_charter(const crypto::Secret& first_key, const Key& recovery) {
  return crypto::sign(first_key, labelled(kCharterLabel, crypto::public_key(first_key), recovery));
}

bool is_charter(const Key& fleet, const Key& recovery, const crypto::Signature& charter) {
  return crypto::verify(fleet, labelled(kCharterLabel, fleet, recovery), charter);
}

Ticket Ticket::issue(const Key& fleet, const Key& holder, const crypto::Secret& voucher) {
  return {crypto::public_key(voucher), crypto::sign(voucher, labelled(kTicketLabel, fleet, holder))};
}

bool Ticket::is_for(const Key& fleet, const Key& holder) const {
  return crypto::verify(voucher, labelled(kTicketLabel, fleet, holder), signature);
}

Bytes Ticket::encode() const {
  Bytes bytes = to_bytes(voucher);
  Writer(bytes).raw(signature);
  return bytes;
}

std::optional<Ticket> Ticket::parse(ByteView bytes) {
  Reader in(bytes);
  const Ticket ticket{in.array<sizeof(Key)>(), in.array<sizeof(crypto::Signature)>()};
  return in.done() ? std::optional(ticket) : std::nullopt;
}

}  // namespace kestrel::trust
