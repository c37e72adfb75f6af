#include "net/trust/settings.hpp"

namespace kestrel::trust {
namespace {

constexpr std::size_t kWordsBytesMax = 256;  // as many as a card has room for

}  // namespace

Bytes encode_settings(const Settings& settings) {
  Bytes bytes;
  Writer out(bytes);
  for (const auto& [subject, value] : settings) {
    out.u8(static_cast<std::uint8_t>(subject.scope));
    out.sized(as_bytes(subject.name));
    out.u8(static_cast<std::uint8_t>(subject.knob));
    out.u8(value ? 1 : 0);
    if (!value) continue;
    out.varint(value->number);
    Bytes words;
    for (const std::string& word : value->words) Writer(words).sized(as_bytes(word));
    out.sized(words);
  }
  return bytes;
}

Settings read_settings(Reader& in) {
  Settings settings;
  while (in.left() > 0) {
    std::optional<Value>& value = settings[{Scope{in.u8()}, std::string(as_text(in.sized())), Knob{in.u8()}}];
    if (in.varint(1) == 0) continue;
    value = {in.varint()};
    for (Reader words(in.sized(kWordsBytesMax)); words.left() > 0;) {
      const std::string_view word = as_text(words.sized());
      if (word.empty() || (!value->words.empty() && word <= value->words.back())) in.fail();
      value->words.emplace_back(word);
    }
  }
  return settings;
}

}  // namespace kestrel::trust
