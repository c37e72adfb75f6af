// Buffers of a segment's size come and go many times a second, and clearing each new one would cost as much as solving
// it. So the process keeps the last few that were let go. Thread-safe.
#pragma once

#include "core/base/bytes.hpp"

namespace kestrel {

// So many bytes of no particular value.
[[nodiscard]] Bytes recycled(std::size_t size);
void recycle(Bytes bytes);
// They are recycled when their last owner lets go.
[[nodiscard]] SharedBytes share(Bytes bytes);
// Frees all that are kept.
void drop_recycled();

}  // namespace kestrel
