// Carries every peer's status to whoever is watching, over Channel::census. No I/O and no clock.
//
// While a peer watches, the fleet forms a tree towards it (tree.hpp). At other times each peer only leaves its signed
// card with a few neighbours (keepers.hpp), who speak for it if it falls silent. Delivery depends on none of this.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "fleet/census/keepers.hpp"
#include "fleet/census/lists.hpp"
#include "fleet/census/looks.hpp"
#include "fleet/census/roster.hpp"
#include "fleet/census/touch.hpp"
#include "fleet/census/tree.hpp"
#include "fleet/census/witnesses.hpp"

namespace kestrel::census {

constexpr std::size_t kWatchersMax = 8;  // that the fleet answers at one time
constexpr Duration kWatchLease = 90s;    // a browser wakes a hidden page only once a minute
// A count that has not settled by then is overdue. A watcher takes in about 400 cards a second.
constexpr Duration kCountLimit = 90s, kCountLimitPerRow = 5ms;

class Census {
 public:
  // This peer's own status. Called from poll, about once a second at most.
  using Sampler = std::function<PeerStatus(Time now)>;

  // Without a sampler it is an onlooker, which has no row of its own.
  Census(link::Endpoint& endpoint, const link::EndpointConfig& config, Sampler sampler, std::uint64_t seed,
         Lineage lineage = {});
  Census(const Census&) = delete;
  Census& operator=(const Census&) = delete;

  void on_connected(Time now, link::ConnectionId connection);
  void on_message(Time now, link::ConnectionId connection, ByteView message);  // Channel::census
  // A dormant connection carries nothing, and shows nothing about its other end.
  void on_dormant(Time now, link::ConnectionId connection, bool is_dormant);
  void on_closed(Time now, link::ConnectionId connection);
  // The link has met this key in two places.
  void on_cloned(Time now, const link::PeerId& id);
  // Does what is due, and returns when to call again. Cheap when nothing is due.
  Time poll(Time now);

  // Has the status sampled and sent soon. Call when a copy becomes verified, or stops being so.
  void status_changed();
  // Call first when stopping, and go on polling until keepers().has_parted().
  void part(Time now);
  // Call before stopping, ahead of closing the connections, so that this peer stays on the list.
  void leave(Time now);
  [[nodiscard]] bool is_watched() const { return !trees_.empty(); }
  // Whether a tree uses this connection. Closing it costs some resending, and nothing worse.
  [[nodiscard]] bool uses(link::ConnectionId connection) const;

  // It is called with what the next run should begin from, whenever that has changed.
  void set_lineage_listener(std::function<void(const Lineage&)> listener) { lineage_changed_ = std::move(listener); }
  // How a later identity in the same output folder would name this run.
  [[nodiscard]] Forerunner as_forerunner() const { return {short_id(id_), signer_.lineage().starts}; }
  void set_forerunners(std::vector<Forerunner> forerunners) { forerunners_ = std::move(forerunners); }

  // Sorts the view's rows. Without one, all are admitted.
  using Judge = std::function<trust::Standing(const link::PeerId&, const std::optional<trust::Ticket>&)>;
  void set_judge(Judge judge) { judge_ = std::move(judge); }
  // It is called with each card that is deposited here or handed over.
  void set_card_listener(std::function<void(const Card&)> listener) { card_seen_ = std::move(listener); }
  // The message by which a machine that waits to be admitted gets into the view, and what another does with it.
  [[nodiscard]] Bytes calling_card(Time now) const;
  void on_calling_card(Time now, link::ConnectionId connection, ByteView message);
  static std::string name_on_calling_card(ByteView message);

  // Whether it has lately had work for which it needs all of its neighbours awake.
  [[nodiscard]] bool is_busy(Time now) const;

  [[nodiscard]] const Touch& touch() const { return touch_; }
  [[nodiscard]] bool is_cloned() const { return signer_.lineage().cloned; }
  Lists& lists() { return lists_; }
  Looks& looks() { return looks_; }
  Keepers& keepers() { return keepers_; }
  Witnesses& witnesses() { return witnesses_; }
  // When a neighbour last sent anything. kLongAgo if this peer is cut off from the fleet, with or without neighbours.
  [[nodiscard]] Time heard_at() const;

  // Has the fleet report to this peer for the next kWatchLease. If `live`, idle peers may not pause meanwhile.
  void watch(Time now, bool live = false);
  [[nodiscard]] View view(Time now) const;
  // Takes this peer's status afresh. The result rises whenever a card in the view has changed.
  std::uint64_t refresh(Time now);
  // Puts the cards that this peer keeps for others into the view, watched or not. For a last save().
  void list_kept(Time now);
  // Asks the neighbours for their newest head of this name. What they have sent since the last call to take_heads is
  // unchecked.
  void request_head(Time now, const std::string& bundle);
  std::vector<Bytes> take_heads() { return std::exchange(heads_heard_, {}); }
  // It may be null. It never changes, so another thread may read it.
  [[nodiscard]] decltype(PeerStatus::signed_heads) own_heads() const { return own_heads_; }
  // The view's rows with their signatures, to outlast a restart.
  [[nodiscard]] Bytes save(Time now) const;
  // The lists of heads that those cards and its keepers' name. A card may say too little without its list.
  [[nodiscard]] Bytes save_lists(Time now);
  // Adds the rows of what save() gave, `elapsed` ago. Damaged rows are left out.
  void restore(Time now, ByteView saved, Duration elapsed);

 private:
  void sample(Time now);
  [[nodiscard]] bool is_source(Time now, const PeerStatus& status) const;
  void show_listener(ByteView card) const;
  void want_list(Time now, link::ConnectionId from, ByteView card,
                 const std::function<bool(const PeerStatus&)>& is_wanted);
  std::optional<link::ConnectionId> way_to_list(const crypto::Hash& hash);
  void prune_lists(Time now);
  bool make_room(Time now, WatchId watch);
  WatchId draw_watch();
  void on(Time now, link::ConnectionId from, const Offer& offer);
  void on(Time now, link::ConnectionId from, const Refusal& refusal);
  void on(Time now, link::ConnectionId from, const Reminder& reminder);
  bool pass(Time now, ByteView card);
  void plant(Time now, const Offer& first, Roster* roster);
  void fell(Time now, WatchId watch);
  void count_afresh(Time now, Time until);
  [[nodiscard]] bool was_paused(Time now) const;
  [[nodiscard]] bool has_live_neighbour(Time now) const;
  void settle(Time now);
  void review_calm(Time now);
  void on(Time now, link::ConnectionId from, const HeadRequest& request);

  Neighbours neighbours_;
  Sampler sampler_;
  CardSigner signer_;
  Lineage told_lineage_;
  std::function<void(const Lineage&)> lineage_changed_ = [](const Lineage&) {};
  Judge judge_;
  std::function<void(const Card&)> card_seen_;
  link::PeerId id_;
  Touch touch_{neighbours_};
  Keepers keepers_;
  Witnesses witnesses_{neighbours_, touch_};
  Roster roster_;
  std::map<WatchId, Tree> trees_;
  // Remembered for a while, so that echoes of its last beat do not revive it.
  struct Felled {
    WatchId watch;
    std::uint32_t beat;
    Time at;
  };
  std::deque<Felled> felled_;
  Entry own_;
  SharedBytes visitors_card_;  // in its place
  std::vector<Forerunner> forerunners_;
  decltype(PeerStatus::signed_heads) own_heads_;
  std::vector<Bytes> heads_heard_;
  Lists lists_{neighbours_, std::bind_front(&Census::way_to_list, this)};
  Looks looks_;
  Time list_asked_at_ = kLongAgo;
  bool status_changed_ = false, is_source_ = false;
  Duration spacing_{};  // of samples
  Time sampled_at_ = kLongAgo, news_at_ = kLongAgo, live_until_ = kLongAgo;
  std::pair<crypto::Hash, std::size_t> standing_{};  // its list of heads, and how many copies are ready

  struct Watching {
    WatchId watch;
    Time since, until, polled_at;
    std::optional<Time> reached_at;
    Time behind_at = kLongAgo;  // when entries were last outstanding
    Time lacked_at = kLongAgo;  // and when a card was that had been mentioned
    bool settled = false, calm = false;
    std::size_t keys = 0;
    Time troubled_at = kLongAgo, calm_at = kLongAgo;
  };
  std::optional<Watching> watching_;
};

}  // namespace kestrel::census
