// How a peer that falls silent while nobody watches still gets onto the list: a few of its neighbours keep its card.
#pragma once

#include <functional>
#include <map>

#include "fleet/census/absentees.hpp"
#include "fleet/census/parting.hpp"

namespace kestrel::census {

class Keepers {
 public:
  // Gets the gone entry of a neighbour that has stopped or fallen silent, or has just lost a copy.
  using Vouch = std::function<void(Time now, const Entry& entry)>;
  using IsAuthentic = std::function<bool(const Bytes& card)>;

  // An onlooker does not stay, so it keeps nothing for others.
  Keepers(Neighbours& neighbours, const Touch& touch, bool keeps, Vouch vouch, IsAuthentic is_authentic)
      : neighbours_(neighbours),
        touch_(touch),
        keeps_(keeps),
        vouch_(std::move(vouch)),
        is_authentic_(std::move(is_authentic)),
        absentees_(neighbours, touch) {}

  void set_own(SharedBytes card);
  // Begins to hand all cards over. See parting.hpp.
  void part(Time now);
  [[nodiscard]] bool has_parted(Time now) const { return parting_ && parting_->is_over(now, own_.card); }
  std::vector<link::Address> take_contacts_to_dial(Time now);
  void leave(Time now);

  // Leaves this peer's card with that neighbour too.
  void add_keeper(link::ConnectionId connection);
  // Asks the neighbours that have this key for their cards.
  void summon(Time now, const link::PeerId& id);

  void on_connected(Time now, link::ConnectionId connection);
  void on_closed(Time now, link::ConnectionId connection);
  void on(Time now, link::ConnectionId from, const Receipt& receipt);
  // These two require that the card is authentic. A count would wait in vain for any other.
  void on(Time now, link::ConnectionId from, const Deposit& deposit);
  void on(Time now, link::ConnectionId from, const Handover& handover);
  void on(Time now, link::ConnectionId from, const HandoverReceipt& receipt);
  Time poll(Time now);

  // The gone entry of a neighbour whose card is here, for a watcher that cannot hear it.
  [[nodiscard]] std::optional<Entry> last_word(link::ConnectionId connection) const;
  // The gone entries of the peers that this one speaks for.
  [[nodiscard]] std::vector<Entry> absent(Time now) const;
  // The lists of heads that its cards name in place of some bundles. They are saved along with those.
  [[nodiscard]] std::set<crypto::Hash> named_lists(Time now) const;
  void on_new_list() const { changed_(); }
  [[nodiscard]] bool may_have_dropped_cards() const { return absentees_.may_have_dropped_cards(); }

  // What must outlast a restart: those entries, and the cards of the neighbours that are here.
  [[nodiscard]] Bytes save(Time now) const;
  // Speaks for the peers in what save() gave, `elapsed` ago.
  void restore(Time now, ByteView saved, Duration elapsed);
  // It is called whenever save() would give other cards.
  void set_listener(std::function<void()> listener) { changed_ = std::move(listener); }

 private:
  struct Keeper {
    bool confirmed = false;
    unsigned tries = 0;
    Time retry_at = kLongAgo;
  };
  struct Kept {
    SharedBytes card;
    std::uint64_t serial = 0;
    bool bad_news = false;
    ListDigest digest;
  };

  Time deposit_own(Time now);
  void deposit_again();
  void judge_start(Time now);
  void recruit();
  void take_on_bad_news();
  void note_absent(Time now, const Entry& entry);
  // Shows a peer the cards of its other runs that are here, and shows this card to the other holders of its key.
  void confront(Time now, link::ConnectionId from, const SharedBytes& card);
  void remind(Time now, link::ConnectionId connection, const SharedBytes& card);

  Neighbours& neighbours_;
  const Touch& touch_;
  bool keeps_;
  Vouch vouch_;
  IsAuthentic is_authentic_;
  Kept own_;
  std::map<link::ConnectionId, Keeper> keepers_;  // of this peer's card
  std::vector<link::ConnectionId> unwilling_;
  std::map<link::ConnectionId, Kept> kept_;  // for neighbours
  Absentees absentees_;
  std::optional<Parting> parting_;
  std::function<void()> changed_ = [] {};
  Time due_at_ = kNever, judge_start_at_ = kNever;
  // From the loss of a copy until it is made good, its keepers hand each card on at once: they may go off with it.
  bool lodges_ = false;
};

}  // namespace kestrel::census
