// The last moments of a peer that is stopping. Its neighbours may all be stopping too, so it repeats its own card, and
// those that it keeps, until some peer has taken each over. That peer does the same before it stops.
#pragma once

#include "fleet/census/absentees.hpp"

namespace kestrel::census {

class Parting {
 public:
  Parting(Time now, Neighbours& neighbours, const Touch& touch, Absentees& absentees);

  void on(Time now, const HandoverReceipt& receipt);
  // The card has come back, so whoever took it is no longer answerable for it.
  void on_own_card_returned() { taken_.clear(); }
  Time poll(Time now, const SharedBytes& own_card);

  [[nodiscard]] bool is_over(Time now, const SharedBytes& own_card) const;
  // The first contacts that it should now dial, since its neighbours have not answered. They are returned once.
  std::vector<link::Address> take_contacts_to_dial(Time now);

 private:
  [[nodiscard]] bool is_taken(const SharedBytes& own_card) const;

  Neighbours& neighbours_;
  const Touch& touch_;
  Absentees& absentees_;
  Time began_at_, until_, sent_at_ = kLongAgo;
  std::vector<HandoverReceipt> taken_;
  bool dialled_ = false;
};

}  // namespace kestrel::census
