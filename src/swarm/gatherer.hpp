// The life of a piece: opened, filled from the disk and from parents, saved, decoded, checked and handed to the store.
#pragma once

#include "swarm/trust.hpp"

namespace kestrel::swarm {

class Gatherer {
 public:
  // Whether memory and the disk have room for one more piece.
  struct Room {
    bool for_whole = false;       // one that a parent holds whole
    bool for_unfinished = false;  // one that perhaps nobody can finish. Those get only half of the memory
  };

  Gatherer(State& state, Trust& trust) : state_(state), trust_(trust) {}

  [[nodiscard]] Room room() const;
  [[nodiscard]] bool disk_behind() const;
  std::shared_ptr<Piece> open_segment(Time now, Transfer& transfer, std::uint32_t segment);
  // Opens wanted pages, and segments of which the disk has a part, ahead of the asks for them.
  void open_ahead(Time now, Transfer& transfer);
  // Ends a piece that is not needed after all, or that has nothing in it.
  static void close(Transfer& transfer, Piece& piece);

  // Returns whether the packet was useful. The piece may be closed afterwards.
  bool add(Time now, Transfer& transfer, Piece& piece, code::PacketView packet, const link::Remote& from, bool recoded);
  void on_recalled(Time now, Transfer& transfer, const store::Recalled& recalled);
  // Gives up the pieces to which a convicted peer has added, before they cost more or spread further.
  void drop_tainted(Time now);
  void on_stored(const store::Stored& stored);
  // Hands the packets of pieces that have been open for a while to the store. If room is short, stuck pieces then
  // leave memory, to be recalled in their turn.
  void save(Time now);

  [[nodiscard]] std::uint64_t failures() const { return failures_; }
  [[nodiscard]] Time failed_at() const { return failed_at_; }

 private:
  struct Unwritten {
    bundle::VersionId version;
    std::uint32_t segment, size;
    SharedBytes bytes;  // keeps it in the cache until the store can read it back
  };
  [[nodiscard]] std::shared_ptr<Piece> make_piece(Time now, const Transfer& transfer,
                                                  const bundle::BlobRef& blob) const;
  void set_aside(Time now, Transfer& transfer) const;
  void finish(Time now, Transfer& transfer, Piece& piece);
  void start_over(Time now, Transfer& transfer, Piece& piece);
  // Closes a spoilt piece, tells the children that it was, and has the store drop its packets.
  void discard(Transfer& transfer, Piece& piece);

  State& state_;
  Trust& trust_;
  std::vector<Unwritten> unwritten_;
  std::uint64_t unwritten_bytes_ = 0, failures_ = 0;
  Time failed_at_ = kLongAgo;
};

}  // namespace kestrel::swarm
