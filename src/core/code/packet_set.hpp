// Copies of a segment's packets, found by order of arrival or by group.
#pragma once

#include "core/code/geometry.hpp"
#include "core/code/packet.hpp"

namespace kestrel::code {

// Memory grows in small steps with the packets held. A group holds no more packets than it has members.
class PacketSet {
 public:
  PacketSet(const Layout& layout, std::uint32_t payload_bytes);

  void add(PacketView packet);
  [[nodiscard]] std::size_t memory_bytes() const;

  [[nodiscard]] std::uint32_t payload_bytes() const { return payloads_.row_bytes; }
  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(group_of_.size()); }
  [[nodiscard]] std::uint32_t size(std::uint32_t group) const { return groups_[group].size; }
  [[nodiscard]] PacketView packet(std::uint32_t i) const { return view(group_of_[i], i); }
  [[nodiscard]] PacketView packet(std::uint32_t group, std::uint32_t row) const {
    return view(group, places_[group * coefficients_.row_bytes + row]);
  }

 private:
  // Rows in order of arrival. So writing them is one stream, and reading all coefficients touches no payload.
  template <std::uint32_t BlockRows>
  struct Pile {
    std::uint32_t row_bytes;
    std::vector<Bytes> blocks;

    void put(std::uint32_t i, std::uint32_t rows_max, ByteView row);
    const std::uint8_t* operator[](std::size_t i) const {
      return blocks[i / BlockRows].data() + i % BlockRows * row_bytes;
    }
  };
  struct Group {
    std::uint16_t members = 0, size = 0;
  };

  [[nodiscard]] PacketView view(std::uint32_t group, std::uint32_t i) const {
    return {group, {coefficients_[i], groups_[group].members}, {payloads_[i], payloads_.row_bytes}};
  }

  std::uint32_t symbols_;
  Pile<128> coefficients_;  // each as long as the largest group's
  Pile<32> payloads_;
  std::vector<Group> groups_;
  std::vector<std::uint16_t> group_of_;
  std::vector<std::uint32_t> places_;  // of each group's packets among all
};

}  // namespace kestrel::code
