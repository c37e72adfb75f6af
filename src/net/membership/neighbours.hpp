// The contacts with which this peer trades data.
#pragma once

#include "net/membership/addresses.hpp"
#include "net/membership/contacts.hpp"

namespace kestrel::membership {

// What the rest of the peer knows of a neighbour.
struct Standing {
  bool near = false;     // in this peer's site, by label or by round trip
  bool trading = false;  // data has flowed lately, either way, or it is otherwise needed: keep it
  double spare = 0;      // the rate that it could give one more child, going by what it gives this peer
};

// The bits of link::DialOptions::note.
constexpr std::uint8_t kInsists = 1;       // take me even if you have enough neighbours
constexpr std::uint8_t kFirstContact = 2;  // I may not know anyone nearby

// A number of neighbours on each side of the site's edge.
struct Tally {
  std::size_t near = 0, far = 0;

  [[nodiscard]] std::size_t total() const { return near + far; }
  [[nodiscard]] std::size_t side(bool is_near) const { return is_near ? near : far; }
  void add(bool is_near) { ++(is_near ? near : far); }
  // The ideal split of so many.
  static constexpr Tally shares_of(std::size_t total) { return {total * 2 / 3, total - total * 2 / 3}; }
};

class Neighbours {
 public:
  struct Entry {
    Contact* contact = nullptr;
    link::ConnectionId id = contact->id;  // here too, so that a search stays in the cache
    Locality locality = 0;
    Time since, traded_at = kLongAgo;
    Standing standing;
    bool same_label = false;
    bool said_near = false;  // by whoever gave its address
    bool bridge = false;     // it may belong to another part of a split fleet

    [[nodiscard]] const link::Remote& remote() const { return *contact->remote; }
    [[nodiscard]] bool near() const { return same_label || standing.near; }
    // Whether it has had time to show that it is of use, and is not.
    [[nodiscard]] bool is_idle(Time now) const;
  };

  Entry& add(const Entry& entry) { return entries_.emplace_back(entry); }
  void remove(const Contact& contact);
  Entry* find(link::ConnectionId id);
  [[nodiscard]] std::span<Entry> all() { return entries_; }
  [[nodiscard]] std::span<const Entry> all() const { return entries_; }
  // Of those that are not silent.
  [[nodiscard]] Tally tally(Time now) const;
  // The same, but a label alone does not make one near.
  [[nodiscard]] Tally tally_by_distance(Time now) const;

  // A random one of those that `fits` accepts, or null.
  template <class Predicate>
  Entry* pick(Random& random, Predicate fits) {
    Entry* chosen = nullptr;
    std::uint64_t seen = 0;
    for (Entry& entry : entries_) {
      if (fits(entry) && random.below(++seen) == 0) chosen = &entry;
    }
    return chosen;
  }

 private:
  std::vector<Entry> entries_;
};

}  // namespace kestrel::membership
