// Whether this peer knows the newest heads. It asks its neighbours for the digests of their lists, and they ask on.
//
// Any neighbour soon has the same list, if only because this peer has told it, and a machine that is off looks just
// like one beyond a broken link. So only two things confirm a list, and both must have happened since this peer
// started: the machine that published all of it has given it, or *every* first contact has, and every first contact of
// theirs. With no first contacts, any neighbour stands in for one.
#pragma once

#include <map>
#include <set>

#include "census/touch.hpp"

namespace kestrel::census {

class Witnesses {
 public:
  struct Role {
    bool enquires = false;           // others only answer
    bool has_contacts = false;       // even if their addresses are not known yet
    std::size_t stored_bundles = 0;  // a list of fewer is still being read from the disk
  };

  Witnesses(Neighbours& neighbours, Touch& touch) : neighbours_(neighbours), touch_(touch) {}

  void set_role(Role role);
  void set_contacts(std::vector<link::Address> contacts);
  // The same addresses, by the name that gave them. Any one of a name's answers for it, and a name with none is silent.
  void set_names(std::vector<std::vector<link::Address>> names) { names_ = std::move(names); }
  void set_own(const PeerStatus& status);

  void on_connected(link::ConnectionId connection);
  void on_deferred(Time now, const link::Address& address, Duration wait);
  void on_closed(link::ConnectionId connection) { known_.erase(connection); }
  void on(Time now, link::ConnectionId from, const Question& question);
  void on(Time now, link::ConnectionId from, const Testimony& testimony);
  Time poll(Time now);
  void leave(Time now);

  [[nodiscard]] Currency currency(Time now) const;
  // Whether it should be connected to all its first contacts, to ask them for itself or for a neighbour.
  [[nodiscard]] bool needs_contacts(Time now) const { return now < relays_until_ || seeks(now); }

 private:
  struct Word {
    Testimony testimony;
    Time at;
    link::Address from;
    bool independent = false;  // it cannot be merely repeating this peer
  };
  struct Known {
    bool met_blank = false;  // this peer knew of no bundle then
    std::optional<Word> word;
  };

  [[nodiscard]] bool seeks(Time now) const;
  [[nodiscard]] bool is_contact(const link::Address& address) const;
  [[nodiscard]] Testimony testify(Time now, link::ConnectionId asker) const;
  // Those that bear out this list, as of now.
  [[nodiscard]] std::vector<Word> words_for(Time now, const ListDigest& digest) const;
  [[nodiscard]] Backing backing(Time now, const std::vector<Word>& words) const;
  [[nodiscard]] bool confirms(Time now, const ListDigest& digest) const;
  // Its latest testimony, if that is recent.
  [[nodiscard]] const Testimony* recent_word(Time now, link::ConnectionId connection) const;

  Neighbours& neighbours_;
  Touch& touch_;
  Role role_;
  std::vector<std::vector<link::Address>> names_;
  std::map<link::ConnectionId, Known> known_;
  std::map<link::Address, Word> farewells_;  // the last words of first contacts and publishers that have stopped
  ListDigest own_;
  std::size_t own_bundles_ = 0;
  bool publisher_ = false, complete_ = false;
  std::set<crypto::Hash> attested_;  // lists that have been confirmed since the start
  bool confirmed_ = false;           // this peer has had one of those. It has only learnt more since
  Time started_at_ = kNever, asked_at_ = kLongAgo;
  Time complete_at_ = kNever;
  Time deferred_until_ = kLongAgo;                          // a first contact is there, and has said to come back
  Time relays_since_ = kLongAgo, relays_until_ = kLongAgo;  // it asks on a neighbour's behalf
  std::uint32_t relay_depth_ = 0;
};

}  // namespace kestrel::census
