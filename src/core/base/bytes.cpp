#include "core/base/bytes.hpp"

#include <fmt/format.h>

namespace kestrel {

std::string to_hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

void Writer::varint(std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) u8(static_cast<std::uint8_t>(value | 0x80));
  u8(static_cast<std::uint8_t>(value));
}

void Writer::raw(ByteView bytes) { out_.insert(out_.end(), bytes.begin(), bytes.end()); }

void Writer::sized(ByteView bytes) {
  varint(bytes.size());
  raw(bytes);
}

std::uint64_t Reader::varint(std::uint64_t max) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = u8();
    if (shift == 63 && byte > 1) break;
    value |= (byte & 0x7f) << shift;
    if (byte >= 0x80) continue;
    if (value > max || !ok_) break;
    return value;
  }
  fail();
  return 0;
}

}  // namespace kestrel
