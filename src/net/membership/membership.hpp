// Who this peer is in touch with, and which of those are its neighbours.
#pragma once

#include "net/membership/dialler.hpp"
#include "net/membership/directory.hpp"
#include "net/membership/reachability.hpp"
#include "net/membership/turns.hpp"

namespace kestrel::membership {

// A peer's place in its site, which sets how many connections it makes across the site's link.
enum class Post {
  alone,      // it knows no other member, or nobody else
  gateway,    // it fetches for the others, and needs a wide choice of parents
  sheltered,  // it needs only enough to hear of new versions, and to keep the fleet in one piece
};

// What decides whether a peer rests, and whom it then stays in touch with.
struct Activity {
  bool busy = false;                  // it lacks something, or has just heard of a version
  bool is_first_contact = false;      // of some other peer, so it takes on any number of lifelines
  std::optional<std::uint32_t> hops;  // to the publisher or a first contact, unless it is cut off
};

// What Membership needs from the peer around it. Calls come only from on_connected, on_message and poll.
class Surroundings {
 public:
  virtual ~Surroundings() = default;
  // A contact has become a neighbour after it connected, or has stopped being one and stays connected. Whatever the two
  // had traded or agreed as neighbours before must be forgotten, and no message from that time is delivered again.
  virtual void on_neighbour(Time /*now*/, link::ConnectionId /*connection*/, bool /*is_neighbour*/) {}
  // Both ends rest and neither needs the connection, or that has ended. Nothing should be sent on it meanwhile.
  virtual void on_dormant(Time /*now*/, link::ConnectionId /*connection*/, bool /*is_dormant*/) {}
  // A contact that was turned away at first is staying in touch.
  virtual void on_staying(Time now, link::ConnectionId connection) = 0;
  // Whether the connection should stay open though it is no neighbour's. This never changes who is served.
  [[nodiscard]] virtual bool carries_status(link::ConnectionId connection) const = 0;
  virtual Enclosures::News news(link::ConnectionId /*to*/, std::uint64_t /*first*/, std::size_t /*bytes_max*/) {
    return {};
  }
  // Returns whether any of it was new to this peer.
  virtual bool on_news(Time /*now*/, link::ConnectionId /*connection*/, ByteView /*news*/) { return false; }
};

// Give it the link's screen, on_deferred, on_connected and on_closed, and its channel's messages from every connection.
class Membership final : Enclosures {
 public:
  static constexpr std::size_t kTarget = 32;  // neighbours that it dials for
  static constexpr std::size_t kFull = 48;    // from here on, most newcomers are only contacts
  static constexpr std::size_t kLimit = 64;   // but for turns, and for children while the uplink has room

  Membership(link::Endpoint& endpoint, Surroundings& surroundings, std::string site, std::uint64_t seed);

  // First contacts. Replaces the earlier list.
  void set_contacts(Time now, const std::vector<link::Address>& contacts);
  // Addresses to keep for the next start, when add_saved dials them: the peer then needs no first contact.
  [[nodiscard]] std::vector<link::Address> worth_saving() const;
  void add_saved(Time now, const std::vector<link::Address>& addresses);
  // A peer that LAN discovery has found.
  void add_nearby(const link::Address& address);
  // This peer's addresses on its LANs.
  void set_own_addresses(std::vector<link::Address> addresses);

  link::Reception screen(Time now, const link::Remote& caller);
  void on_deferred(Time now, const link::Address& address, Duration wait, ByteView advice);
  // Returns whether it starts as a neighbour. If not, it is told of other peers, and may stay in touch.
  bool on_connected(Time now, link::ConnectionId connection);
  void on_message(Time now, link::ConnectionId connection, ByteView message);  // Channel::membership
  void on_closed(Time now, link::ConnectionId connection);
  // Does what is due, and returns when to call again. Cheap when nothing is due. Call it after the endpoint's poll.
  Time poll(Time now);
  // Closes every connection.
  void leave(Time now);

  void set_standing(Time now, link::ConnectionId connection, Standing standing);
  void set_post(Time now, Post post);
  // A gateway that is `short` of parents needs a wide choice of outsiders. One that is `supplied` leaves the places at
  // its first contacts to others.
  void set_supply(Time now, bool supplied, bool is_short);
  // While it is starved, it looks for other neighbours.
  void set_need(Need need, double remaining_bytes = 0);
  // What it gets, in bytes a second, while its downlink has room for much more. It then asks around for a better
  // parent. Call several times a second.
  void set_hunger(Time now, std::optional<double> rate);
  // A cast on a shared channel feeds it, and handshakes take that channel too. So a few neighbours are enough.
  void set_on_cast(bool on_cast, bool awaits_key);
  // Call at least every few seconds. A peer that is never told this never rests.
  void set_activity(Time now, const Activity& activity);
  // In bytes a second. A thin link affords fewer neighbours outside the site.
  void set_link_rate(double rate);
  void set_upload(Time now, const Upload& upload);
  // One past the number of the latest thing that Surroundings::news has to tell.
  void set_news_end(std::uint64_t end) { contacts_.set_news_end(end); }
  // Becomes a neighbour of this member of a site even if there are enough. A peer that is alone does so when it is
  // short of neighbours that will serve it, and then insists on its first contacts too.
  void seek(Time now, const link::PeerId& peer, const link::Address& address);

  // Neighbours included.
  [[nodiscard]] std::size_t contacts() const { return contacts_.size(); }
  // Whether it is in some contact's queue for a turn.
  [[nodiscard]] bool awaits_turn() const { return others_.asking > 0; }
  // Whether it rests, and so does every contact.
  [[nodiscard]] bool is_still() const { return resting_ && others_.working == 0; }
  // Whether this neighbour can dial few others, and whether any such peer is waiting for a turn here.
  [[nodiscard]] bool is_dependent(link::ConnectionId connection);
  [[nodiscard]] bool has_queue() const { return others_.waiting > 0; }
  // As in Dialler.
  [[nodiscard]] Time silent_since(const link::Address& contact) const { return dialler_.silent_since(contact); }
  [[nodiscard]] Access access() const { return reachability_.access(); }

 private:
  static constexpr Duration kExploreGapFirst = 1s;
  using Neighbour = Neighbours::Entry;
  // How many neighbours to dial for: on each side of the site's edge, and in all.
  struct Aim {
    Tally sides;
    std::size_t total;
  };
  // Of the live contacts that are not neighbours, as of the last time that they were tended.
  struct Counts {
    std::size_t live = 0, kept = 0, asking = 0, waiting = 0;
    std::size_t awake = 0, working = 0;  // neighbours too: those that are not dormant, and not quiet either
  };

  struct Lifelines {
    std::set<link::ConnectionId> own, refused;  // the second are other peers'
    std::size_t count = 0;                      // of either end's
    std::size_t welcome = 0;                    // of its own, those that the other end has room for
    bool to_first_contact = false;
  };
  // The search for a better lifeline.
  struct WayIn {
    Time at = kNever;
    Duration gap{};
    std::optional<link::ConnectionId> detour;  // an outsider that it tries because it is cut off
    unsigned detours = 0;
  };

  News news(link::ConnectionId to, std::uint64_t first, std::size_t bytes_max) override {
    return surroundings_.news(to, first, bytes_max);
  }
  Gossip peers_for(Time now, const Contact& contact) override;

  // Single contacts, in membership.cpp.
  [[nodiscard]] bool has_own_label(const link::Remote& remote) const;
  // Whether it is probably on this side of the uplink.
  [[nodiscard]] bool seems_inside(Time now, const link::Remote& remote) const;
  [[nodiscard]] Access access_for(const Contact& contact) const;
  [[nodiscard]] std::optional<link::Address> inside_for(const Contact& contact) const;
  bool make_room(Time now, const link::Remote& remote, bool pressing);
  Neighbour& add_neighbour(Time now, Contact& contact);
  void remove_neighbour(Time now, Contact& contact);
  void set_round(Time now, Contact& contact, std::uint32_t round);
  void propose(Time now, Contact& contact);
  void part(Time now, Contact& contact);
  void close(Time now, Contact& contact);
  void make_lasting(Time now, Contact& contact);
  void insist(Time now, const link::Address& address, const link::DialOptions& options);
  void on_terms(Time now, Contact& contact, const Gossip& gossip);
  void on_round(Time now, Contact& contact);
  void send_peers(Time now, Contact& contact);
  void learn(Time now, const Contact& teller, const Gossip& gossip);
  void follow_referral(Time now, const Contact& teller, Record holder);
  void meet(Time now, const Contact& teller, const Record& caller);
  void tell(Time now, const Contact& contact, Gossip::Kind kind);

  // The choice of neighbours, in choosing.cpp.
  [[nodiscard]] static bool can_spare(Time now, const Neighbour& neighbour, Tally tally);
  void review(Time now);
  void keep_gate(Time now);
  void insist_on_first_contacts(Time now);
  // Whether the link has room for one more outsider, besides the dials under way.
  [[nodiscard]] bool affords_dial(Time now) const;
  // Whether it has so many outsiders that it takes no more who merely call.
  [[nodiscard]] bool overspent(Time now) const;
  [[nodiscard]] Aim aim(Time now) const;
  void fill(Time now, Tally tally);
  // Returns the neighbours that it will have if its dials succeed.
  Tally dial_spares(Time now, Tally tally, Aim wanted);
  void ask_for_peers(Time now, bool only_near);
  void thin(Time now, Tally tally);
  void explore(Time now, Tally tally);

  // The other contacts, in tending.cpp.
  [[nodiscard]] bool is_lonely(Time now) const;
  [[nodiscard]] Duration review_gap() const;
  void tend_soon();
  void tend(Time now);
  void state_terms(Time now, Tally tally);
  void close_unneeded(Time now);
  void give_turns(Time now);

  // An idle peer's connections, in resting.cpp.
  Lifelines choose_lifelines(Time now);
  void check_lifelines(Time now, const Lifelines& lifelines);
  void find_way_in(Time now, const Lifelines& lifelines);
  void set_vigil(Time now, Contact& contact, std::size_t lifelines);
  void evict_dormant(Time now);

  link::Endpoint& endpoint_;
  Surroundings& surroundings_;
  std::string site_;
  std::vector<link::Address> own_addresses_;
  std::set<link::Address> heard_nearby_;
  std::vector<link::Address> newcomers_;  // among those, to be dialled though this peer rests
  Random random_;
  Allowance allowance_{endpoint_.counters()};
  Contacts contacts_{endpoint_, allowance_, *this};
  Neighbours neighbours_;
  Dialler dialler_;
  Directory directory_;
  Reachability reachability_;
  Turns turns_;
  Backoff ask_{40ms}, thin_{500ms}, insist_{250ms}, explore_{kExploreGapFirst}, hunger_gap_{100ms};
  Time review_at_ = kLongAgo, tend_at_ = kNever, tended_at_ = kLongAgo;
  Time crowded_at_ = kLongAgo;    // the latest dial that it could not afford to answer
  Time settled_at_ = kNever;      // until then it leaves room for peers that started with it to dial it
  unsigned refusals_ = 0;         // since it last had enough neighbours
  unsigned unanswered_asks_ = 0;  // for peers, in a row
  bool informed_ = false;         // one has been answered
  Counts others_;
  Post post_ = Post::alone;
  bool supplied_ = false, short_ = true;
  Need need_ = Need::none;
  std::optional<double> hunger_;
  bool on_cast_ = false, awaits_key_ = false, quiet_ = false;
  double link_rate_ = std::numeric_limits<double>::infinity();
  bool takes_turns_ = false;    // it has waited for one since it last needed nothing
  double needed_bytes_ = 0;     // the most that remained since it last needed nothing
  std::uint8_t remaining_ = 0;  // of that, as in Terms
  bool resting_ = false;
  Activity activity_;
  Time busy_at_ = kNever;
  WayIn way_in_;
  Upload upload_;
  std::size_t affordable_ = kLimit;  // neighbours outside the site, by the link's rate
};

}  // namespace kestrel::membership
