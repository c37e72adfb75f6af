#include "sim/engine/datagram.hpp"

#include "core/crypto/aead.hpp"
#include "sim/zeros.hpp"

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

DatagramPtr make_datagram(ByteView bytes, std::uint32_t wire_bytes, std::uint16_t zeros) {
  const std::size_t tail = zeros + crypto::kTagBytes;
  const bool hollow = zeros > 0 && bytes.size() >= tail && is_all_zero(bytes.last(tail).first(zeros));
  DatagramPtr datagram = take_spare();
  *datagram = {.wire_bytes = wire_bytes, .bytes = std::move(datagram->bytes)};
  datagram->bytes.assign(bytes.begin(), hollow ? bytes.end() - tail : bytes.end());
  if (hollow) {
    datagram->zeros = zeros;
    datagram->bytes.insert(datagram->bytes.end(), bytes.end() - crypto::kTagBytes, bytes.end());
  }
  return datagram;
}

ByteSpan whole_bytes(Datagram& datagram) {
  if (datagram.zeros == 0 || datagram.bytes.size() < crypto::kTagBytes) return datagram.bytes;  // it may be cut short
  thread_local Bytes whole;
  whole = datagram.bytes;
  whole.insert(whole.end() - crypto::kTagBytes, datagram.zeros, 0);
  return whole;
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
