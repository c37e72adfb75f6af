// The last cards of the peers that have gone, for whom this one speaks.
//
// A keeper may be switched off next, so each card is handed to a neighbour that is nearer to an anchor (touch.hpp),
// which does the same. A card thus travels a few hops, once, and ends on the machines that are likeliest to stay on.
#pragma once

#include <deque>

#include "fleet/census/touch.hpp"

namespace kestrel::census {

// Of cards: 50,000 ordinary ones. One peer may be the only keeper of a fleet that is prepared in turns. A count must
// have room for them all.
constexpr std::size_t kAbsentBytesMax = 12 << 20;

// Whether an earlier card of that peer could claim a copy that this one denies.
[[nodiscard]] bool is_bad_news(const PeerStatus& status);
// Or a card of a machine whose place it has taken.
[[nodiscard]] bool denies_earlier_cards(const PeerStatus& status);

class Absentees {
 public:
  Absentees(Neighbours& neighbours, const Touch& touch) : neighbours_(neighbours), touch_(touch) {}

  // Takes a gone entry, unless it has that card or one that outdates it. Returns whether it did.
  bool add(const Entry& entry);
  // The peer itself has just given this card. Returns whether any went for it.
  bool outdate(const Card& card);
  [[nodiscard]] std::vector<SharedBytes> cards_of(const link::PeerId& id) const;
  [[nodiscard]] bool has_bad_news_of(const link::PeerId& id) const;
  // A table that is nearly full may have been full, perhaps in an earlier run.
  [[nodiscard]] bool may_have_dropped_cards() const { return bytes_ > kAbsentBytesMax / 8 * 7; }
  // The new neighbour may be a first contact that it owes cards.
  void on_connected();

  // Another peer has left this card here, perhaps the very one that it was handed to. So it is handed on again.
  void on_handed_back(ByteView card);
  void on(link::ConnectionId from, const HandoverReceipt& receipt);
  Time poll(Time now);
  // The neighbours that are nearer to an anchor. For an anchor, its first contacts.
  [[nodiscard]] std::vector<link::ConnectionId> onward() const;
  // A few of those, or any if there is none.
  [[nodiscard]] std::vector<link::ConnectionId> heirs() const;
  [[nodiscard]] bool owes_any() const;
  // Sends the latest few cards that have no receipt.
  void hand_latest_on(Time now, link::ConnectionId heir);
  // A last try, to the heirs.
  void leave(Time now);

  // A watcher keeps a card for good, so the one that outdates it must last too. An anchor therefore forgets none while
  // it has room, and any other peer only those that it has handed on, after a day. It keeps bad news while that may be
  // about the newest version for all in `own`.
  [[nodiscard]] std::vector<Entry> entries(Time now, const PeerStatus& own) const;

 private:
  struct Absentee {
    link::PeerId id{};
    Entry entry;
    bool denies = false;               // what an earlier card may claim, of this key or of another
    std::vector<link::PeerId> takers;  // those that have given a receipt
  };

  // Any taker is nearer to an anchor, and will do. An anchor cannot tell which of its contacts matters, so it owes all.
  [[nodiscard]] bool owes(const Absentee& absentee, link::ConnectionId heir) const;
  // Sends the latest cards that it owes there. Returns whether there were any.
  bool hand_on(Time now, link::ConnectionId heir, std::size_t cards_max);
  // Drops that peer's cards which satisfy `outdated`.
  template <class Outdated>
  bool drop(const link::PeerId& id, Outdated outdated);
  void make_room(std::size_t bytes);

  Neighbours& neighbours_;
  const Touch& touch_;
  std::deque<Absentee> all_;
  std::size_t bytes_ = 0;    // of their cards
  bool owes_any_ = false;    // some may not have been handed on
  unsigned unanswered_ = 0;  // rounds of handing on
  Time handed_at_ = kLongAgo;
};

}  // namespace kestrel::census
