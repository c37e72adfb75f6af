// The state of each segment of one version.
#pragma once

#include "swarm/wire/marks.hpp"

namespace kestrel::assemble {

enum class SegmentState : std::uint8_t {
  absent,   // not here, and not to be fetched: the store is still looking for it, or may not write
  wanted,   // to be fetched
  saved,    // to be fetched, after recalling what the disk has towards it
  open,     // it has a piece
  started,  // it has a piece that neighbours may request recoded packets of
  held,
};

// The sets that it gives are indexes of the states, for those who look at 64 segments at a time.
class SegmentTable {
 public:
  explicit SegmentTable(std::uint32_t count) : states_(count), marks_(count), unopened_(count), saved_(count) {}

  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(states_.size()); }
  // Absent beyond the size.
  SegmentState operator[](std::uint32_t segment) const {
    return segment < size() ? states_[segment] : SegmentState::absent;
  }
  [[nodiscard]] bool has_piece(std::uint32_t segment) const {
    return (*this)[segment] == SegmentState::open || (*this)[segment] == SegmentState::started;
  }

  void set(std::uint32_t segment, SegmentState state) {
    states_.at(segment) = state;
    unopened_.set(segment, state == SegmentState::wanted || state == SegmentState::saved);
    saved_.set(segment, state == SegmentState::saved);
    mark(wire::Mark::held, segment, state == SegmentState::held && !hidden_);
    mark(wire::Mark::started, segment, state == SegmentState::started);
    if (!has_piece(segment)) mark(wire::Mark::claimed, segment, false);
  }
  // While they are hidden, neighbours are told that no segment is held.
  void hide(bool hidden) {
    hidden_ = hidden;
    for (std::uint32_t segment = 0; segment < size(); ++segment) set(segment, states_[segment]);
  }
  [[nodiscard]] bool hidden() const { return hidden_; }
  // A claim lasts no longer than the segment's piece.
  void claim(std::uint32_t segment, bool claimed) {
    assert(has_piece(segment));
    mark(wire::Mark::claimed, segment, claimed);
  }
  void give(std::uint32_t segment, bool given) { mark(wire::Mark::given, segment, given); }

  // Those that are wanted or saved.
  [[nodiscard]] const Bitmap& unopened() const { return unopened_; }
  [[nodiscard]] const Bitmap& saved() const { return saved_; }
  // The states as neighbours are to know them.
  [[nodiscard]] const wire::Marks& marks() const { return marks_; }
  // Rises with each change of the marks.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }

 private:
  void mark(wire::Mark kind, std::uint32_t segment, bool value) {
    revision_ += marks_.set(kind, segment, value) ? 1 : 0;
  }

  std::vector<SegmentState> states_;
  wire::Marks marks_;
  Bitmap unopened_, saved_;
  std::uint64_t revision_ = 0;
  bool hidden_ = false;
};

}  // namespace kestrel::assemble
