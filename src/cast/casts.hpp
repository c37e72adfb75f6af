// All the casts that this peer sends or hears. Joins the classes of this folder. See docs/casts.md.
#pragma once

#include <list>

#include "cast/broadcaster.hpp"
#include "cast/demand.hpp"
#include "cast/hush.hpp"
#include "cast/keyring.hpp"
#include "cast/settings.hpp"
#include "cast/wishes.hpp"
#include "fetch/fetcher.hpp"

namespace kestrel::cast {

class Casts {
 public:
  // The other parts, which it reads.
  struct View {
    const catalogue::Catalogue& catalogue;
    const fetch::Fetcher& fetcher;
    const site::Site& site;
  };
  // Of one version, in this process.
  struct Tally {
    Part part = Part::none;
    std::uint32_t members = 0;             // of the casts that this peer sends
    std::uint64_t received = 0, sent = 0;  // packets of segments
  };

  Casts(const Settings& settings, const site::Caps& caps, const link::EndpointConfig& link, const link::PeerId& own_id,
        const View& view, assemble::Assembler& assembler, std::uint64_t seed, Outputs& outputs);

  // Any datagram for which link::is_of_cast holds. It may be decrypted in place. Returns false if it is of no use.
  bool receive(Time now, const link::Address& from, ByteSpan datagram);
  // Channel::cast, from a neighbour. Returns false if it is malformed.
  bool on_message(Time now, link::ConnectionId connection, ByteView message);
  void remove(link::ConnectionId connection);
  void close(Time now, wire::Slot slot);
  // Call after the Assembler has had it.
  void notify(Time now, const store::Notice& notice);
  // Returns when to call again. Cheap when nothing is due.
  Time poll(Time now);
  // Tells the members that this peer is stopping.
  void leave(Time now);

  // Whether a blob has been finished, or Assembly::on_cast has changed, since the last call.
  bool take_change() { return std::exchange(changed_, false); }
  [[nodiscard]] const site::Sides<std::uint64_t>& useful_packets() const { return useful_packets_; }
  // Whether unicast has been stopped for any version.
  [[nodiscard]] bool holds_back() const;
  // Whether a cast inside the site is being set up, or brings this peer a whole version.
  [[nodiscard]] bool fills_channel(Time now) const;
  // Whether a cast from inside the site brings all of that version.
  [[nodiscard]] bool feeds_inside(wire::Slot slot) const;
  [[nodiscard]] site::InCast part_inside(Time now) const;
  // Of casts inside the site, since the last call.
  wire::Neighbour::Hearing take_hearing() { return std::exchange(hearing_, {}); }
  [[nodiscard]] Tally tally(wire::Slot slot) const;

 private:
  // What there is for each scope.
  struct Side {
    Wishes wishes;
    Hush hush;
    Demand demand;
  };
  struct Version {
    std::uint64_t received = 0, sent = 0;
    Time distrusted_until = kLongAgo;
    Duration distrust{};
    Time active_at = kLongAgo;  // when it was opened, or last cast by this peer or another
  };

  [[nodiscard]] bool is_on(Scope scope) const {
    return scope == Scope::lan ? settings_.lan : settings_.group.has_value();
  }
  Side& side(Scope scope) { return sides_.at(static_cast<std::size_t>(scope)); }
  Keyring::Deliver deliverer(Time now);
  void deliver(Time now, Time at, const Invitation& invitation, const link::Address& from, const Envelope& envelope,
               ByteView message);
  void hush(Time now, Scope scope, Duration by);
  bool on_announcement(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram);
  Caster* find_caster(CastId id);
  // Null unless this peer sends that cast.
  [[nodiscard]] const Invitation* own_invitation(CastId id);

  // As a holder.
  [[nodiscard]] bool is_eligible(Time now, Scope scope, wire::Slot slot) const;
  // The highest priority of the versions that are new, are arriving here, or are being cast.
  [[nodiscard]] std::uint32_t priority_under_way(Time now) const;
  Invitation invite(Scope scope, wire::Slot slot);
  void on_wish(Time now, link::ConnectionId connection, const Wish& wish);
  void start(Time now, Scope scope, wire::Slot slot, std::vector<link::ConnectionId> wishers);
  void on_rival(Time now, const Invitation& rival, const Tick& tick);
  Time poll_casters(Time now);

  // As a member.
  // Also while the store is still looking for segments in local files, since it may not find them.
  [[nodiscard]] static bool may_lack(const assemble::Assembly& one) { return one.fetched && !one.holds_all(); }
  [[nodiscard]] bool may_lack() const;
  [[nodiscard]] bool is_sheltered(Time now) const;
  [[nodiscard]] bool is_followed(wire::Slot slot, Scope scope) const;
  [[nodiscard]] Member::Role role(Time now, const Member& member);
  void gather(Time now, Member& member);
  Time poll_members(Time now);
  void review(Time now);
  void tune();

  Settings settings_;
  site::Caps caps_;
  link::PeerId own_id_;
  crypto::Secret fleet_secret_;
  View view_;
  assemble::Assembler& assembler_;
  Outputs& outputs_;
  Random random_;
  std::unique_ptr<link::Suite> suite_;
  Keyring keyring_;
  std::array<Side, kScopes.size()> sides_;
  std::map<wire::Slot, Version> versions_;
  std::list<Caster> casters_;
  std::optional<Broadcaster> broadcaster_;
  std::map<CastId, Member> members_;
  std::optional<link::Address> listening_;
  site::Sides<std::uint64_t> useful_packets_;
  wire::Neighbour::Hearing hearing_;
  Time keyring_due_ = kNever, members_due_ = kNever, reviewed_at_ = kLongAgo;
  bool changed_ = false;
};

}  // namespace kestrel::cast
