// The body of a record in the log of segments' packets, or of pages'.
#include <cstdlib>

#include "store/records/packet_log.hpp"
#include "store/records/page_file.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::ignore = records::PagePackets::parse({data, size});
  const auto record = records::PacketRecord::parse({data, size});
  if (!record) return 0;
  const Bytes body = records::PacketRecord::encode(record->segment, record->packets, record->form);
  const auto again = records::PacketRecord::parse(body);
  if (!again || records::PacketRecord::encode(again->segment, again->packets, again->form) != body) std::abort();
  return 0;
}
