// Whether this peer knows the newest heads. It asks its neighbours for the digests of their lists, and believes a
// *witness* that has the same one.
//
// Any neighbour soon has the same list, if only because this peer has told it. So a witness is one of three: a peer
// that is the only publisher, as far as it knows; a first contact, unless it is cut off itself, or was blank when they
// met and may merely repeat this peer; or a peer with which one of this peer's first contacts agrees. With no first
// contacts, any neighbour stands in for one, once the publisher of each head has given that list.
//
// What a witness only remembers counts for nothing. Its list must have been given by a *source*, which is the only
// publisher, first contacts that have published all the heads between them, or a first contact with nobody further to
// ask, since this peer started. So a peer that is asked asks those through which it is in touch, who do the same, and
// each says how old the source's word is. Any source but the only publisher must also hear its own first contacts, or
// it may be cut off with its camp.
#pragma once

#include <map>
#include <set>

#include "fleet/census/touch.hpp"

namespace kestrel::census {

class Witnesses {
 public:
  struct Role {
    bool enquires = false;           // others only answer
    bool has_contacts = false;       // even if their addresses are not known yet
    std::size_t stored_bundles = 0;  // a list of fewer is still being read from the disk
    bool visits = false;             // it gives no card, so that nobody waits for it once it has gone
    bool was_wiped = false;          // it has no head, though it has had some
    bool had_only_dropped = false;   // it has no head, since all became untrusted
  };

  // The digest leaves these out, and their own messages may come after a push has signed.
  struct Repeats {
    std::function<std::vector<bundle::Repeat>(const std::string&)> of = [](const std::string&) {
      return std::vector<bundle::Repeat>{};
    };
    std::function<void(const bundle::Repeat&)> add = [](const bundle::Repeat&) {};
  };

  Witnesses(Neighbours& neighbours, Touch& touch) : neighbours_(neighbours), touch_(touch) {}

  void set_role(Role role) {
    role_ = role;
    unresolved_ = role.has_contacts;
    if (role.has_contacts) touch_.expect_contacts();
  }

  // `unresolved` says that there are others, whose names have given no address yet.
  void set_contacts(std::vector<link::Address> contacts, bool unresolved = false, bool has_urls = false) {
    unresolved_ = unresolved;
    touch_.set_unknown_contacts(unresolved || has_urls);
    role_.has_contacts |= !contacts.empty();
    touch_.set_contacts(std::move(contacts));
  }
  void set_names(std::vector<std::vector<link::Address>> names) { touch_.set_names(std::move(names)); }
  void set_own(const PeerStatus& status);
  void set_repeats(Repeats repeats) { repeats_ = std::move(repeats); }

  void on_reached(const link::Address& address, const link::PeerId& peer) { touch_.on_reached(address, peer); }
  void on_connected(link::ConnectionId connection);
  void on_deferred(Time now, const link::Address& address, Duration wait);
  void on_closed(link::ConnectionId connection) { known_.erase(connection); }
  void on(Time now, link::ConnectionId from, const Question& question);
  void on(Time now, link::ConnectionId from, const Testimony& testimony);
  Time poll(Time now);
  // The first contacts to give a last call now. One may be up by now, be a neighbour at another address, or be too busy
  // for other dials.
  std::vector<link::Address> contacts_to_seek(Time now);

  // Has it ask its first contacts for the next few seconds, for backing(), and for that bundle's repeats.
  void enquire(Time now, const std::string& bundle);

  // Whether it asks, for itself or for a neighbour.
  [[nodiscard]] bool is_asking(Time now) const {
    return role_.enquires || now < std::max(checks_until_, enquires_until_);
  }
  // Whether these first contacts, which answer, would bring it all that another machine publishes.
  [[nodiscard]] bool bring_all_news(std::span<const link::ConnectionId> answering) const;
  [[nodiscard]] Currency currency(Time now) const;
  // It goes only by what a source has said since then.
  [[nodiscard]] Backing backing(Time now, Time since) const;
  [[nodiscard]] const Role& role() const { return role_; }

 private:
  using RunTimes = std::map<std::uint32_t, Time>;  // by the first place of each run of heads
  struct Known {
    bool met_blank = false;  // this peer knew of no bundle then
    std::optional<Testimony> word;
    Time word_at = kLongAgo;
    // These had the word's list then, or later.
    Time source_at = kLongAgo, all_publishers_at = kLongAgo;
    RunTimes publishers_at;
    RunTimes chosen_at;  // only for what it has published itself, and only if it is a first contact
  };

  void ask(Time now, link::ConnectionId connection, bool relay);
  [[nodiscard]] Testimony::Dates dates(Time now, std::uint64_t stamp) const;
  // For each head of this peer's list, when its publisher last had that list.
  [[nodiscard]] std::vector<Time> added_up(RunTimes Known::*runs, Time own_at) const;
  // When the publishers of all the heads had that neighbour's list. `own_at` stands for what was published here.
  [[nodiscard]] Time all_at(const Known& known, RunTimes Known::*runs, Time own_at) const;
  [[nodiscard]] std::vector<link::Address> absent_contacts() const;
  // It is an anchor, but only its own first contacts can show that it has missed nothing.
  [[nodiscard]] bool needs_contacts() const { return touch_.is_anchor() && !sole_publisher_; }
  // Since when all its other first contacts have shown that they know nothing more. kLongAgo unless each has, lately.
  [[nodiscard]] Time contacts_heard_at(Time now) const;
  [[nodiscard]] bool misses_contacts(Time now) const { return needs_contacts() && contacts_heard_at(now) == kLongAgo; }
  [[nodiscard]] Time vouched_at(const Known& known) const {
    return role_.has_contacts ? known.source_at : known.all_publishers_at;
  }
  void check_way(Time now);
  // Whether its latest testimony shows that no news is held up behind it.
  [[nodiscard]] bool is_clear(Time now, link::ConnectionId way) const;
  [[nodiscard]] bool stands_for_contact(link::ConnectionId connection) const;
  [[nodiscard]] bool is_witness(link::ConnectionId connection, const Known& known, const Testimony& word) const;
  // Its latest testimony, if that is recent.
  [[nodiscard]] const Testimony* recent_word(Time now, link::ConnectionId connection) const;
  [[nodiscard]] bool is_confirmed() const { return attested_.contains(own_.hash); }
  [[nodiscard]] Duration patience(link::ConnectionId connection) const;

  Neighbours& neighbours_;
  Touch& touch_;
  Role role_;
  std::map<link::ConnectionId, Known> known_;
  Repeats repeats_;
  std::string name_, enquired_bundle_;
  std::size_t heads_ = 0;
  ListDigest own_;                                   // of the heads that it trusts
  std::optional<ListDigest> for_visitors_;           // where that differs. See PeerStatus::common_list
  std::vector<bool> published_here_;                 // for each head of that list
  bool publisher_ = false, sole_publisher_ = false;  // of some of the heads, and of all their versions
  bool complete_ = false, unresolved_ = false, has_lost_head_ = false, has_untrusted_ = false;
  std::set<crypto::Hash> attested_;         // by witnesses, since the start
  std::set<link::PeerId> met_since_wiped_;  // but for visitors
  std::set<link::PeerId> teachers_;         // those of them that its first head may have come from
  Time started_at_ = kNever, asked_at_ = kLongAgo, seek_at_ = kNever;
  Time enquires_until_ = kLongAgo;
  Time checks_until_ = kLongAgo;    // it has been asked, and so asks those through which it is in touch
  Time deferred_until_ = kLongAgo;  // a first contact is there, and has said to come back
  Time relays_since_ = kLongAgo, relays_until_ = kLongAgo;  // it asks its contacts on a neighbour's behalf
};

}  // namespace kestrel::census
