// Mixes of a whole segment.
#pragma once

#include "core/code/geometry.hpp"
#include "core/code/packet.hpp"
#include "core/field/field.hpp"

namespace kestrel::code {

// Writes n mixes of one group of `segment` (its exact bytes, unpadded). `coefficients` holds n rows of the group's
// size and `payloads` n symbols, both back to back. Several rows a call cost far less than one at a time,
// and sparse rows less than dense ones.
void encode(const Layout& layout, ByteView segment, std::uint32_t group, ByteView coefficients, ByteSpan payloads);
// The same, with each payload in a place of its own.
void encode(const Layout& layout, ByteView segment, std::uint32_t group, ByteView coefficients,
            field::Targets payloads);

// Whether `packet` is a true mix of `segment`.
[[nodiscard]] bool is_true_mix(const Layout& layout, ByteView segment, PacketView packet);

}  // namespace kestrel::code
