// Tells two machines with one name from one that was wiped. A branch lists a key for a while after it has gone, so only
// a card that names a later challenge than that at which both were listed shows that a key still ran.
#pragma once

#include "census/card.hpp"

namespace kestrel::census {

class Namesakes {
 public:
  // For each key of a roll call.
  void add(const Card& card, SharedBytes bytes);
  // Ends that. Adds the keys that have run together to `proven`, and returns the cards that should be signed again.
  std::vector<SharedBytes> review(Challenge challenge, std::set<link::PeerId>& proven);

 private:
  struct Listed {
    Lineage lineage;
    SharedBytes card;
    std::optional<Challenge> met_at;  // since when it has been listed with another, without a break
  };
  using Names = std::map<std::string, std::map<link::PeerId, Listed>>;

  Names last_, next_;
};

}  // namespace kestrel::census
