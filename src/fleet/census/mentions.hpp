// How a count costs a copy or two of each card, however many peers have come to keep one.
//
// A peer *mentions* the cards that it keeps, and only an anchor also sends them unasked. Each hop passes on only the
// mentions that are news to it. The watcher asks for any card that it has heard mentioned and has nothing as new as,
// and its count does not end until it has that. So no peer rests on another's word that a card is safe.
// If no keeper answers for long, it goes on asking, but only bad news still holds up the count.
#pragma once

#include <map>
#include <set>

#include "fleet/census/neighbours.hpp"

namespace kestrel::census {

// Enough of a card to tell whether another makes it needless. It travels in that card's place in a gone entry.
struct Mention {
  KeyStart key{};
  Stamp stamp;          // with only its latest challenge
  bool denies = false;  // what an earlier card may have claimed

  static Mention of(const Card& card);
  // Nothing, if those bytes are a card.
  static std::optional<Mention> parse(ByteView bytes);
  [[nodiscard]] SharedBytes encode() const;
  // True only if that card of its key outdates the one that is meant, and a roster would not list both.
  [[nodiscard]] bool is_covered_by(const Stamp& other) const;

  void lay_out(Codec& io);
};

// Those that one peer has made or heard for one watcher.
class Mentions {
 public:
  // Takes a gone entry, with a card that this peer keeps or else a child's mention. Returns the one to pass on, if any.
  std::optional<Entry> add(const Entry& entry, std::optional<link::ConnectionId> child = {});
  // All that a new parent must hear.
  [[nodiscard]] std::vector<Entry> entries() const;

  // What to do about a request for the cards of these keys.
  struct Answer {
    std::vector<Entry> cards;
    std::map<link::ConnectionId, std::vector<KeyStart>> requests;
  };
  using IsChild = std::function<bool(link::ConnectionId)>;
  // There must be at most kKeysAskedMax.
  Answer answer(Time now, std::span<const KeyStart> keys, const IsChild& is_child, Random& random);

  // These three are for the watcher, which has had this authentic card, whether or not its roster keeps it.
  void on_card(const Card& card);
  // It needs no card of which it `has` the like. Returns the keys that are due to be asked for.
  // Unless the tree has `caught_up`, a card that does not come may just be waiting its turn.
  std::vector<KeyStart> review(Time now, const std::function<bool(const Mention&, Time gone_since)>& has, bool may_ask,
                               bool caught_up);
  [[nodiscard]] bool awaits_cards() const;
  [[nodiscard]] bool overflowed() const { return size_ >= kSlotsMax; }

 private:
  struct Heard {
    Mention mention;
    Time gone_since;
    SharedBytes card;                          // if this peer keeps it
    std::vector<link::ConnectionId> children;  // that have made this mention
    Time sent_at = kLongAgo;                   // when the card last went up
    bool met = false;                          // the watcher has no need of it
  };

  struct Unmet {
    Time asked_at = kLongAgo;
    int asked_in_vain = 0;  // for good news alone
  };

  std::map<KeyStart, std::vector<Heard>> by_key_;  // none covers another
  std::map<KeyStart, Unmet> unmet_;
  std::size_t size_ = 0;
};

}  // namespace kestrel::census
