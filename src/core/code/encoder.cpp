#include "core/code/encoder.hpp"

#include "core/code/strips.hpp"

namespace kestrel::code {
namespace {

// The mixes of one strip, or the dense ones.
struct Pass {
  Bytes factors;
  std::vector<std::uint8_t*> targets;
};

// `symbol_of` gives the place of each member.
void mix(std::size_t length, std::size_t members, const auto& symbol_of, ByteView coefficients,
         field::Targets payloads) {
  const std::size_t strips = strips_in(members);
  thread_local std::vector<Pass> passes;  // the dense one is last
  thread_local std::vector<const std::uint8_t*> sources;
  passes.resize(strips + 1);
  for (std::size_t packet = 0; packet < payloads.size(); ++packet) {
    const ByteView row = coefficients.subspan(packet * members, members);
    const std::optional<Strip> strip = strip_of(row);
    Pass& pass = strip ? passes[*strip] : passes.back();
    pass.targets.push_back(payloads[packet]);
    if (!strip) Writer(pass.factors).raw(row);
    for (std::size_t i = strip ? *strip : members; i < members; i += strips) pass.factors.push_back(row[i]);
  }
  for (std::size_t strip = 0; strip <= strips; ++strip) {
    auto& [factors, targets] = passes[strip];
    if (targets.empty()) continue;
    const bool dense = strip == strips;
    sources.clear();
    for (std::size_t i = dense ? 0 : strip; i < members; i += dense ? 1 : strips) sources.push_back(symbol_of(i));
    field::multiply(factors.data(), sources, targets, length);
    factors.clear();
    targets.clear();
  }
}

}  // namespace

void encode(const Layout& layout, ByteView segment, std::uint32_t group, ByteView coefficients, ByteSpan payloads) {
  thread_local std::vector<std::uint8_t*> places;
  places.clear();
  for (std::size_t at = 0; at < payloads.size(); at += layout.symbol_bytes()) places.push_back(&payloads[at]);
  encode(layout, segment, group, coefficients, places);
}

void encode(const Layout& layout, ByteView segment, std::uint32_t group, ByteView coefficients,
            field::Targets payloads) {
  const std::size_t length = layout.symbol_bytes();
  const auto members = layout.members(group);
  const auto symbol_of = [&](std::size_t member) -> const std::uint8_t* {
    thread_local Bytes last;  // the short symbol at the segment's end, padded
    const ByteView rest = segment.subspan(members[member] * length);
    if (rest.size() >= length) return rest.data();
    last.assign(length, 0);
    std::ranges::copy(rest, last.begin());
    return last.data();
  };
  mix(length, members.size(), symbol_of, coefficients, payloads);
}

Bytes gather(const Layout& layout, std::size_t segment_bytes, std::uint32_t group,
             const std::function<bool(std::size_t offset, ByteSpan run)>& read) {
  if (segment_bytes == 0) return {};
  const std::size_t length = layout.symbol_bytes();
  const auto members = layout.members(group);
  Bytes gathered(members.size() * length);
  for (std::size_t first = 0, end = 1; first < members.size(); first = end++) {
    while (end < members.size() && members[end] == members[end - 1] + 1) ++end;
    const std::size_t offset = members[first] * length;
    const std::size_t bytes = std::min((end - first) * length, segment_bytes - offset);
    if (!read(offset, ByteSpan(gathered).subspan(first * length, bytes))) return {};
  }
  return gathered;
}

Bytes gather(const Layout& layout, ByteView segment, std::uint32_t group) {
  return gather(layout, segment.size(), group, [&](std::size_t offset, ByteSpan run) {
    return std::ranges::copy(segment.subspan(offset, run.size()), run.begin()), true;
  });
}

void encode_gathered(const Layout& layout, ByteView gathered, ByteView coefficients, field::Targets payloads) {
  const std::size_t length = layout.symbol_bytes();
  const auto symbol_of = [&](std::size_t member) { return &gathered[member * length]; };
  mix(length, gathered.size() / length, symbol_of, coefficients, payloads);
}

bool is_true_mix(const Layout& layout, ByteView segment, PacketView packet) {
  if (packet.group >= layout.groups() || packet.coefficients.size() != layout.members(packet.group).size())
    return false;
  Bytes expected(segment.empty() ? 0 : layout.symbol_bytes());
  encode(layout, segment, packet.group, packet.coefficients, expected);
  return std::ranges::equal(expected, packet.payload);
}

}  // namespace kestrel::code
