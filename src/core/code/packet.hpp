// One linear mix of one group.
#pragma once

#include "core/base/bytes.hpp"

namespace kestrel::code {

// The payload is one symbol long, or empty throughout a simulation that leaves payloads out.
struct PacketView {
  std::uint32_t group = 0;
  ByteView coefficients;  // one for each member of the group
  ByteView payload;
  bool fresh = false;  // a complete holder drew its coefficients at random, over one strip or the whole group
};

struct Packet {
  std::uint32_t group = 0;
  Bytes coefficients;
  Bytes payload;

  [[nodiscard]] PacketView view() const { return {group, coefficients, payload}; }
  static Packet copy(PacketView from) { return {from.group, to_bytes(from.coefficients), to_bytes(from.payload)}; }
};

// The coefficients that a complete holder names by a seed. The wire format fixes this generator.
void coefficients_from_seed(std::uint64_t seed, ByteSpan coefficients);

}  // namespace kestrel::code
