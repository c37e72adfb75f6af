// An unfinished segment: gathers mixes, recodes them for others, and solves once their joint rank is full.
#pragma once

#include "core/base/random.hpp"
#include "core/code/geometry.hpp"
#include "core/code/joint_rank.hpp"
#include "core/code/matching.hpp"
#include "core/code/packet.hpp"
#include "core/code/packet_set.hpp"
#include "core/code/solver.hpp"
#include "core/field/field.hpp"

namespace kestrel::code {

// Keeps the packets that raised the joint rank, as they came. Memory grows with the rank.
//
// While all of them are fresh, they are only counted, and in a few segments of a hundred the rank is one too high until
// verify() finds that out. Any other packet verifies those before it, and the rank is exact from then on.
class Decoder {
 public:
  // Without payloads, only coefficients are tracked: every payload is empty, and so is the solution.
  Decoder(std::shared_ptr<const Layout> layout, bool with_payloads);

  // Whether `packet` has a group, coefficient count and payload length that fit this segment.
  [[nodiscard]] bool fits(PacketView packet) const;
  // Returns whether the packet raised the joint rank. Requires fits(packet).
  bool add(PacketView packet);
  // The same for a symbol that is known in the plain. It counts as a packet of the group that owns it.
  bool add_symbol(std::uint32_t symbol, ByteView payload);
  // Makes the rank exact for now. Drops the packets that add nothing after all, and returns the places that they had.
  std::vector<std::uint32_t> verify();

  [[nodiscard]] const Layout& layout() const { return *layout_; }
  [[nodiscard]] std::uint32_t rank() const { return kept_.size(); }
  // The packets kept of that group.
  [[nodiscard]] std::uint32_t rank(std::uint32_t group) const { return kept_.size(group); }
  [[nodiscard]] bool full() const { return rank() == layout_->symbols(); }
  // The i-th packet kept, i < rank(). Valid until the next add or verify.
  [[nodiscard]] PacketView packet(std::uint32_t i) const { return kept_.packet(i); }
  // The same among those of one group.
  [[nodiscard]] PacketView packet(std::uint32_t group, std::uint32_t i) const { return kept_.packet(group, i); }

  // Spreads the missing joint rank over the groups, so that this many fresh mixes of each group would all be useful.
  // `need` has one entry for each group. It starts at what each group owns, and each useful packet lowers one entry by
  // one: that of its own group if it can. An entry can rise only when counting ends.
  void shortfall(std::span<std::uint16_t> need) const;

  // A random mix of the packets kept of `group`. Requires rank(group) > 0.
  // Given room for several, back to back as in encode(), it writes that many at far less cost for each.
  void recode(std::uint32_t group, Random& random, ByteSpan coefficients, ByteSpan payload) const;
  void recode(std::uint32_t group, Random& random, field::Targets coefficients, field::Targets payloads) const;

  // The segment's bytes, padded to whole symbols, or none if the rank is too high. Requires full().
  [[nodiscard]] Bytes solve() const { return solution().bytes; }
  [[nodiscard]] Solution solution() const;  // the same, with a count of the work

  [[nodiscard]] std::size_t memory_bytes() const { return joint_.memory_bytes() + kept_.memory_bytes(); }

 private:
  std::shared_ptr<const Layout> layout_;
  JointRank joint_;
  std::optional<Matching> counted_;  // while all packets are fresh
  std::uint32_t verified_ = 0;       // of those, the ones that joint_ has been given
  PacketSet kept_;
};

}  // namespace kestrel::code
