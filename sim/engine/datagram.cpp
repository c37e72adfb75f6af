#include "sim/engine/datagram.hpp"

namespace kestrel::sim {

namespace {

constexpr std::size_t kSparesMax = 1024;

std::vector<DatagramPtr>& spares() {
  thread_local std::vector<DatagramPtr> kept;
  return kept;
}

DatagramPtr take_spare() {
  if (spares().empty()) return std::make_unique<Datagram>();
  DatagramPtr datagram = std::move(spares().back());
  spares().pop_back();
  return datagram;
}

}  // namespace

Endpoint Endpoint::of(const link::Address& address) {
  if (!address.is_v4()) return {};
  Endpoint endpoint{.port = address.port};
  for (const std::uint8_t byte : std::span(address.ip).last(4)) endpoint.ip = endpoint.ip << 8 | byte;
  return endpoint;
}

void recycle(DatagramPtr datagram) {
  if (spares().size() < kSparesMax) spares().push_back(std::move(datagram));
}

DatagramPtr make_datagram(ByteView bytes, std::uint32_t wire_bytes) {
  DatagramPtr datagram = take_spare();
  *datagram = {.wire_bytes = wire_bytes, .bytes = std::move(datagram->bytes)};
  datagram->bytes.assign(bytes.begin(), bytes.end());
  return datagram;
}

DatagramPtr copy_of(const Datagram& datagram) {
  DatagramPtr copy = take_spare();
  *copy = datagram;
  return copy;
}

void Mailbox::post(DatagramPtr datagram) {
  const std::scoped_lock guard(mutex_);
  next_ = std::min(next_, datagram->at);
  entries_.emplace_back(std::move(datagram));
}

void Mailbox::empty_into(DatagramHeap& heap) {
  const std::scoped_lock guard(mutex_);
  for (DatagramHeap::Entry& entry : entries_) heap.push(std::move(entry));
  entries_.clear();
  next_ = kNever;
}

}  // namespace kestrel::sim
