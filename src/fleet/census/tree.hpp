// One peer's place in the tree that carries the fleet's statuses to one watcher.
//
// A peer takes as its parent only a neighbour with a later beat than its own, or the same beat at a lower cost. Beats
// come only from parents, so no descendant qualifies, and there are no loops. When the beats stop, the tree withers.
// A wrong beat must not outrank the true ones for good, so an offer from the future is ignored, and a parent corrects
// it.
//
// Silence does not end a count. A peer offers a way only once its parent has its card, and tells its own parent that
// more is to come until each of its neighbours has reported to it, offered, or been given up on and spoken for. One
// that refuses the watch is never given up on.
//
// A move sends a whole branch again, so nobody moves merely for a shorter way until the count is whole.
//
// Once a count is whole the watcher may declare the tree *calm*. A branch in which nothing changes then pauses between
// its reports, from the leaves up, so its beats lag. One with a source never does: a go needs its fresh word.
#pragma once

#include "fleet/census/inbox.hpp"
#include "fleet/census/keepers.hpp"
#include "fleet/census/roster.hpp"
#include "fleet/census/uplink.hpp"

namespace kestrel::census {

// From the end of a calm until every branch that had paused has reported, or been given up on.
constexpr Duration kMusterTime = 12s;

class Tree {
 public:
  // The watcher itself passes its roster, which gets all that arrives. `first` tells of the watch.
  Tree(Time now, const Offer& first, Neighbours& neighbours, const Keepers& keepers, Roster* roster);

  // With `at_once`, the next poll sends it.
  void set_own(Time now, const Entry& entry, bool at_once);
  void set_source(bool source) { source_ = source; }
  // Only for the watcher.
  void set_state(bool counted, bool calm) { counted_ = counted, calm_ = calm; }
  // Pauses no more for a while, so that it shows whether the watcher is still there.
  void stir(Time now) { stirred_at_ = now; }
  // The gone entry of a peer that this one speaks for. Its card must be authentic. See mentions.hpp.
  void vouch(Time now, const Entry& entry, bool is_anchor);

  void on_connected(Time now, link::ConnectionId connection);
  void on_closed(Time now, link::ConnectionId connection);
  void on(Time now, link::ConnectionId from, const Offer& offer);
  void on(Time now, link::ConnectionId from, const Seek& seek);
  void on(Time now, link::ConnectionId from, const Report& report);
  void on(Time now, link::ConnectionId from, const Ack& ack);
  void on(Time now, link::ConnectionId from, const Refusal& refusal);
  void on(Time now, link::ConnectionId from, const CardRequest& request);
  // Passes it on towards the card's peer.
  void on(Time now, link::ConnectionId from, const Reminder& reminder);
  // Requires !withered(now).
  Time poll(Time now);
  // Marks every entry as gone.
  void close(Time now);

  [[nodiscard]] bool uses(link::ConnectionId connection) const;
  // Whether it has lately called a neighbour in vain, which may have been some peer's only way into the fleet.
  [[nodiscard]] bool misses_anyone(Time now) const;
  // A child in whose branch some peer has that list of heads.
  [[nodiscard]] std::optional<link::ConnectionId> way_to_list(const crypto::Hash& hash) const;
  [[nodiscard]] bool is_calm() const { return calm_; }
  [[nodiscard]] bool has_children() const { return !children_.empty(); }
  // Whether this peer, or one below it, has had no room for a card.
  [[nodiscard]] bool has_dropped_cards() const;
  // Whether nearly all the entries that are to come are here.
  [[nodiscard]] bool caught_up(Time now) const;
  // Only for the watcher: whether it still waits for a card that some peer has mentioned.
  [[nodiscard]] bool lacks_cards() const { return mentions_.awaits_cards(); }
  [[nodiscard]] std::uint32_t beat() const { return route_.beat; }
  // The watcher's latest that has got here.
  [[nodiscard]] Challenge challenge() const {
    return {first_.challenge.watcher, first_.challenge.number + std::max(route_.beat, first_.route.beat)};
  }
  // Beyond what pauses explain.
  [[nodiscard]] Duration beatless_for(Time now) const;
  [[nodiscard]] bool withered(Time now) const;

 private:
  struct Candidate {
    link::ConnectionId connection;
    Route route;  // this peer's, if it went that way
  };

  void tick(Time now);
  void follow_calm(Time now);
  void send_up(Time now);
  void choose_parent(Time now);
  void attach(Time now, link::ConnectionId parent);
  void advance(Time now, Route route);
  void spread_offers(Time now);
  void call_roll(Time now);
  void remind(Time now, const SharedBytes& card, int copies);
  void remind_some(Time now, std::span<const SharedBytes> cards);
  void review_mentions(Time now);
  void seek_cards(Time now, std::span<const KeyStart> keys);
  void put_gone(Time now, const Entry& entry);
  void count_entries();
  void answer(Time now, link::ConnectionId child, Inbox& inbox);
  void drop_child(Time now, link::ConnectionId child);
  Inbox::Put put(Time now);
  [[nodiscard]] Route through(link::ConnectionId connection, Route theirs) const;
  // Entries that are still on their way from below, and neighbours that are awaited.
  [[nodiscard]] std::uint64_t outstanding(Time now) const;
  [[nodiscard]] std::uint64_t outstanding(Time now, const Inbox& inbox) const;
  [[nodiscard]] bool improves(Time now, const Route& route) const;
  [[nodiscard]] bool beats_may_lag(Time now) const;
  [[nodiscard]] Offer own_offer() const { return {watch_, route_, first_.challenge}; }
  [[nodiscard]] bool rooted() const { return roster_ != nullptr || (uplink_ && joined_); }

  Offer first_;
  WatchId watch_;
  Neighbours& neighbours_;
  const Keepers& keepers_;
  Roster* roster_;
  Table table_;
  Mentions mentions_;
  std::optional<Slot> own_slot_;
  std::optional<Uplink> uplink_;
  std::map<link::ConnectionId, Inbox> children_;
  double children_entries_ = 0;                         // with one more for each child
  double children_claims_ = 0;                          // to the grant for cards
  double card_bytes_ = 0, card_rate_ = 0;               // that have come since the last tick, and in the one before
  std::optional<Candidate> candidate_;                  // the best offer since the last tick
  std::map<link::ConnectionId, unsigned> offers_left_;  // to neighbours who may not know of this watcher
  std::map<link::ConnectionId, Time> awaited_;          // neighbours not known to be in the tree, and when first called
  Route route_;
  std::uint32_t epoch_, ticks_ = 0;
  Time began_at_, started_at_, beat_at_, tick_at_;
  Time sent_at_ = kLongAgo, stirred_at_ = kLongAgo, calm_at_ = kLongAgo, missed_at_ = kLongAgo;
  bool send_at_once_ = false, has_news_ = false, counted_ = false, calm_ = false, source_ = false;
  bool joined_ = false;  // some parent has had this peer's card
};

}  // namespace kestrel::census
