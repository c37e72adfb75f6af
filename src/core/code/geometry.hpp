// How a run of bytes is cut into symbols and overlapping groups.
#pragma once

#include "core/base/bytes.hpp"
#include "core/base/random.hpp"
#include "core/base/result.hpp"

namespace kestrel::code {

// The most groups in one segment of a published version.
constexpr std::uint32_t kGroupsMax = 64;
// The other hard bounds on a published geometry. docs/internals/coding.md gives their reasons.
constexpr std::uint32_t kSymbolBytesMin = 16;
constexpr std::uint32_t kPacketBytesMax = 1416;  // a symbol and its coefficients, which must fit one datagram
constexpr std::uint32_t kMembersMax = 128;
constexpr std::uint32_t kBorrowedMax = 24;
// With its coefficients and headers, such a symbol fits an IPv4 packet of 1,200 bytes.
constexpr std::uint32_t kNarrowSymbolBytes = 1088;

enum class Overlap : std::uint8_t { disjoint, head_to_toe, annex, expander, grid };

// Fixed for a version by its signed head.
struct Geometry {
  std::uint32_t symbol_bytes = 1376;
  std::uint32_t own = 32;      // the most symbols that a group owns
  std::uint32_t borrowed = 8;  // the most that it borrows from other groups
  Overlap overlap = Overlap::grid;

  [[nodiscard]] std::uint64_t segment_bytes_max() const { return std::uint64_t{symbol_bytes} * own * kGroupsMax; }
  // How a blob of that length is cut for a narrow path. Its groups grow only if it would have too many.
  [[nodiscard]] Geometry narrowed(std::uint32_t blob_bytes) const;
  bool operator==(const Geometry&) const = default;
};

// Refuses a geometry whose work for a packet or memory for a segment would pass the hard bounds.
Status check(const Geometry& geometry);

// The groups of one segment of any length from 1 byte up. The last symbol is padded with zeros. Symbols are owned
// in consecutive runs, as evenly as possible, by as few groups as `own` allows.
class Layout : public std::enable_shared_from_this<Layout> {
 public:
  // Layouts are immutable and cheap to ask for again. Thread-safe. A study may go past check() and kGroupsMax, up to
  // 65,534 groups, members of a group and borrowings in all.
  static std::shared_ptr<const Layout> of(const Geometry& geometry, std::uint32_t segment_bytes);

  [[nodiscard]] std::uint32_t symbol_bytes() const { return symbol_bytes_; }
  [[nodiscard]] std::uint32_t symbols() const { return symbols_; }
  [[nodiscard]] std::uint32_t groups() const { return static_cast<std::uint32_t>(groups_.size()); }
  [[nodiscard]] std::uint32_t owned(std::uint32_t group) const { return groups_[group].owned; }
  // The symbols that a packet of `group` mixes, in the order of its coefficients: its own, then the borrowed ones.
  [[nodiscard]] std::span<const std::uint32_t> members(std::uint32_t group) const { return groups_[group].members; }
  [[nodiscard]] std::uint32_t owner(std::uint32_t symbol) const;

  // A symbol that is in several groups is a link. Links are numbered from 0.
  static constexpr std::uint16_t kNoLink = UINT16_MAX;
  [[nodiscard]] std::uint32_t links() const { return static_cast<std::uint32_t>(link_owners_.size()); }
  // For each member of `group`, its number as a link, or kNoLink.
  [[nodiscard]] std::span<const std::uint16_t> links(std::uint32_t group) const { return groups_[group].links; }
  // The groups that `link` is in, its owner first.
  [[nodiscard]] std::span<const std::uint32_t> linked(std::uint32_t link) const {
    return {linked_.data() + linked_from_[link], linked_.data() + linked_from_[link + 1]};
  }
  [[nodiscard]] std::uint32_t link_owner(std::uint32_t link) const { return link_owners_[link]; }

 private:
  struct Group {
    std::uint32_t owned = 0;
    std::vector<std::uint32_t> members;
    std::vector<std::uint16_t> links;
  };

  Layout(const Geometry& geometry, std::uint32_t symbols);
  void borrow(Overlap overlap, std::uint32_t count);
  void borrow_at_random(std::uint32_t count, Random& random);
  void number_links();

  std::uint32_t symbol_bytes_;
  std::uint32_t symbols_;
  std::vector<Group> groups_;
  std::vector<std::uint32_t> linked_, linked_from_;  // the groups of all links, and where each link's begin
  std::vector<std::uint16_t> link_owners_;           // in one array, since a packet may look at them all
};

}  // namespace kestrel::code
