// Turns packets of full joint rank into the segment, by peeling and inactivation.
#pragma once

#include "core/code/geometry.hpp"
#include "core/code/packet_set.hpp"

namespace kestrel::code {

struct Solution {
  Bytes bytes;                       // padded to whole symbols. Empty if the packets are not independent
  std::uint32_t inactivations = 0;   // at most the layout's links
  std::uint64_t row_operations = 0;  // payloads multiplied and added
};

// Requires packets with payloads, which can be matched one to one with the symbols that they mix.
[[nodiscard]] Solution solve(const Layout& layout, const PacketSet& packets);

}  // namespace kestrel::code
