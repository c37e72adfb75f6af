#include "census/saved.hpp"

namespace kestrel::census {
namespace {

constexpr std::string_view kMagic = "kestrel roster 2\n", kMagicOfFormat1 = "kestrel roster 1\n";

}  // namespace

Bytes Saved::encode(Time now) const {
  Bytes bytes = to_bytes(as_bytes(kMagic));
  Writer out(bytes);
  challenge.write(out);
  for (const auto& [entry, answer_number, news_number] : items) {
    out.sized(*entry.card);
    out.sized(entry.pulse);
    out.varint(seconds_gone(now, entry));
    out.varint(answer_number);
    out.varint(news_number);
  }
  return bytes;
}

Saved Saved::parse(Time now, ByteView bytes, Duration elapsed) {
  Saved saved;
  Reader in(bytes);
  const std::string_view magic = as_text(in.raw(kMagic.size()));
  const bool has_numbers = magic == kMagic;
  if (!has_numbers && magic != kMagicOfFormat1) return saved;
  if (has_numbers) saved.challenge = Challenge::read(in);
  while (in.left() > 0) {
    Item item{{.card = std::make_shared<const Bytes>(to_bytes(in.sized(kCardBytesMax))),
               .pulse = to_bytes(in.sized(kPulseBytesMax)),
               .gone_since = now - elapsed - std::chrono::seconds(in.varint32())},
              has_numbers ? in.varint32() : 0,
              has_numbers ? in.varint32() : 0};
    if (in.ok()) saved.items.push_back(std::move(item));
  }
  return saved;
}

}  // namespace kestrel::census
