// The watcher's list of every peer that it has heard of. Only a card that its own peer signed gets in.
#pragma once

#include <map>

#include "census/lists.hpp"
#include "census/table.hpp"

namespace kestrel::census {

constexpr std::size_t kRosterBytesMax = 32 << 20;  // of cards: 200,000 ordinary ones

class Roster {
 public:
  explicit Roster(const link::Cryptography& cryptography = {}) : cryptography_(cryptography) {}

  // Table::put for the watcher's own table, which keeps only authentic entries that are not gone.
  void put(Time now, Table& table, std::optional<Slot>& slot, const Entry& change);
  // Notes that the peers in that table are still there. Call each second.
  void roll_call(Time now, const Table& table);

  [[nodiscard]] bool authentic(const Bytes& card) const;
  [[nodiscard]] std::vector<Row> rows(Time now) const;
  // The other runs of peers that are heard now. Either a state folder was cloned and both machines run, or a peer has
  // just restarted and some branch in that table has not yet missed the run before. Nothing tells these apart.
  [[nodiscard]] std::vector<Row> twins(Time now, const Table& table) const;
  [[nodiscard]] ListsNeeded lists_needed(Time now) const;
  // When a peer last came onto the list, or came back.
  [[nodiscard]] Time grew_at() const { return grew_at_; }
  // Whether some row is known only from a saved roster.
  [[nodiscard]] bool has_only_saved() const;
  // Rises when a card comes onto the list or replaces another.
  [[nodiscard]] std::uint64_t edition() const { return edition_; }

  [[nodiscard]] Bytes save(Time now) const;
  void restore(Time now, ByteView saved, Duration elapsed);

 private:
  // A card of another run, which may be the later one.
  struct Rival {
    SharedBytes card;
    std::uint32_t run = 0;
    std::uint64_t serial = 0;
    Time heard_at;
    std::optional<Time> vouched_at;  // the same by a keeper's word alone
  };
  // A run that a branch has lost, or that a keeper has lately spoken for.
  struct Departed {
    Entry entry;
    std::uint32_t run = 0;
    std::uint64_t serial = 0;
    bool overlapped = false;  // it was heard beside another run until then
  };
  struct Known {
    SharedBytes card;
    Bytes pulse;
    std::uint32_t run = 0;
    std::uint64_t serial = 0;
    ListDigest needs;  // the card's, if it leaves out some bundles
    double last_rate = 0;
    Time heard_at = kLongAgo;
    Time present_at = kLongAgo;      // when some branch of the tree last had it
    bool dated_by_calendar = false;  // restored, and not heard since
    bool only_saved = true;          // restored, and nobody has spoken for it since
    std::vector<Rival> rivals;       // until the peer is heard again, only copies that they have too count
    Time overlapped_at = kLongAgo;   // when one roll call last found two of its runs
    std::optional<Time> vouched_at;  // when a keeper last heard this run
    std::vector<Departed> departed;
  };
  enum class Origin : std::uint8_t { news, roll_call, saved };

  void note(Time now, const Entry& entry, Origin origin);
  // Whether a card of another run is later than the known one, given what their ages say. Nothing if in doubt.
  static std::optional<bool> is_later(const Card& card, const Known& known, bool by_age, Origin origin);
  void add_rival(Known& known, Rival rival);
  void drop_earlier_rivals(Known& known);
  void note_departure(Time now, Known& known, const Entry& entry, const Card& card);
  static bool is_recent(Time now, const Known& known, const Departed& departed);
  // Whether that run may be a clone's, which still runs.
  static bool is_lost_clone(Time now, const Known& known, const Departed& departed);
  static Duration unheard_for(Time now, const Known& known);

  link::Cryptography cryptography_;
  std::map<link::PeerId, Known> known_;
  std::size_t bytes_ = 0;
  std::uint64_t edition_ = 0;
  Time grew_at_ = kLongAgo;
};

}  // namespace kestrel::census
