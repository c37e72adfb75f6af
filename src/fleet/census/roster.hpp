// The watcher's list of every peer that it has heard of. Only a card that its own peer signed gets in.
//
// A key's row is the worst of the cards that stand: those that no other outdates (stamp.hpp), and those of its runs
// that are heard now.
#pragma once

#include <map>

#include "fleet/census/lists.hpp"
#include "fleet/census/mentions.hpp"
#include "fleet/census/table.hpp"

namespace kestrel::census {

constexpr std::size_t kRosterBytesMax = 32 << 20;  // of cards: 140,000 ordinary ones

class Roster {
 public:
  // `watcher` names it in its challenges, until it restores a roster that a watcher of its own kind has saved.
  Roster(std::uint32_t watcher, bool is_onlooker, const link::Cryptography& cryptography = {});

  // Returns the challenge of a new watch, to which its beats add.
  Challenge begin_watch();
  // Table::put for the watcher's own table, which keeps only authentic entries that are not gone. Returns the card.
  std::optional<Card> put(Time now, Table& table, std::optional<Slot>& slot, const Entry& change);
  // Returns whether it has a card that makes the mentioned one needless. If so, some peer has spoken for that key.
  bool take(const Mention& mention, Time gone_since);
  // Notes that the peers in that table are still there, as of this challenge. Call each second. Returns the cards that
  // those peers have yet to be shown, since their own do not outdate them.
  // Unless `all_heard`, some of them may have gone during a pause, so none counts as having answered.
  std::vector<SharedBytes> roll_call(Time now, const Table& table, Challenge challenge, bool all_heard = true);

  [[nodiscard]] bool authentic(const Bytes& card) const;
  [[nodiscard]] std::vector<Row> rows(Time now) const;
  [[nodiscard]] std::size_t keys() const { return known_.size(); }
  [[nodiscard]] std::vector<NeededList> lists_needed(Time now) const;
  // Those that its cards name in place of some bundles.
  [[nodiscard]] std::set<crypto::Hash> named_lists() const;
  // When a peer last came onto the list, or came back.
  [[nodiscard]] Time grew_at() const { return grew_at_; }
  // Whether the last roll call returned any card.
  [[nodiscard]] bool is_contested() const { return contested_; }
  // Whether some row is known only from a saved roster.
  [[nodiscard]] bool has_only_saved() const;
  // Whether it has had to drop a card.
  [[nodiscard]] bool overflowed() const { return overflowed_; }
  // Rises when a card comes onto the list or leaves it.
  [[nodiscard]] std::uint64_t edition() const { return edition_; }

  [[nodiscard]] Bytes save(Time now) const;
  void restore(Time now, ByteView saved, Duration elapsed);

 private:
  // The latest card of one run.
  struct Run {
    Stamp stamp;
    SharedBytes card;
    Bytes pulse;
    bool ready = false;
    ListDigest digest;
    bool needs_list = false, hides_own = false, list_outlasts_it = false;  // as PeerStatus has them
    std::uint32_t news_number = 0;                                         // the challenge's when it got here
    Time present_at = kLongAgo;                                            // when some branch of the tree last had it
  };
  struct Known {
    std::vector<Run> runs;  // never empty
    double last_rate = 0;
    Time heard_at = kLongAgo, present_at = kLongAgo;
    std::uint32_t answer_number = 0, present_number = 0;
    bool only_saved = true;  // restored, and nobody has spoken for it since
  };
  enum class Origin : std::uint8_t { news, roll_call, pause, saved };

  Known* note(Time now, const Entry& entry, const Card& card, Origin origin);
  void drop_outdated(Time now, Known& known);
  // The worst comes first.
  static std::vector<const Run*> standing(Time now, const Known& known);
  static bool stands(Time now, const Known& known, const Run& run);
  static Duration unheard_for(Time now, const Known& known);

  link::Cryptography cryptography_;
  std::map<link::PeerId, Known> known_;
  Challenge challenge_;
  std::uint32_t watch_began_with_ = UINT32_MAX;  // that challenge's number
  std::size_t bytes_ = 0;
  std::uint64_t edition_ = 0;
  Time grew_at_ = kLongAgo;
  bool contested_ = false, overflowed_ = false;
};

}  // namespace kestrel::census
