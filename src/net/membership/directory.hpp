// What this peer tells others about whom to dial. All of it is first-hand, so gossip about a peer ends soon after its
// connections do.
#pragma once

#include "net/membership/neighbours.hpp"

namespace kestrel::membership {

class Directory {
 public:
  Directory(const Neighbours& neighbours, std::uint64_t seed) : neighbours_(neighbours), random_(seed) {}

  // For a contact that this peer has turned away, or served as a first contact.
  void add_guest(Time now, Contact& contact);
  // A contact has said who can dial it.
  void on_access(Time now, const Contact& contact);
  void on_closed(const Contact& contact);
  // A neighbour outside the site could give one more child this rate.
  void on_spare(Time now, const Contact& parent, double rate);
  void forget_old(Time now);

  // A message of peers for `asker` to dial.
  Gossip peers_for(Time now, const Contact& asker, bool asker_is_near);
  // A few that a deferred caller can use as first contacts in place of this one.
  std::vector<link::Address> advice_for(Time now, const link::Remote& caller);
  // A holder that has lately had more than this rate to spare.
  [[nodiscard]] std::optional<Record> referral_for(Time now, const Contact& asker, double rate) const;
  // Whether a guest from its locality is behind the same NAT.
  [[nodiscard]] bool has_housemate(const Contact& contact) const;

 private:
  // All the neighbours, or some of a hub's thousands.
  std::span<const Neighbours::Entry> sample();
  std::vector<Record> near_to(Time now, const Contact& asker, bool asker_is_near);
  [[nodiscard]] std::size_t far_count_for(Time now, const link::Remote& asker) const;
  // Offers random neighbours and guests, each with the same chance, until `offer` returns that it has enough.
  template <class Offer>
  void draw(Time now, bool leave_out_near, Offer offer);

  const Neighbours& neighbours_;
  Random random_;
  Guestbook guests_;
  Guestbook open_;  // the contacts that have said that anyone can dial them
  // The parent with most to spare. It is remembered for a while, since the last to finish have only finished peers to
  // ask.
  struct {
    Record record;
    double rate = 0;
    Time until = kLongAgo;
  } roomiest_;
};

}  // namespace kestrel::membership
