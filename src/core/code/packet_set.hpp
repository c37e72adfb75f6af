// Copies of a segment's packets, found by order of arrival or by group.
#pragma once

#include "core/code/geometry.hpp"
#include "core/code/packet.hpp"

namespace kestrel::code {

// Memory grows in small steps with the packets held. Views are valid until the next add.
class PacketSet {
 public:
  PacketSet(const Layout& layout, std::uint32_t payload_bytes);

  // Sends for the memory that the group's next packet will fill, so that it comes while the rank is worked out.
  void prepare(std::uint32_t group) const;
  void add(PacketView packet);
  [[nodiscard]] std::size_t memory_bytes() const;

  [[nodiscard]] std::uint32_t payload_bytes() const { return payload_bytes_; }
  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(arrivals_.size()); }
  [[nodiscard]] std::uint32_t size(std::uint32_t group) const { return groups_[group].size; }
  [[nodiscard]] PacketView packet(std::uint32_t i) const { return packet(arrivals_[i].group, arrivals_[i].row); }
  [[nodiscard]] PacketView packet(std::uint32_t group, std::uint32_t row) const {
    const Group& held = groups_[group];
    const std::size_t length = held.members + payload_bytes_;
    const ByteView record = ByteView(held.blocks[row / kBlockRows]).subspan(row % kBlockRows * length, length);
    return {group, record.last(held.members), record.first(payload_bytes_)};
  }

 private:
  static constexpr std::uint32_t kBlockRows = 8;

  struct Group {
    std::uint32_t members = 0;
    std::uint32_t size = 0;
    std::vector<Bytes> blocks;  // of kBlockRows records: a payload, then its coefficients
  };
  struct Place {
    std::uint16_t group;
    std::uint16_t row;
  };

  std::uint32_t payload_bytes_;
  std::vector<Group> groups_;
  std::vector<Place> arrivals_;
};

}  // namespace kestrel::code
