// What a peer says of each segment of one version.
#pragma once

#include <cassert>

#include "core/base/bitmap.hpp"
#include "swarm/wire/messages.hpp"

namespace kestrel::wire {

// One set of segments for each Mark.
class Marks {
 public:
  explicit Marks(std::uint32_t segments) { sets_.fill(Bitmap(segments)); }

  const Bitmap& operator[](Mark mark) const { return sets_.at(static_cast<std::size_t>(mark)); }
  // A word of the segments that are held or started.
  [[nodiscard]] std::uint64_t offered(std::size_t word) const {
    return (*this)[Mark::held].word(word) | (*this)[Mark::started].word(word);
  }
  [[nodiscard]] bool fits(const MarkNote& note) const {
    return std::uint64_t{note.first} + note.count <= (*this)[note.mark].size();
  }

  // Returns whether that changed anything.
  bool set(Mark mark, std::uint32_t segment, bool value) { return set_of(mark).set(segment, value); }
  // A segment that becomes held is no longer started or claimed, and no note need say so.
  void apply(const MarkNote& note) {
    assert(fits(note));
    const std::uint32_t end = note.first + note.count;
    set_of(note.mark).set_range(note.first, end, note.value);
    if (note.mark != Mark::held || !note.value) return;
    set_of(Mark::started).set_range(note.first, end, false);
    set_of(Mark::claimed).set_range(note.first, end, false);
  }

 private:
  Bitmap& set_of(Mark mark) { return sets_.at(static_cast<std::size_t>(mark)); }

  std::array<Bitmap, kMarkKinds> sets_;
};

}  // namespace kestrel::wire
