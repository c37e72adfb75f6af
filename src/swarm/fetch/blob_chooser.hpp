// Chooses what to request of a parent. One chooser serves one round of requests for one version, and changes nothing.
#pragma once

#include "swarm/assemble/assembly.hpp"
#include "swarm/fetch/attempts.hpp"
#include "swarm/fetch/parent.hpp"
#include "swarm/site/policy.hpp"

namespace kestrel::fetch {

struct Pick {
  std::shared_ptr<assemble::Piece> piece;  // null: open `segment`
  std::uint32_t segment = 0;
  Mode mode = Mode::whole;
};

class BlobChooser {
 public:
  struct View {
    const assemble::Assembly& assembly;
    const Parents& parents;
    const Attempts& attempts;
    wire::Stage stage;  // this peer's
    Time fed_at;        // as in Transfer
    site::Reach reach;
    site::Stripe stripe;
  };

  BlobChooser(Time now, const View& view, Random& random) : now_(now), view_(view), random_(random) {}

  [[nodiscard]] std::optional<Pick> page(const Parent& parent, const Offer& offer) const;
  // A page, or the rarest open piece that has no sender, that the parent holds whole.
  std::optional<Pick> whole_piece(const Parent& parent, const Offer& offer, bool may_open);
  // The rarest unopened segment in the window that the parent holds whole.
  std::optional<Pick> whole_segment(const Parent& parent, const Offer& offer);
  // A piece or, if `may_open`, a segment that the parent is still receiving.
  std::optional<Pick> unfinished(const Parent& parent, const Offer& offer, bool may_open);
  // The piece that would finish last, if this parent can speed it up.
  std::optional<Pick> straggler(const Parent& parent, const Offer& offer);
  // Whether no other neighbour is a parent, or offers anything in the window.
  bool sole_holder(const Parent& parent);
  // Whether no neighbour that can be counted on has anything to add.
  bool last_resort();
  // How many of the segments that are open or in the window a member of the site holds or has claimed.
  std::uint32_t awaited_inside();
  // How many segments that it lacks, up to the end of the window, are held inside the site.
  std::uint32_t backlog_inside(bool gateway);

  [[nodiscard]] const Parents& parents() const { return view_.parents; }
  [[nodiscard]] const assemble::Assembly& assembly() const { return view_.assembly; }
  [[nodiscard]] wire::Stage stage() const { return view_.stage; }

 private:
  // A neighbour that has this version.
  struct Holder {
    const Parent& parent;
    const wire::Marks& marks;
  };
  // A count for each of 64 segments, which stops at seven. Each word has one bit of every count.
  struct Counts {
    std::uint64_t ones = 0, twos = 0, fours = 0;

    void add(std::uint64_t segments);
    // Narrows `segments` to those with the lowest count, and returns that count.
    std::uint32_t keep_lowest(std::uint64_t& segments) const;
    [[nodiscard]] std::uint64_t any() const { return ones | twos | fours; }
  };
  // 64 segments of the window.
  struct Word {
    std::uint32_t index;
    Counts holders;
    std::uint64_t spread = 0;  // beyond complete holders
    std::uint64_t inside = 0, held_inside = 0;
  };
  enum class Busy { excluded, included };  // holders that take no more children

  // Both are worked out when first needed, and then stand for the round.
  const std::vector<Holder>& holders();
  const std::vector<Word>& window();

  [[nodiscard]] const Bitmap& unopened() const { return view_.assembly.segments.unopened(); }
  // Whether the piece has no sender, and this parent could be one.
  [[nodiscard]] bool idle(const assemble::Piece& piece, const Parent& parent) const;
  // Whether a neighbour that is still fetching offers it.
  bool is_relayed(std::uint32_t segment);
  // Whether the offer has an unopened segment in the window that has not left the sources.
  bool has_fresh(const Offer& offer);
  std::optional<Pick> orphan(const Parent& parent, const Offer& offer, bool may_open);
  std::optional<std::uint32_t> rarest(const Parent& parent, const wire::Marks& marks, wire::Mark mark);
  bool needs_probe(const assemble::Piece& piece, Duration rtt);
  bool has_whole_holder(std::uint32_t segment, Busy busy);
  bool gives_whole(const Holder& holder, std::uint32_t segment, Busy busy);
  bool is_left_to_others(const assemble::Piece& piece, const Parent& parent);

  // A word of the segments that this holder has or is bringing into the site. Zero for an outsider.
  [[nodiscard]] std::uint64_t inside(const Holder& holder, std::uint32_t word) const;
  bool coming_inside(std::uint32_t segment);
  // Whether the reach allows fetching it from that parent.
  bool reachable(const Parent& parent, std::uint32_t segment);

  Time now_;
  View view_;
  Random& random_;
  std::optional<std::vector<Holder>> holders_;
  std::optional<std::vector<Word>> window_;
};

}  // namespace kestrel::fetch
