#include "core/code/packet_set.hpp"

#include <cassert>

#include "core/code/lines.hpp"

namespace kestrel::code {

PacketSet::PacketSet(const Layout& layout, std::uint32_t payload_bytes)
    : symbols_(layout.symbols()),
      coefficients_{static_cast<std::uint32_t>(layout.members(0).size())},
      payloads_{payload_bytes},
      groups_(layout.groups()),
      places_(groups_.size() * coefficients_.row_bytes) {
  for (std::uint32_t g = 0; g < layout.groups(); ++g) groups_[g].members = layout.members(g).size();
}

template <std::uint32_t BlockRows>
void PacketSet::Pile<BlockRows>::put(std::uint32_t i, std::uint32_t rows_max, ByteView row) {
  if (i % BlockRows == 0) blocks.emplace_back().reserve(std::size_t{std::min(BlockRows, rows_max - i)} * row_bytes);
  Bytes& block = blocks.back();
  block.insert(block.end(), row.begin(), row.end());
  block.resize(block.size() + row_bytes - row.size());
  if (block.size() < block.capacity()) prefetch(std::to_address(block.end()), row_bytes);
}

void PacketSet::add(PacketView packet) {
  Group& group = groups_[packet.group];
  assert(group.size < group.members && size() < symbols_);
  coefficients_.put(size(), symbols_, packet.coefficients);
  payloads_.put(size(), symbols_, packet.payload);
  places_[packet.group * coefficients_.row_bytes + group.size++] = size();
  group_of_.push_back(static_cast<std::uint16_t>(packet.group));
}

std::size_t PacketSet::memory_bytes() const {
  std::size_t bytes = std::span(groups_).size_bytes() + std::span(group_of_).size_bytes();
  for (const Bytes& block : coefficients_.blocks) bytes += block.capacity();
  for (const Bytes& block : payloads_.blocks) bytes += block.capacity();
  return bytes + std::span(places_).size_bytes();
}

}  // namespace kestrel::code
