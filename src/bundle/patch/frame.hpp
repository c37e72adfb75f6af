// One zstd frame, which may refer back to a prefix that both ends have. Thread-safe.
#pragma once

#include <optional>

#include "core/base/bytes.hpp"

namespace kestrel::patch {

// Writes a varint length and the frame. No bytes take one byte.
void write_frame(Writer& out, ByteView plain, int level, ByteView prefix = {});
// Fails `in` if the frame is malformed, or holds more than `bytes_max`.
Bytes read_frame(Reader& in, std::size_t bytes_max, ByteView prefix = {});

}  // namespace kestrel::patch
