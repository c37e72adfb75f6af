#include "fleet/census/saved.hpp"

namespace kestrel::census {
namespace {

constexpr std::string_view kMagic = "kestrel roster 2\n", kMagicOfFormat1 = "kestrel roster 1\n";

}  // namespace

void Saved::add(const Saved& other) {
  std::map<link::PeerId, std::vector<Stamp>> own;
  for (const Item& item : items) {
    if (const auto card = Card::parse(*item.entry.card)) own[card->id].push_back(card->stamp);
  }
  for (const Item& item : other.items) {
    const auto card = Card::parse(*item.entry.card);
    if (!card) continue;
    const bool is_news = std::ranges::none_of(own[card->id], [&](const Stamp& it) { return it.outdates(card->stamp); });
    if (is_news) items.push_back({item.entry, 0, UINT32_MAX});
  }
}

Bytes Saved::encode(Time now) const {
  Bytes bytes = to_bytes(as_bytes(kMagic));
  Writer out(bytes);
  write_part(out, challenge);
  for (const Item& item : items) {
    out.sized(*item.entry.card);
    out.sized(item.entry.pulse);
    out.varint(seconds_gone(now, item.entry));
    out.varint(item.answer_number);
    out.varint(item.news_number);
  }
  return bytes;
}

Saved Saved::parse(Time now, ByteView bytes, Duration elapsed) {
  Saved saved;
  Reader in(bytes);
  const std::string_view magic = as_text(in.raw(kMagic.size()));
  const bool has_numbers = magic == kMagic;
  if (!has_numbers && magic != kMagicOfFormat1) return saved;
  if (has_numbers) saved.challenge = read_part<Challenge>(in);
  while (in.left() > 0) {
    Item item{{.card = std::make_shared<const Bytes>(to_bytes(in.sized(kCardBytesMax))),
               .pulse = to_bytes(in.sized(kPulseBytesMax)),
               .gone_since = now - elapsed - std::chrono::seconds(in.varint32())},
              has_numbers ? in.varint32() : 0,
              has_numbers ? in.varint32() : 0};
    if (!in.ok()) break;
    // Earlier releases noted each key that shared its name in an item with no card.
    if (!item.entry.card->empty()) saved.items.push_back(std::move(item));
  }
  return saved;
}

}  // namespace kestrel::census
