// Chooses the packets that a caster recodes from segments which it is still receiving.
//
// A mix of what it has of a group is of use only to a member that has less of that. So each group is sent a little less
// than would bring the middling member level with the caster. The first pass sends the rest, once the segment is whole.
#pragma once

#include "swarm/assemble/assembler.hpp"
#include "swarm/cast/spacer.hpp"

namespace kestrel::cast {

class Onward {
 public:
  struct Choice {
    std::shared_ptr<const assemble::Piece> piece;
    std::uint32_t group;
  };

  Onward(const assemble::Assembler& assembler, wire::Slot slot, bundle::Form form)
      : assembler_(assembler), assembly_(assembler.at(slot)), form_(form) {}

  // The next packet of a segment that the crowd `wanted` whole, if it has one. `loss` is the middling member's.
  std::optional<Choice> next(Time now, const Bitmap& wanted, double loss, Duration spacing);
  // How many packets of each group of that segment have been sent, which it then forgets. Empty if none.
  std::vector<float> take_sent(std::uint32_t segment);

 private:
  struct Sent {
    assemble::PieceId piece;
    std::vector<float> groups;
    std::uint32_t last = 0;  // group
    Spacer spacer{};
  };

  std::optional<std::uint32_t> take_group(Time now, const assemble::Piece& piece, double loss, Duration spacing);

  const assemble::Assembler& assembler_;
  const assemble::Assembly& assembly_;
  bundle::Form form_;
  std::map<std::uint32_t, Sent> sent_;
  std::uint32_t last_ = 0;  // segment
};

}  // namespace kestrel::cast
