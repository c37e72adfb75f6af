// Hands a cast's packets to the Assembler, and says what is still needed.
//
// Any member can forge a packet, so none has an origin, and a failed hash is held against nobody.
#pragma once

#include "swarm/assemble/assembler.hpp"
#include "swarm/cast/broadcast_spool.hpp"
#include "swarm/cast/cipher.hpp"
#include "swarm/cast/shedding.hpp"

namespace kestrel::cast {

class Collector {
 public:
  Collector(const Invitation& invitation, assemble::Assembler& assembler, wire::Slot slot, Shedding& shedding)
      : assembler_(assembler),
        assembly_(assembler.at(slot)),
        shedding_(shedding),
        form_(invitation.form(assembly_.head->geometry)),
        coefficients_(invitation.key) {}
  Collector(const Collector&) = delete;
  Collector& operator=(const Collector&) = delete;
  ~Collector() { release(); }

  // A packet that comes before the index, or while the disk is being asked, is kept for a while.
  void add(Time now, Counter counter, const DataHeader& header, ByteView body);
  // Tries those again.
  void retry(Time now);
  // Lets go of the blobs that the cast has left, as of that counter. Until then no other sender is sought for them.
  void settle(Time now, Counter end, bool idle);
  void release() { settle(settled_at_, 0, true); }

  // Call often if the caster takes no reports. What is short must then come from neighbours, and the lists of chunks
  // that none of them sends are given up, so that their segments are taken whole.
  void on_broadcast(Time now);

  // The caster's latest word on which needs may hurry, and on how long a blob may wait for its turn.
  void on_tick(const Tick& tick) { prompt_share_ = tick.prompt_share, width_ = tick.width, whole_ = tick.whole; }
  // Whether it has a need that is small enough to be met at once.
  [[nodiscard]] bool is_short() const;
  // Whether all that is left was begun in symbols to which this cast cannot add.
  [[nodiscard]] bool lacks_only_other_forms() const;
  // Roughly how many packets it lacks.
  [[nodiscard]] std::uint32_t lack() const;
  // Only with `all` does it add those that wait.
  void add_needs(Report& report, bool all) const;
  void add_runs(Report& report) const;

  [[nodiscard]] Time gained_at() const { return gained_at_; }
  // Since the last call: its useful packets, those of them that were recoded, whether a blob has been finished, and
  // whether one has failed its hash with no recoded packet to explain that.
  std::uint64_t take_useful_packets() { return std::exchange(useful_packets_, 0); }
  std::uint64_t take_recoded_packets() { return std::exchange(recoded_packets_, 0); }
  bool take_finished() { return std::exchange(finished_, false); }
  bool take_spoilt() { return std::exchange(spoilt_, false); }

 private:
  struct Early {
    Time at;
    Counter counter;
    DataHeader header;
    bool fresh;
    Bytes body;
  };
  // A piece that the cast has added to.
  struct Track {
    std::shared_ptr<assemble::Piece> piece;
    std::uint64_t latest = 0;  // as heard_ was then
    bool arriving = false, recoded = false;
  };

  [[nodiscard]] std::uint32_t symbol_bytes() const {
    return form_.narrow ? code::kNarrowSymbolBytes : assembly_.head->geometry.symbol_bytes;
  }
  bool sheds(Time now, const Name& name);
  // Returns false if it is too early for it. It is `fresh` as in code::PacketView.
  bool deliver(Time now, Counter counter, const DataHeader& header, bool fresh, ByteView body);
  [[nodiscard]] std::shared_ptr<assemble::Piece> find_page(const Name& name) const;
  [[nodiscard]] bool is_needed(const assemble::Piece& piece) const;
  [[nodiscard]] bool waits(const assemble::Piece& piece) const;

  assemble::Assembler& assembler_;
  const assemble::Assembly& assembly_;
  Shedding& shedding_;
  bundle::Form form_;
  Coefficients coefficients_;
  Bytes sliced_;  // a first half, for the second that has this counter
  std::optional<Counter> awaited_;
  std::array<Counter, 2> ends_{};  // of the packets by multicast and by unicast
  std::deque<Early> early_;
  std::optional<BroadcastSpool> spool_;
  std::map<assemble::PieceId, Track> tracks_;
  double prompt_share_ = 0;
  std::uint32_t width_ = 0;
  std::uint64_t heard_ = 0;  // packets by multicast
  Time gained_at_ = kLongAgo, settled_at_ = kLongAgo, overrun_at_ = kLongAgo;
  std::uint64_t useful_packets_ = 0, recoded_packets_ = 0;
  bool finished_ = false, spoilt_ = false, whole_ = false;
};

}  // namespace kestrel::cast
