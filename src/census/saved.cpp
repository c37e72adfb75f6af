#include "census/saved.hpp"

namespace kestrel::census {
namespace {

constexpr std::string_view kSavedMagic = "kestrel roster 1\n";

}  // namespace

Bytes save_entries(Time now, std::span<const Entry> entries) {
  Bytes saved = to_bytes(as_bytes(kSavedMagic));
  Writer out(saved);
  for (const Entry& entry : entries) {
    out.sized(*entry.card);
    out.sized(entry.pulse);
    out.varint(seconds_gone(now, entry));
  }
  return saved;
}

std::vector<Entry> read_entries(Time now, ByteView saved, Duration elapsed) {
  std::vector<Entry> entries;
  Reader in(saved);
  if (as_text(in.raw(kSavedMagic.size())) != kSavedMagic) return entries;
  while (in.left() > 0) {
    Entry entry{.card = std::make_shared<const Bytes>(to_bytes(in.sized(kCardBytesMax))),
                .pulse = to_bytes(in.sized(kPulseBytesMax)),
                .gone_since = now - elapsed - std::chrono::seconds(in.varint32())};
    if (in.ok()) entries.push_back(std::move(entry));
  }
  return entries;
}

}  // namespace kestrel::census
