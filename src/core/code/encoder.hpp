// Mixes of a whole segment.
#pragma once

#include <functional>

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

// A group's members back to back, which is all that its mixes need. `read` fills a run of the segment, and says whether
// it could. Nothing if it could not, or if the segment is empty.
Bytes gather(const Layout& layout, std::size_t segment_bytes, std::uint32_t group,
             const std::function<bool(std::size_t offset, ByteSpan run)>& read);
Bytes gather(const Layout& layout, ByteView segment, std::uint32_t group);
// As encode(), from those.
void encode_gathered(const Layout& layout, ByteView gathered, ByteView coefficients, field::Targets payloads);

// Whether `packet` is a true mix of `segment`.
[[nodiscard]] bool is_true_mix(const Layout& layout, ByteView segment, PacketView packet);

}  // namespace kestrel::code
