// How a peer that falls silent while nobody watches still gets onto the list: a few of its neighbours keep its card.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "census/neighbours.hpp"

namespace kestrel::census {

class Keepers {
 public:
  // Gets the gone entry of a neighbour that has stopped or fallen silent, or has just lost a copy.
  using Vouch = std::function<void(Time now, const Entry& entry)>;

  // An onlooker does not stay, so it keeps nothing for others.
  Keepers(Neighbours& neighbours, bool keeps, Vouch vouch)
      : neighbours_(neighbours), keeps_(keeps), vouch_(std::move(vouch)) {}

  void set_own(SharedBytes card);
  void leave(Time now);

  void on_connected(link::ConnectionId connection);
  void on_closed(Time now, link::ConnectionId connection);
  void on(Time now, link::ConnectionId from, const Deposit& deposit);
  void on(Time now, link::ConnectionId from, const Receipt& receipt);
  Time poll(Time now);

  // The gone entry of a neighbour whose card is here, for a watcher that cannot hear it.
  [[nodiscard]] std::optional<Entry> last_word(link::ConnectionId connection) const;
  // The gone entries of the peers that this one speaks for.
  [[nodiscard]] std::vector<Entry> absent(Time now) const;

 private:
  struct Keeper {
    bool confirmed = false;
    unsigned tries = 0;
    Time retry_at = kLongAgo;
  };
  struct Kept {
    SharedBytes card;
    std::uint64_t serial = 0;
  };

  void recruit();
  void note_absent(Time now, const link::Remote& remote, SharedBytes card);

  Neighbours& neighbours_;
  bool keeps_;
  Vouch vouch_;
  Kept own_;
  std::map<link::ConnectionId, Keeper> keepers_;  // of this peer's card
  std::vector<link::ConnectionId> unwilling_;
  std::map<link::ConnectionId, Kept> kept_;  // for neighbours
  std::deque<std::pair<link::PeerId, Entry>> absent_;
  Time due_at_ = kNever;
};

}  // namespace kestrel::census
