#include "code/encoder.hpp"

#include "field/field.hpp"

namespace kestrel::code {

void encode(const Layout& layout, ByteView segment, std::uint32_t group, ByteView coefficients, ByteSpan payloads) {
  if (payloads.empty()) return;
  const std::size_t length = layout.symbol_bytes();
  const auto members = layout.members(group);

  thread_local Bytes last;  // the short symbol at the segment's end, padded
  thread_local std::vector<const std::uint8_t*> sources;
  thread_local std::vector<std::uint8_t*> targets;
  sources.resize(members.size());
  for (std::size_t i = 0; i < members.size(); ++i) {
    const ByteView rest = segment.subspan(members[i] * length);
    sources[i] = rest.data();
    if (rest.size() < length) {
      last.assign(length, 0);
      std::ranges::copy(rest, last.begin());
      sources[i] = last.data();
    }
  }
  targets.resize(payloads.size() / length);
  for (std::size_t i = 0; i < targets.size(); ++i) targets[i] = &payloads[i * length];
  field::multiply(coefficients.data(), sources, targets, length);
}

bool is_true_mix(const Layout& layout, ByteView segment, PacketView packet) {
  if (packet.group >= layout.groups() || packet.coefficients.size() != layout.members(packet.group).size())
    return false;
  Bytes expected(segment.empty() ? 0 : layout.symbol_bytes());
  encode(layout, segment, packet.group, packet.coefficients, expected);
  return std::ranges::equal(expected, packet.payload);
}

}  // namespace kestrel::code
