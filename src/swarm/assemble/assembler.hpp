// The life of a piece: opened, filled from the disk and by any sender, saved, decoded, checked and handed to the store.
#pragma once

#include "core/base/id_map.hpp"
#include "swarm/assemble/assembly.hpp"
#include "swarm/assemble/coder.hpp"
#include "swarm/assemble/reputation.hpp"
#include "swarm/assemble/solvers.hpp"

namespace kestrel::assemble {

// They must not call back into the Assembler, except to read it.
class Outputs {
 public:
  virtual ~Outputs() = default;
  virtual void submit(store::Request request) = 0;
  // The bytes have passed their hash.
  virtual void on_decoded(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes) = 0;
  // The segment's packets have been thrown away as wrong, and so were any that this peer recoded from them.
  virtual void on_spoilt(wire::Slot slot, std::uint32_t segment) = 0;
  // The segment has lost its last sender, and has more packets than when that last happened.
  virtual void on_paused(wire::Slot slot, std::uint32_t segment) = 0;
};

class Assembler {
 public:
  struct Settings {
    bool recode = true;  // whether unfinished segments are offered
    std::shared_ptr<const Coder> coder = std::make_shared<Coder>();
    Solvers::Offload offload;
  };
  // Whether memory and the disk have room for one more piece.
  struct Room {
    bool for_whole = false;       // one that a sender holds whole
    bool for_unfinished = false;  // one that perhaps nobody can finish. Those get only half of the memory
  };
  // What became of a packet.
  enum class Outcome {
    unwanted,   // its blob is not being fetched, or there is no room for it
    malformed,  // it does not fit its blob
    useless,    // it added nothing to those before it
    gained,
    // It was the last. The piece is closed, whether or not it passed its hash, or else it is left to collect().
    finished,
  };

  Assembler(Settings settings, Reputation& reputation, Random& random, Outputs& outputs)
      : settings_(std::move(settings)), reputation_(reputation), random_(random), outputs_(outputs) {}

  void open(wire::Slot slot, const bundle::SignedHead& head) { assemblies_.add(slot, {slot, head}); }
  // What is held of it stays, to be served.
  void stop_fetching(wire::Slot slot);
  void set_also_inside(wire::Slot slot, bool also) { assemblies_.at(slot).also_inside = also; }
  void set_standing(wire::Slot slot, const Assembly::Standing& standing) { assemblies_.at(slot).standing = standing; }
  void set_relayed(wire::Slot slot) { assemblies_.at(slot).relayed = true; }
  void set_needed_behind(wire::Slot slot, bool needed) { assemblies_.at(slot).needed_behind = needed; }
  void close(wire::Slot slot);
  void set_on_cast(wire::Slot slot, const site::Sides<bool>& sides) { assemblies_.at(slot).on_cast = sides; }
  void set_menders(wire::Slot slot, Duration within) { assemblies_.at(slot).menders_within = within; }

  // The store's notices.
  void on_pages_wanted(wire::Slot slot, std::span<const store::WantedPage> pages, bool are_lists);
  void on_indexed(wire::Slot slot, const store::Indexed& indexed) { assemblies_.at(slot).plain_blobs = indexed.plain; }
  void on_hung(wire::Slot slot, const store::Hung& hung);
  void on_planned(wire::Slot slot, const store::Planned& planned);
  // Opens the segments of a planned version that the one before it had begun.
  void carry_over(Time now, wire::Slot slot);
  void on_deferred(wire::Slot slot, const store::Deferred& deferred);
  void on_held(wire::Slot slot, const store::Held& held);
  void on_lost(wire::Slot slot, const store::Lost& lost);
  void on_recalled(Time now, wire::Slot slot, const store::Recalled& recalled);
  void on_blocked(wire::Slot slot, const store::Blocked& blocked) { assemblies_.at(slot).blocked = blocked.reason; }
  void on_stored(const store::Stored& stored);
  void on_logged(const store::Logged& logged);

  // Takes a packet that came by any route, requested or not, and opens its segment if that is wanted and there is room.
  // Give no origin if the route does not prove who sent it.
  Outcome accept(Time now, const BlobId& blob, code::PacketView packet, const std::optional<Origin>& origin);
  // The same for one attempt at a blob, so that a packet which was on its way to a spoilt one cannot join the next.
  Outcome accept(Time now, Piece& piece, code::PacketView packet, const std::optional<Origin>& origin);

  // The same for packets of a segment's blob that have no origin, but it opens no piece. With none, they go to the disk
  // unexamined, and open_ahead() opens the segment once it has enough there. Returns whether one was the last.
  bool spool(Time now, wire::Slot slot, std::uint32_t segment, std::vector<code::Packet> packets);
  // Opens a segment again in a broadcast's form, if it is open in another that nobody sends any more.
  void turn_to_broadcast(Time now, wire::Slot slot, std::uint32_t segment);

  // The piece for a packet that was not requested. Null if the blob is not being fetched, or there is no room for it.
  std::shared_ptr<Piece> find_or_open(Time now, const BlobId& blob);
  // Closes the pieces that another core has decoded, and returns whether there were any. Only a segment whose last
  // packet had an origin may go there.
  bool collect(Time now);

  // Requires a segment that is wanted or saved. If the disk has packets of it, they decide its form.
  std::shared_ptr<Piece> open_segment(Time now, wire::Slot slot, std::uint32_t segment, bundle::Form form = {});
  // Nobody can send this piece of a packed segment. Its plain bytes are fetched instead, and its list done without.
  void fall_back_to_plain(Time now, Piece& piece);
  // A piece that is being recalled is not to wait for its list of chunks any longer.
  void do_without_list(const Piece& piece);
  // Nobody can send this list of chunks, so its segment is fetched whole.
  void do_without(Piece& list);
  // Opens wanted pages, and segments of which the disk has a part, ahead of any sender.
  void open_ahead(Time now, wire::Slot slot);
  // This peer is a source, and a child has requested the segment, or has left without it.
  void give(wire::Slot slot, std::uint32_t segment, bool given) { assemblies_.at(slot).segments.give(segment, given); }
  // A piece stays in memory while it has a sender. One from `outside` the site claims its segment.
  void add_sender(Piece& piece, bool outside);
  // A segment that is left with neither sender nor packets is closed.
  void remove_sender(Piece& piece);
  static void set_overheard(Piece& piece) { piece.overheard_ = true; }
  // Offers an open segment for recoding. That happens by itself with its first packet.
  void offer(const Piece& piece);

  // Gives up the pieces to which a convicted peer has added, before they cost more or spread further.
  void drop_tainted(const link::PeerId& convict);
  // The same for those that have packets of which the test says so.
  void drop_tainted(const std::function<bool(const Reputation::Case&)>& is_tainted);
  // Whether it has met wrong data lately.
  [[nodiscard]] bool wary(Time now) const { return now - failed_at_ < 30s; }
  // Hands the packets of pieces that have been open for a while to the store, unless Unsaved lets them wait. If room is
  // short, stuck pieces then leave memory, to be recalled in their turn.
  void save(Time now);

  [[nodiscard]] const IdMap<wire::Slot, Assembly>& assemblies() const { return assemblies_; }
  [[nodiscard]] const Assembly& at(wire::Slot slot) const { return assemblies_.at(slot); }
  // The first two say whether any Assembly is, and the third is the latest of theirs.
  [[nodiscard]] bool lacking() const { return std::ranges::any_of(assemblies_, &Assembly::lacking); }
  [[nodiscard]] bool wanting() const { return std::ranges::any_of(assemblies_, &Assembly::wanting); }
  [[nodiscard]] Time gained_at() const;
  [[nodiscard]] Room room() const;
  // By pieces and unwritten segments.
  [[nodiscard]] std::uint64_t used_bytes() const;
  // What pieces and unwritten segments leave of the peer's one budget of memory, for the blobs that it serves.
  [[nodiscard]] std::uint64_t spare_bytes() const;
  [[nodiscard]] bool disk_behind() const { return disk_load() >= 1; }
  [[nodiscard]] double disk_load() const;
  // Whether a held segment is still on its way to the disk.
  [[nodiscard]] bool is_unwritten(const bundle::VersionId& version, std::uint32_t segment) const;
  // Decodings that failed their hash, and the time of the latest.
  [[nodiscard]] std::uint64_t failures() const { return failures_; }
  [[nodiscard]] Time failed_at() const { return failed_at_; }
  // Whether the segment that it opened last is in narrow symbols.
  [[nodiscard]] bool narrow() const { return narrow_; }
  [[nodiscard]] bool recodes() const { return settings_.recode; }
  [[nodiscard]] const Coder& coder() const { return *settings_.coder; }

 private:
  // A segment or a batch of packets that the store has been given, and has not answered for.
  struct Unwritten {
    bundle::VersionId version;
    std::uint32_t segment, size;
    SharedBytes bytes;  // keeps a segment in memory, where it can be served, until the store can read it back
    bool hung = false;  // what waits for one bundle's disk must not hold up the others
  };
  struct Backlog {
    std::deque<Unwritten> all;
    std::uint64_t bytes = 0;  // of those that are not hung

    void add(Unwritten unwritten);
    void remove(const bundle::VersionId& version, std::uint32_t segment);
    void set_hung(const bundle::VersionId& version, bool hung);
  };

  // The pieces of a version that has been given up. The store hands on only the packets that it has been given.
  struct Legacy {
    code::Geometry geometry;
    std::map<bundle::BlobRef, std::shared_ptr<const Piece>> pieces;
  };

  // Makes an empty piece, and enters it in the assembly.
  std::shared_ptr<Piece> open_piece(Time now, Assembly& assembly, const BlobId& id, const bundle::BlobRef& blob);
  // Takes the piece out of its assembly, which may destroy it. `next` is for its segment, if it is one.
  static void close_piece(Assembly& assembly, Piece& piece, SegmentState next);
  // Puts a segment in a state that has no piece.
  static void settle(Assembly& assembly, std::uint32_t segment, SegmentState state);
  // Fills an empty piece with what the disk has of it.
  void restore(Time now, Assembly& assembly, Piece& piece, std::span<const code::Packet> packets,
               std::span<const store::Recalled::Range> known);
  // Keeps its unfinished segments for the next version that is planned.
  void bequeath(const Assembly& assembly);
  // Adds the packets that an earlier version had of the same blob.
  void inherit(Time now, Piece& piece);
  // Those that it has gained since the last call, if it has been open for a while.
  static std::vector<code::Packet> take_unsaved(Time now, Piece& piece);
  void log(const Assembly& assembly, store::SavePackets request);
  void save_piece(Time now, const Assembly& assembly, Piece& piece);
  void save_page(Time now, const Assembly& assembly, Piece& page);
  // Puts idle pieces on the disk until one more fits in memory. Returns whether it does.
  bool make_room(Assembly& assembly);
  // Makes its rank exact, and returns whether that lowered it.
  static bool verify(Piece& piece);
  // Both return false if the piece lacks a packet after all, and so stays open.
  bool finish(Time now, Assembly& assembly, Piece& piece);
  bool conclude(Time now, Assembly& assembly, Piece& piece, const std::optional<Decoded>& decoded);
  void start_over(Time now, Assembly& assembly, Piece& piece);
  // Closes a spoilt piece, and has the store drop its packets.
  void discard(Assembly& assembly, Piece& piece);
  void give_way(Assembly& assembly) const;
  void set_aside(Time now, Assembly& assembly) const;

  Settings settings_;
  Solvers solvers_{settings_.offload, settings_.coder};
  Reputation& reputation_;
  Random& random_;
  Outputs& outputs_;
  IdMap<wire::Slot, Assembly> assemblies_;
  std::map<std::string, Legacy> legacies_;  // by bundle
  Backlog unwritten_, unlogged_;            // segments, and packets
  std::uint64_t pieces_opened_ = 0, failures_ = 0;
  Time failed_at_ = kLongAgo;
  bool narrow_ = false;
};

}  // namespace kestrel::assemble
