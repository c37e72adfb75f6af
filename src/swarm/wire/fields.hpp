// Fields that several messages have.
#pragma once

#include <cmath>

#include "core/base/bytes.hpp"

namespace kestrel::wire {

constexpr std::uint8_t bit(bool value, int position) { return value ? static_cast<std::uint8_t>(1U << position) : 0; }
constexpr bool has(std::uint8_t bits, int position) { return (bits >> position & 1) != 0; }

// Rates go as 2048 * log2(1 + bytes a second), which is exact to 0.04%.
inline void write_rate(Writer& out, double rate) {
  out.fixed(static_cast<std::uint16_t>(std::clamp(2048 * std::log2(1 + rate), 0.0, 65535.0)));
}
inline double read_rate(Reader& in) { return std::exp2(in.fixed<std::uint16_t>() / 2048.0) - 1; }

}  // namespace kestrel::wire
