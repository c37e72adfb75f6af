// Tells each neighbour what this peer holds of the bundles on their Agenda: it remembers what was said, and sends the
// difference as notes. A turn may end after a few reports, so versions that either side lacks go first, and then the
// most urgent and the newest.
#pragma once

#include <functional>
#include <set>

#include "swarm/assemble/assembler.hpp"
#include "swarm/catalogue/catalogue.hpp"
#include "swarm/serve/agenda.hpp"
#include "swarm/wire/neighbour.hpp"

namespace kestrel::serve {

class Announcer {
 public:
  Announcer(const catalogue::Catalogue& catalogue, const assemble::Assembler& assembler)
      : catalogue_(catalogue), assembler_(assembler) {}

  void add(const std::shared_ptr<wire::Neighbour>& neighbour);
  void remove(link::ConnectionId connection) { listeners_.remove(connection); }
  // Only members of the site are told of claims.
  void set_near(link::ConnectionId connection, bool near) { listeners_.at(connection).near = near; }
  // An outsider that is sent to the gateway is told of no segments of what this peer is still fetching.
  void set_redirected(link::ConnectionId connection, bool redirected) {
    listeners_.at(connection).redirected = redirected;
  }
  void close(wire::Slot slot);
  void on_named(link::ConnectionId connection, const bundle::SignedHead& head, bool lacking);
  // Returns false if it is malformed.
  bool on_digest(link::ConnectionId connection, const wire::DigestNote& note);
  // The next review calls for prompt reports to those whom that bundle concerns.
  void hasten(const std::string& name) { hastened_.push_back(name); }
  [[nodiscard]] bool concerns(link::ConnectionId connection, const std::string& name) const {
    return listeners_.at(connection).agenda.covers(name);
  }
  // Brings the agendas up to date with the catalogue, and with what this peer lacks.
  void review();
  // Whether a neighbour has said that it has a version open. It is told of a bundle's latest patch, and of those that
  // lead on from such a version.
  using HasNamed = std::function<bool(link::ConnectionId, const bundle::VersionId&)>;
  void set_has_named(HasNamed has_named) { has_named_ = std::move(has_named); }
  // What it says of this peer's way to the source of the version in a slot.
  using WayOf = std::function<wire::Way(wire::Slot)>;
  void set_way_of(WayOf way_of) { way_of_ = std::move(way_of); }

  // The first heads in that order, as many as fit in a handshake's reply.
  [[nodiscard]] Bytes greeting() const;
  [[nodiscard]] bool has_news(link::ConnectionId connection) const;
  // Tells it the news, as far as its next report has room.
  void tell_news(link::ConnectionId connection);
  // Says once more that a segment is started, so that neighbours who found nothing new in it try again.
  void repeat(wire::Slot slot, std::uint32_t segment);
  // Says that a segment has failed its hash here. Unlike other news, no later change overtakes this.
  void retract(link::ConnectionId connection, wire::Slot slot, std::uint32_t segment);
  // The same, to all who take it for started, when it has been found on the disk. Its mixes were never checked.
  void retract_started(wire::Slot slot, std::uint32_t segment);

 private:
  // What a neighbour has been told about one version.
  struct Told {
    wire::Marks marks;
    wire::Stage stage = wire::Stage::head;
    std::optional<std::uint64_t> revision;  // of the segments, if nothing more is owed about that one
    std::set<std::uint32_t> repeats;        // started segments that it is to be told of again
    wire::Way way;
  };
  struct Listener {
    std::shared_ptr<wire::Neighbour> neighbour;
    Agenda agenda;
    bool near = false, redirected = false;
    IdMap<wire::Slot, Told> told;
    std::set<wire::Slot> lacks;  // as it has said
  };

  [[nodiscard]] static bool owes_marks(const Listener& listener, const Told& told, const assemble::Assembly& assembly);
  [[nodiscard]] wire::Way way_for(const Listener& listener, const Told& told, const assemble::Assembly& assembly) const;
  // Whether the neighbour has no use for that version's head, for now.
  [[nodiscard]] bool is_needless(const Listener& listener, const catalogue::Version& version) const;
  [[nodiscard]] wire::Stage stage_of(const catalogue::Version& version, const Listener& listener) const;
  [[nodiscard]] wire::Stage stage_of(const catalogue::Version& version, bool near) const;
  // Those that it has been told of come first, since little is owed about them.
  [[nodiscard]] std::vector<wire::Slot> in_order(const Listener& listener, std::vector<wire::Slot> slots) const;
  [[nodiscard]] std::uint64_t urgency_of(const std::string& name) const;
  [[nodiscard]] bool has_news(const Listener& listener, const Agenda::Item& item) const;
  void tell_items(Listener& listener) const;
  // Of one bundle's patches, those that it could use and has not been told of, oldest first.
  [[nodiscard]] std::vector<wire::Slot> patches_owed(const Listener& listener, std::span<const wire::Slot> all) const;
  void introduce(Listener& listener, const catalogue::Version& version) const;
  // As many as fit.
  void introduce(Listener& listener, std::span<const wire::Slot> patches) const;
  // Its stage, way and marks, as far as they fit.
  void describe(Listener& listener, const catalogue::Version& version) const;
  // Returns whether all of it fitted.
  static bool tell_marks(const Listener& listener, Told& told, const assemble::Assembly& assembly, wire::Mark mark);
  static void tell(wire::Neighbour& neighbour, Told& told, const wire::MarkNote& note);

  const catalogue::Catalogue& catalogue_;
  const assemble::Assembler& assembler_;
  wire::PerNeighbour<Listener> listeners_;
  std::vector<std::string> hastened_;
  std::set<std::string> sought_;    // the names under which this peer looks for holders
  std::uint64_t newest_count_ = 0;  // the catalogue's, at the last review
  HasNamed has_named_;
  WayOf way_of_;
};

}  // namespace kestrel::serve
