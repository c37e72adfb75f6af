// Every connection, and what its two ends have said about it.
//
// A contact carries only news, status and introductions, and costs so little that a peer can hold thousands. Some
// contacts are also neighbours, which trade data. Either end may end that, or propose it again, by raising the round.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <unordered_map>

#include "net/membership/allowance.hpp"
#include "net/membership/gossip.hpp"

namespace kestrel::membership {

// Whether it has ignored pings, or sent none of its own, for so long that it should be replaced.
bool is_silent(Time now, const link::Remote& remote);

struct Contact {
  link::ConnectionId id{};
  const link::Remote* remote = nullptr;
  Terms own, theirs;
  bool neighbour = false;
  Time connected_at, since;     // the second is when the round last changed
  Time waiting_since = kNever;  // for a turn
  Time said_at = kLongAgo;      // its own latest terms
  Time told_at = kLongAgo;      // of other peers
  bool lasting = false;         // it has been a neighbour, or one end has kept it
  bool called = false;          // it dialled this peer, which had not dialled it
  std::uint64_t guest = 0;      // its number in the Guestbook, or 0

  [[nodiscard]] bool proposed() const { return !neighbour && own.round % 2 == 0; }
  [[nodiscard]] Record record() const { return {short_id(remote->id), theirs.access, remote->address, theirs.inside}; }
};

// What Contacts sends besides the terms.
class Enclosures {
 public:
  // Some of what this peer has to tell, which is numbered in the order in which it was learnt.
  struct News {
    Bytes bytes;
    std::uint64_t end = 0;  // the first number that is not in it
  };

  virtual ~Enclosures() = default;
  virtual News news(link::ConnectionId to, std::uint64_t first, std::size_t bytes_max) = 0;
  virtual Gossip peers_for(Time now, const Contact& contact) = 0;
};

class Contacts {
 public:
  static constexpr std::size_t kSizeMax = 16384;

  Contacts(link::Endpoint& endpoint, Allowance& allowance, Enclosures& enclosures)
      : endpoint_(endpoint), allowance_(allowance), enclosures_(enclosures) {}

  Contact& add(Time now, link::ConnectionId id);
  void remove(link::ConnectionId id);
  Contact* find(link::ConnectionId id);
  Contact* find(ShortId id);
  [[nodiscard]] bool is_neighbour(link::ConnectionId id) const;
  // A live one.
  [[nodiscard]] const Contact* find(Time now, const link::Address& address) const;
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  // A snapshot, so it may be walked while contacts are removed.
  std::vector<Contact*> all();

  // Has these terms delivered, if they are new.
  void say(Time now, Contact& contact, const Terms& terms);
  // The same, with other peers to try in each copy.
  void turn_away(Time now, Contact& contact, const Terms& terms);
  // Answers with a receipt. Returns whether the terms are the newest yet, and so are now the contact's.
  bool hear(Time now, Contact& contact, const Gossip& gossip);
  void on_receipt(Contact& contact, std::uint32_t serial);
  // Whether it has confirmed the latest terms.
  [[nodiscard]] bool has_heard(const Contact& contact) const;
  // News goes to each contact that one end keeps and that is not a neighbour.
  void set_news_end(std::uint64_t end);
  // Call when a contact's terms have changed other than through this class.
  void offer_news(const Contact& contact);

  // Sends what is due, and returns when to call again.
  Time poll(Time now);

 private:
  // The newest terms are repeated until their receipt comes, which confirms the news in them too.
  struct Entry {
    Contact contact;
    std::uint32_t serial = 0, serial_confirmed = 0, serial_heard = 0;
    std::uint64_t news_confirmed = 0, news_sent = 0;
    Time repeat_at = kNever;
    Duration gap{};
    bool with_peers = false, queued = false;
  };

  [[nodiscard]] bool is_owed_news(const Entry& entry) const;
  void queue(Entry& entry);
  void begin(Time now, Entry& entry);
  // One that needs nothing, and so may have missed a version. Returns false if there is none.
  bool put_unaware_first();
  void send_news(Time now, Entry& entry);
  void send(Time now, Entry& entry, Gossip gossip);
  void set_timer(Entry& entry, Time at);

  link::Endpoint& endpoint_;
  Allowance& allowance_;
  Enclosures& enclosures_;
  std::map<link::ConnectionId, Entry> entries_;
  std::unordered_map<ShortId, link::ConnectionId> by_id_;
  std::set<std::pair<Time, link::ConnectionId>> timers_;
  std::deque<link::ConnectionId> news_queue_;  // served as the allowance permits
  Time news_due_ = kLongAgo;                   // even if it does not
  std::uint64_t news_end_ = 0;
};

}  // namespace kestrel::membership
