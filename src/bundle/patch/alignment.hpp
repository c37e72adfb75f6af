// Lays new bytes over a dictionary in long runs that agree in most places, as compiled code does after its addresses
// have moved (after Percival, "Naive differences of executable code", 2003).
#pragma once

#include "core/base/bytes.hpp"

namespace kestrel::patch {

struct Run {
  std::uint32_t at, from, size;  // in the new bytes, and in the dictionary
};

// In order of `at`, and not overlapping there.
std::vector<Run> align(ByteView plain, ByteView dictionary);

}  // namespace kestrel::patch
