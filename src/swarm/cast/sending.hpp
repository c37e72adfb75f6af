// This peer as a holder: its bids, who may make one, and which cast goes first.
#pragma once

#include "swarm/cast/bid.hpp"
#include "swarm/cast/precedence.hpp"

namespace kestrel::cast {

class Sending {
 public:
  Sending(const Peer& peer, Bid::Invite invite) : peer_(peer), invite_(std::move(invite)) {}

  void on_wish(Time now, link::ConnectionId connection, const Wish& wish);
  // It leads a crowd whose wishes would be slow to get through.
  void volunteer(Time now);
  void on_rival(Time now, const link::Address& from, wire::Slot slot, MemberId rival, const Call& call);
  // Members never stand against a caster. So one that these new caps would slow down sends no cast on a LAN for a
  // while.
  void weigh_caps(Time now, const site::Caps& caps);
  void on_read(const store::BlobRead& read);
  void on_opened(Time now, wire::Slot slot);
  // Another holder's cast of that version has got so far.
  void on_tick(wire::Slot slot, CastId id, Counter end);
  void remove(link::ConnectionId connection);
  // As in Following.
  void set_former_rate(double rate) { former_rate_ = rate; }
  void close(Time now, wire::Slot slot);
  // Ends its part in that version's casts, and keeps the counts.
  void quit(Time now, wire::Slot slot);
  // Returns when to call again.
  Time poll(Time now);

  // Null unless this peer probes or casts under that id.
  Bid* find(CastId id);
  [[nodiscard]] std::size_t active() const;
  [[nodiscard]] bool casts_inside() const;
  [[nodiscard]] std::optional<site::Casting> casting() const;
  [[nodiscard]] std::optional<CastId> crowded_cast() const;
  // Whether its trains on the LAN fail to get through.
  [[nodiscard]] bool is_crowded_out(Time now) const;
  void add_to(Time now, wire::Slot slot, Tally& tally) const;
  void count_sent(wire::Slot slot, std::uint64_t packets) { versions_[slot].sent += packets; }

 private:
  // Where a cast goes. A holder on two LANs has a cast for each.
  struct Place {
    Scope scope;
    NetworkId network;
    auto operator<=>(const Place&) const = default;
  };
  struct Version {
    std::uint64_t sent = 0, heard = 0;  // by this peer's casts, and of others'
    std::optional<CastId> heard_cast;
    Counter heard_end = 0;
  };
  struct Entry {
    template <class... Arguments>
    explicit Entry(Arguments&... arguments) : bid(arguments...) {}
    Bid bid;
    Time eligible_at = kLongAgo;
    std::uint64_t packets_above = 0;
    Precedence of_others;
  };

  [[nodiscard]] Place place_of(Scope scope, const link::Address& other) const {
    return {scope, scope == Scope::lan ? peer_.outputs.network_of(other) : 0};
  }
  Bid& bid_for(Scope scope, const fetch::Parent& member, wire::Slot slot);
  [[nodiscard]] bool is_eligible(Scope scope, wire::Slot slot) const;
  [[nodiscard]] std::uint32_t priority_of(wire::Slot slot) const { return peer_.assembler.at(slot).standing.priority; }
  // That have arrived here or been cast, of all more urgent versions.
  [[nodiscard]] std::uint64_t packets_above(std::uint32_t priority) const;
  bool is_outranked(Time now, Entry& entry, const Caster& caster) const;
  // Of one bundle's casts the newer goes first, unless the older has over twice its members.
  [[nodiscard]] bool waits_its_turn(Place place, const Caster& caster) const;
  void inherit_pace(Place place, Caster& caster) const;

  const Peer& peer_;
  Bid::Invite invite_;
  std::map<Place, Channel> channels_;
  std::map<std::pair<Place, wire::Slot>, Entry> bids_;
  std::map<wire::Slot, Version> versions_;
  Time stands_back_until_ = kLongAgo;
  double rate_given_up_ = 0;
  double former_rate_ = 0;
};

}  // namespace kestrel::cast
