// Who this peer is connected to: first contacts, gossip of addresses, and turnover.
#pragma once

#include <map>
#include <set>

#include "membership/dialler.hpp"

namespace kestrel::membership {

// A peer's place in its site, which sets how many connections it makes across the site's link.
enum class Post {
  alone,      // it knows no other member, or nobody else
  gateway,    // it fetches for the others, and needs a wide choice of parents
  sheltered,  // it needs only enough to hear of new versions, and to keep the fleet in one piece
};

// Give it every on_connected and on_closed, and its channel's messages from every connection, neighbour or not.
class Membership {
 public:
  static constexpr std::size_t kTarget = 32;  // neighbours that it dials for
  static constexpr std::size_t kFull = 48;    // from here on, it passes most newcomers on
  static constexpr std::size_t kLimit = 64;

  Membership(link::Endpoint& endpoint, std::string site, std::uint64_t seed);

  // First contacts. Replaces the earlier list.
  void set_contacts(Time now, std::vector<link::Address> contacts);
  // Addresses to keep for the next start, when add_saved dials them: the peer then needs no first contact.
  [[nodiscard]] std::vector<link::Address> worth_saving() const;
  void add_saved(Time now, const std::vector<link::Address>& addresses);
  // A peer that LAN discovery has found.
  void add_nearby(const link::Address& address);

  // Returns whether it stays as a neighbour. If not, it is told of other peers and then closed.
  bool on_connected(Time now, link::ConnectionId connection);
  void on_message(Time now, link::ConnectionId connection, ByteView message);  // Channel::membership
  void on_closed(Time now, link::ConnectionId connection);
  // Does what is due, and returns when to call again. Cheap when nothing is due. Call it after the endpoint's poll.
  Time poll(Time now);

  void set_standing(link::ConnectionId connection, Standing standing);
  void set_post(Time now, Post post);
  // While true, no neighbour has what this peer needs, so it looks for other neighbours.
  void set_starved(bool starved);
  // Connects to this member of a site even if there are enough neighbours. A peer that is alone does so when it is
  // short of neighbours that will serve it, and then insists on its contacts too.
  void seek(Time now, const link::PeerId& peer, const link::Address& address);
  // Drops the peer and refuses it until then.
  void shun(Time now, const link::PeerId& peer, Time until);

 private:
  static constexpr Duration kExploreGapFirst = 1s;
  using Neighbour = Neighbours::Entry;
  struct Farewell {
    link::ConnectionId visitor;
    Duration gap;
  };
  // How many neighbours to dial for: on each side of the site's edge, and in all.
  struct Aim {
    Tally sides;
    std::size_t total;
  };

  bool make_room(Time now, const link::Remote& remote, bool near);
  void refer(Time now, Farewell farewell);
  void introduce(Time now, Neighbour& neighbour);
  void learn(Time now, Neighbour& teller, const Gossip& gossip);
  void tell(Time now, const Neighbour& neighbour, Gossip::Kind kind);
  void drop(Time now, link::ConnectionId connection);
  [[nodiscard]] bool has_own_label(const link::Remote& remote) const;

  void review(Time now);
  void keep_gate(Time now);
  [[nodiscard]] Aim aim(Time now) const;
  void fill(Time now, Tally tally);
  // Returns the neighbours that it will have if its dials succeed.
  Tally dial_spares(Time now, Tally tally, Aim wanted);
  void thin(Time now, Tally tally);
  void explore(Time now, Tally tally);
  void announce_reachable(Time now);

  link::Endpoint& endpoint_;
  std::string site_;
  Random random_;
  Neighbours neighbours_;
  Dialler dialler_;
  Guestbook guests_;
  std::set<link::ConnectionId> visitors_;  // being passed on
  std::multimap<Time, Farewell> farewells_;
  std::map<link::PeerId, Time> shunned_;
  Backoff ask_{40ms}, thin_{500ms}, insist_{250ms}, explore_{kExploreGapFirst};
  Time review_at_ = kLongAgo, announce_at_ = kLongAgo;
  Time settled_at_ = kNever;  // until then it leaves room for peers that started with it to dial it
  unsigned refusals_ = 0;     // since it last had enough neighbours
  Post post_ = Post::alone;
  bool starved_ = false;
};

}  // namespace kestrel::membership
