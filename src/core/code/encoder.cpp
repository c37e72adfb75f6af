#include "core/code/encoder.hpp"

#include <utility>

#include "core/code/strips.hpp"

namespace kestrel::code {
namespace {

// Of the members from `first` on, `step` apart.
field::Sources symbols_of(const Layout& layout, ByteView segment, std::uint32_t group, std::size_t first,
                          std::size_t step) {
  thread_local Bytes last;  // the short symbol at the segment's end, padded
  thread_local std::vector<const std::uint8_t*> sources;
  const std::size_t length = layout.symbol_bytes();
  const auto members = layout.members(group);
  sources.resize(divide_up(members.size() - first, step));
  for (const std::uint8_t*& source : sources) {
    const ByteView rest = segment.subspan(members[std::exchange(first, first + step)] * length);
    source = rest.data();
    if (rest.size() < length) {
      last.assign(length, 0);
      std::ranges::copy(rest, last.begin());
      source = last.data();
    }
  }
  return sources;
}

// The mixes of one strip, or the dense ones.
struct Pass {
  Bytes factors;
  std::vector<std::uint8_t*> targets;
};

}  // namespace

void encode(const Layout& layout, ByteView segment, std::uint32_t group, ByteView coefficients, ByteSpan payloads) {
  thread_local std::vector<std::uint8_t*> places;
  places.clear();
  for (std::size_t at = 0; at < payloads.size(); at += layout.symbol_bytes()) places.push_back(&payloads[at]);
  encode(layout, segment, group, coefficients, places);
}

void encode(const Layout& layout, ByteView segment, std::uint32_t group, ByteView coefficients,
            field::Targets payloads) {
  const std::size_t length = layout.symbol_bytes(), members = layout.members(group).size(), strips = strips_in(members);
  thread_local std::vector<Pass> passes;  // the dense one is last
  passes.resize(strips + 1);
  for (std::size_t mix = 0; mix < payloads.size(); ++mix) {
    const ByteView row = coefficients.subspan(mix * members, members);
    const std::optional<Strip> strip = strip_of(row);
    Pass& pass = strip ? passes[*strip] : passes.back();
    pass.targets.push_back(payloads[mix]);
    if (!strip) Writer(pass.factors).raw(row);
    for (std::size_t i = strip ? *strip : members; i < members; i += strips) pass.factors.push_back(row[i]);
  }
  for (std::size_t strip = 0; strip <= strips; ++strip) {
    auto& [factors, targets] = passes[strip];
    if (targets.empty()) continue;
    const bool dense = strip == strips;
    field::multiply(factors.data(), symbols_of(layout, segment, group, dense ? 0 : strip, dense ? 1 : strips), targets,
                    length);
    factors.clear();
    targets.clear();
  }
}

bool is_true_mix(const Layout& layout, ByteView segment, PacketView packet) {
  if (packet.group >= layout.groups() || packet.coefficients.size() != layout.members(packet.group).size())
    return false;
  Bytes expected(segment.empty() ? 0 : layout.symbol_bytes());
  encode(layout, segment, packet.group, packet.coefficients, expected);
  return std::ranges::equal(expected, packet.payload);
}

}  // namespace kestrel::code
