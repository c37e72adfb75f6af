// Chooses what to ask a parent for. One picker serves one round of asks for one transfer.
#pragma once

#include "swarm/site.hpp"

namespace kestrel::swarm {

struct Pick {
  std::shared_ptr<Piece> piece;  // null: open `segment`
  std::uint32_t segment = 0;
  Ask::Mode mode = Ask::Mode::whole;
};

class Picker {
 public:
  Picker(State& state, Transfer& transfer, Time now, Reach reach)
      : state_(state), transfer_(transfer), now_(now), reach_(reach) {}

  // A page, a piece that has lost its parent, or the rarest segment in the window, that the parent holds whole.
  std::optional<Pick> whole(Neighbour& parent, Offer& offer, bool may_open);
  // The same among the segments that the parent is still receiving.
  std::optional<Pick> unfinished(Neighbour& parent, const Offer& offer, bool may_open);
  // The piece that would finish last, if this parent can speed it up.
  std::optional<Pick> straggler(Neighbour& parent, const Offer& offer);
  // Whether no other neighbour is a parent, or offers anything in the window.
  bool sole_holder(const Neighbour& parent);
  // How many segments that it lacks, up to the end of the window, are held inside the site.
  std::uint32_t backlog_inside(bool gateway);

  [[nodiscard]] Transfer& transfer() const { return transfer_; }

 private:
  // A neighbour that has this version.
  struct Holder {
    const Neighbour& neighbour;
    const Marks& marks;
  };
  // A count for each of 64 segments, which stops at seven. Each word has one bit of every count.
  struct Tally {
    std::uint64_t ones = 0, twos = 0, fours = 0;

    void add(std::uint64_t segments);
    // Narrows `segments` to those with the lowest count, and returns that count.
    std::uint32_t keep_lowest(std::uint64_t& segments) const;
    [[nodiscard]] std::uint64_t any() const { return ones | twos | fours; }
  };
  // 64 segments of the window.
  struct Word {
    std::uint32_t index;
    Tally holders;
    std::uint64_t inside = 0, held_inside = 0;
  };
  enum class Busy { excluded, included };  // holders that take no more children

  // Both are worked out when first needed, and then stand for the round.
  const std::vector<Holder>& holders();
  const std::vector<Word>& window();

  std::optional<Pick> page(Neighbour& parent, const Offer& offer);
  // The rarest open piece that has no parent.
  std::optional<Pick> orphan(const Neighbour& parent, const Bitmap& held);
  // Uses up the parent's suggestions until one is a segment that only complete holders have.
  std::optional<std::uint32_t> suggested(const Neighbour& parent, Offer& offer);
  std::optional<std::uint32_t> rarest(const Neighbour& parent, const Bitmap& offered);
  bool needs_probe(const Piece& piece, Duration rtt);
  bool has_whole_holder(std::uint32_t segment, Busy busy);

  // A word of the segments that this holder has or is bringing into the site. Zero for an outsider.
  [[nodiscard]] std::uint64_t inside(const Holder& holder, std::uint32_t word) const;
  bool coming_inside(std::uint32_t segment);
  // Whether the reach allows fetching it from that parent.
  bool reachable(const Neighbour& parent, std::uint32_t segment);

  State& state_;
  Transfer& transfer_;
  Time now_;
  Reach reach_;
  std::optional<std::vector<Holder>> holders_;
  std::optional<std::vector<Word>> window_;
};

}  // namespace kestrel::swarm
