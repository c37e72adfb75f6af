#include "core/code/packet_set.hpp"

#include "core/code/lines.hpp"

namespace kestrel::code {

PacketSet::PacketSet(const Layout& layout, std::uint32_t payload_bytes)
    : payload_bytes_(payload_bytes), groups_(layout.groups()) {
  for (std::uint32_t g = 0; g < layout.groups(); ++g) groups_[g].members = layout.members(g).size();
}

void PacketSet::prepare(std::uint32_t group) const {
  const Group& held = groups_[group];
  if (held.size % kBlockRows != 0) prefetch(std::to_address(held.blocks.back().end()), held.members + payload_bytes_);
}

void PacketSet::add(PacketView packet) {
  Group& group = groups_[packet.group];
  if (group.size == 0) group.blocks.reserve(divide_up(group.members, kBlockRows));
  if (group.size % kBlockRows == 0) {
    group.blocks.emplace_back().reserve(std::size_t{kBlockRows} * (group.members + payload_bytes_));
  }
  Bytes& block = group.blocks.back();
  block.insert(block.end(), packet.payload.begin(), packet.payload.end());
  block.insert(block.end(), packet.coefficients.begin(), packet.coefficients.end());
  arrivals_.push_back({static_cast<std::uint16_t>(packet.group), static_cast<std::uint16_t>(group.size++)});
}

std::size_t PacketSet::memory_bytes() const {
  std::size_t bytes = arrivals_.capacity() * sizeof(Place);
  for (const Group& group : groups_) {
    bytes += sizeof(Group) + group.blocks.capacity() * sizeof(Bytes);
    for (const Bytes& block : group.blocks) bytes += block.capacity();
  }
  return bytes;
}

}  // namespace kestrel::code
