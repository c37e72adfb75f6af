// A hollow packet's payload is zeros, and the simulator saves itself the work of treating them as data.
#pragma once

#include <cstring>

#include "core/base/bytes.hpp"

namespace kestrel::sim {

inline bool is_all_zero(ByteView bytes) {
  return bytes.empty() || (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace kestrel::sim
