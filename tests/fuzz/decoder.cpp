// Any geometry that may be published and any coefficients, in any order: the decoder must find the segment.
#include <cstdlib>

#include "tests/code/holder.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kestrel;
  Reader in({data, size});
  const code::Geometry geometry{code::kSymbolBytesMin, in.u8(), in.u8(), static_cast<code::Overlap>(in.u8())};
  const std::uint32_t bytes = 1 + in.fixed<std::uint16_t>() % 4096;
  if (!code::check(geometry) || bytes > geometry.segment_bytes_max()) return 0;

  code::Holder holder(geometry, bytes, 1);
  code::Decoder decoder = holder.decoder();
  const code::Layout& layout = holder.layout();
  while (in.left() > 0) {
    const std::uint32_t group = in.u8() % layout.groups();
    Bytes coefficients = to_bytes(in.raw(layout.members(group).size()));
    if (!in.ok()) break;
    // A sender may repeat itself, or choose its seeds, so what passes for fresh can be anything but all zeros.
    const bool fresh = (size & 1) != 0 && std::ranges::count(coefficients, 0) < std::ssize(coefficients);
    const code::Packet packet = holder.mix(group, std::move(coefficients));
    decoder.add({group, packet.coefficients, packet.payload, fresh});
  }
  const bool singular = decoder.full() && decoder.solve().empty();
  if (decoder.verify().empty() && singular) std::abort();
  for (std::uint32_t i = 0; i < layout.symbols(); ++i) decoder.add_symbol(i, holder.symbol(i));
  if (!decoder.full() || !holder.matches(decoder.solve())) std::abort();
  return 0;
}
