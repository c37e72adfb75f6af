// Where this peer stands in the fleet. Each peer tells its neighbours its distances when they change, as in
// distance-vector routing, so an idle fleet sends nothing.
//
// News of peers goes towards an *anchor*: a publisher, or a first contact of others that has nobody further to ask,
// since it has no first contacts or is on its own list of them. So are two that name only each other.
//
// A peer is *in touch* if chains of connections lead from it to a *source* of each of its bundles. That is such a first
// contact, or the bundle's only publisher. A camp that is cut off together still has neighbours, and perhaps an anchor.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "fleet/census/neighbours.hpp"

namespace kestrel::census {

class Touch {
 public:
  explicit Touch(Neighbours& neighbours) : neighbours_(neighbours) {}

  // It has first contacts, even if their addresses are not known yet.
  void expect_contacts() { has_contacts_ = true; }
  void set_contacts(std::vector<link::Address> contacts);
  // Whether it may have others, whose addresses it does not know.
  void set_unknown_contacts(bool any) { changed_ |= std::exchange(has_unknown_contacts_, any) != any; }
  // The addresses of each first contact's name.
  void set_names(std::vector<std::vector<link::Address>> names) { names_ = std::move(names); }
  void set_own(const PeerStatus& status, const link::PeerId& id);

  // A neighbour that has long been silent is no way to a source, though its connection lasts. Call about once a second.
  void review_silence(Time now);
  void on_reached(const link::Address& address, const link::PeerId& peer);
  void on_connected(link::ConnectionId connection);
  // It counts for nothing until on_connected is called again. Call this before on_closed too.
  void on_dormant(link::ConnectionId connection);
  void on_closed(link::ConnectionId connection);
  void on(Time now, link::ConnectionId from, const Bearing& bearing);
  // A peer that is never polled only answers, and nobody is in touch through it.
  Time poll(Time now);

  [[nodiscard]] std::uint32_t hops() const;
  // Whether some peer has had this one as a first contact.
  [[nodiscard]] bool is_named() const { return named_; }
  [[nodiscard]] bool is_anchored() const { return hops() < Bearing::kCutOff; }
  [[nodiscard]] bool in_touch() const;
  [[nodiscard]] bool may_have_missed_news() const { return has_contacts_ && !is_anchored(); }
  // It is a first contact of some peer, and has nobody further to ask.
  [[nodiscard]] bool is_last_contact() const { return last_contact_ || paired_; }
  [[nodiscard]] const std::vector<link::Address>& contacts() const { return contacts_; }
  // Whether each of them is this peer, or is at the end of one of these.
  [[nodiscard]] bool are_all_other_contacts(std::span<const link::ConnectionId> connections) const;
  // Its address as a first contact. The connection may go to another, such as the one on its LAN.
  [[nodiscard]] std::optional<link::Address> as_contact(link::ConnectionId connection) const;
  [[nodiscard]] bool is_contact(link::ConnectionId connection) const { return as_contact(connection).has_value(); }
  // The neighbours that are nearer to an anchor. A dead link shows only after a while, so they may be gone.
  [[nodiscard]] std::vector<link::ConnectionId> nearer() const;
  [[nodiscard]] std::vector<link::ConnectionId> connected_contacts() const;
  [[nodiscard]] bool is_anchor() const { return is_last_contact() || has_published_; }
  [[nodiscard]] bool is_anchor(link::ConnectionId connection) const { return known_.at(connection).hops == 0; }
  // Whether it is one with nobody further to ask, or will be as soon as any peer dials it.
  [[nodiscard]] bool is_first_contact() const;
  [[nodiscard]] bool has_nearer() const { return !is_anchor() && is_anchored(); }

 private:
  struct Known {
    Bearing own;  // as it was last sent
    std::uint32_t hops = Bearing::kCutOff;
    Bearing::Sources sources;
    Time repeat_at = kNever;
    Duration gap{};
    bool dormant = false, woken = false, silent = false;
    bool names_this_peer = false;  // as one of its first contacts
    bool names_no_other = false;
  };

  [[nodiscard]] bool is_only_contact(link::ConnectionId connection) const;
  [[nodiscard]] bool has_only_equals_to_ask() const;
  [[nodiscard]] Bearing::Sources find_sources() const;
  void set_hops(Known& known, std::uint32_t hops);
  void tell(Time now, link::ConnectionId connection, Known& known, int copies = 1);

  Neighbours& neighbours_;
  std::vector<link::Address> contacts_;
  std::vector<std::vector<link::Address>> names_;
  std::set<link::Address> own_contacts_;             // those by which another peer has reached this one
  std::map<link::Address, link::PeerId> answerers_;  // of the latest dial to each of them
  std::set<link::PeerId> nameless_;                  // first contacts behind a URL or a proxy, whose address is unknown
  std::map<link::ConnectionId, Known> known_;
  std::array<std::uint32_t, Bearing::kCutOff> at_hops_{};  // how many neighbours are so far from an anchor
  bool has_contacts_ = false, named_ = false;
  bool has_published_ = false;
  std::optional<std::uint64_t> own_source_;  // as a publisher
  std::size_t bundles_ = 0;
  Bearing::Sources sources_;   // at the last poll
  bool last_contact_ = false;  // it is an anchor as a first contact
  bool paired_ = false;        // or as one of two that name only each other, while they are connected
  bool has_unknown_contacts_ = false;
  bool changed_ = false;  // some neighbour may have to be told something new
  Time polled_at_ = kLongAgo, repeat_at_ = kNever;
};

}  // namespace kestrel::census
