// Data messages as a complete holder writes them.
#pragma once

#include "core/code/encoder.hpp"
#include "tests/node/rig.hpp"

namespace kestrel::node::testing {

inline Bytes mix_of(ByteView blob, const code::Geometry& geometry, DataHeader header, const Puppet& sender) {
  const auto layout = code::Layout::of(geometry, static_cast<std::uint32_t>(blob.size()));
  header.group = static_cast<std::uint8_t>(header.sequence % layout->groups());
  Bytes coefficients(layout->members(header.group).size()), payload(layout->symbol_bytes()), message;
  code::coefficients_from_seed(header.seed(sender.remote().salt), coefficients);
  code::encode(*layout, blob, header.group, coefficients, payload);
  Writer out(message);
  header.write(out);
  if (header.recoded) out.raw(coefficients);
  out.raw(payload);
  return message;
}

}  // namespace kestrel::node::testing
