#include "sim/engine/datagram.hpp"

namespace kestrel::sim {

namespace {

constexpr std::size_t kSparesMax = 1024;

std::vector<DatagramPtr>& spares() {
  thread_local std::vector<DatagramPtr> kept;
  return kept;
}

}  // namespace

void recycle(DatagramPtr datagram) {
  if (spares().size() < kSparesMax) spares().push_back(std::move(datagram));
}

DatagramPtr make_datagram(ByteView bytes, std::uint32_t wire_bytes) {
  if (spares().empty()) spares().push_back(std::make_unique<Datagram>());
  DatagramPtr datagram = std::move(spares().back());
  spares().pop_back();
  *datagram = {.wire_bytes = wire_bytes, .bytes = std::move(datagram->bytes)};
  datagram->bytes.assign(bytes.begin(), bytes.end());
  return datagram;
}

}  // namespace kestrel::sim
