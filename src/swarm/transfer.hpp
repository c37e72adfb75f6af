// This peer's own holdings of the newest version of one bundle.
#pragma once

#include <deque>

#include "base/bitmap.hpp"
#include "store/messages.hpp"
#include "swarm/packet_counts.hpp"
#include "swarm/piece.hpp"

namespace kestrel::swarm {

// One set of segments for each Mark.
class Marks {
 public:
  explicit Marks(std::uint32_t segments) { sets_.fill(Bitmap(segments)); }
  Bitmap& operator[](Mark mark) { return sets_.at(static_cast<std::size_t>(mark)); }
  const Bitmap& operator[](Mark mark) const { return sets_.at(static_cast<std::size_t>(mark)); }
  // A word of the segments that are held or started.
  [[nodiscard]] std::uint64_t offered(std::size_t word) const {
    return (*this)[Mark::held].word(word) | (*this)[Mark::started].word(word);
  }

 private:
  std::array<Bitmap, kMarkKinds> sets_;
};

struct Transfer {
  Transfer(Slot own_slot, bundle::SignedHead signed_head)
      : slot(own_slot), head(std::move(signed_head)), marks(head->segment_count), handed_out(head->segment_count) {}

  Slot slot;
  bundle::SignedHead head;
  Stage stage = Stage::head;
  Marks marks;                 // change with mark()
  std::uint64_t revision = 1;  // rises whenever there is something new to tell neighbours
  std::deque<store::WantedPage> pages_wanted;
  std::vector<std::shared_ptr<Piece>> pages;
  bool fetches_lists = false;  // of chunks, for an update

  // Set once the store has said what it has.
  std::shared_ptr<const std::vector<bundle::BlobRef>> segments;
  std::map<std::uint32_t, std::shared_ptr<Piece>> pieces;
  Bitmap unopened;    // to be fetched, and not among `pieces`
  Bitmap on_disk;     // the store has something towards these
  Bitmap foretold;    // marked as started when ordered, ahead of any packet
  Bitmap handed_out;  // asked for by a child, or suggested to one

  std::optional<Error> blocked;  // why the store takes no data
  bool ending = false;           // so little is missing that round trips set the time, not the links
  PacketCounts packets;
  Time gained_at = kLongAgo;
  Time fed_at = kLongAgo;  // the latest useful packet that no probe brought

  void mark(Mark kind, std::uint32_t segment, bool value) { revision += marks[kind].set(segment, value) ? 1 : 0; }
  [[nodiscard]] bool holds(std::uint32_t segment) const { return marks[Mark::held].test(segment); }
  // Whether there is anything to fetch, now or once the index is here.
  [[nodiscard]] bool wanting() const {
    return !segments || unopened.count() > 0 || !pieces.empty() || !pages.empty() || !pages_wanted.empty();
  }
  [[nodiscard]] Piece* piece(std::uint32_t segment) const {
    const auto found = pieces.find(segment);
    return found == pieces.end() ? nullptr : found->second.get();
  }
  [[nodiscard]] std::uint32_t segment_bytes_mean() const {
    return static_cast<std::uint32_t>(std::min(head->total_bytes / std::max(head->segment_count, 1U) + 1, 1UL << 30));
  }
};

}  // namespace kestrel::swarm
