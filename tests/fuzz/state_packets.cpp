// The body of a record in the log of segments' packets, or of pages'.
#include <cstdlib>

#include "store/packet_log.hpp"
#include "store/page_file.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::ignore = store::PagePackets::parse({data, size});
  const auto record = store::PacketRecord::parse({data, size});
  if (!record) return 0;
  const Bytes body = store::PacketRecord::encode(record->segment, record->packets, record->plain);
  const auto again = store::PacketRecord::parse(body);
  if (!again || store::PacketRecord::encode(again->segment, again->packets, again->plain) != body) std::abort();
  return 0;
}
