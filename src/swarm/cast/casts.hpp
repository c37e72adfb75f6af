// All the casts that this peer sends or hears. Joins the classes of this folder. See docs/guide/networks.md.
#pragma once

#include "swarm/cast/broadcaster.hpp"
#include "swarm/cast/following.hpp"
#include "swarm/cast/keyring.hpp"
#include "swarm/cast/presence.hpp"
#include "swarm/cast/sending.hpp"
#include "swarm/cast/tuner.hpp"

namespace kestrel::cast {

class Casts {
 public:
  // The other parts, which it reads.
  struct View {
    const catalogue::Catalogue& catalogue;
    const fetch::Fetcher& fetcher;
    const site::Site& site;
    link::UpCap& up_cap;
  };

  Casts(const Settings& settings, const site::Caps& caps, const link::EndpointConfig& link, const link::PeerId& own_id,
        const View& view, assemble::Assembler& assembler, std::uint64_t seed, Outputs& outputs);

  // Any datagram for which link::is_of_cast holds. It may be decrypted in place. Returns false if it is of no use.
  bool receive(Time now, const link::Address& from, ByteSpan datagram);
  // Channel::cast, from a neighbour. Returns false if it is malformed.
  bool on_message(Time now, link::ConnectionId connection, ByteView message);
  void add(Time now, link::ConnectionId connection);
  void remove(link::ConnectionId connection) { sending_.remove(connection); }
  void set_caps(Time now, const site::Caps& caps);
  // This peer is about to dial that one, so its crowd is likely to be on the way there.
  void aim(const link::Address& contact) { presence_.aim(contact); }
  // As in Following.
  void review_load(Time now, bool strained, const auto& drops) { following_.review_load(now, strained, drops); }
  void close(Time now, wire::Slot slot);
  // The catalogue's trust records have changed, so a machine that is now refused may have this peer's keys.
  void renew_keys(Time now, bool admitted);
  // Call after the Assembler has had it.
  void notify(Time now, const store::Notice& notice);
  // Returns when to call again. Cheap when nothing is due.
  Time poll(Time now);
  // Tells the members that this peer is stopping.
  void leave(Time now);

  // Whether a blob has been finished, or Assembly::on_cast has changed, since the last call.
  bool take_change() { return following_.take_change(); }
  [[nodiscard]] const site::Sides<std::uint64_t>& useful_packets() const { return following_.useful_packets(); }
  // The longest of any Assembly.
  [[nodiscard]] Duration menders_within() const;
  // Whether unicast has been stopped for any version.
  [[nodiscard]] bool holds_back() const;
  // Whether a cast inside the site is being set up, serves a crowd, or brings this peer a whole version.
  [[nodiscard]] bool fills_channel(Time now) const {
    return presence_.is_in_crowd(now) || following_.fills_channel(now);
  }
  [[nodiscard]] bool awaits_key(Time now) const {
    const auto id = following_.crowded_cast(now);
    return id && keyring_.is_overdue(now, *id);
  }
  // Whether a cast from inside the site brings all of that version.
  [[nodiscard]] bool feeds_inside(wire::Slot slot) const { return following_.is_held_inside(polled_at_, slot); }
  [[nodiscard]] bool follows_inside(wire::Slot slot) const { return following_.is_followed(slot, Scope::lan); }
  // Bundles take turns on a broadcast, so one that has been heard there is likely to come again.
  [[nodiscard]] bool was_broadcast(wire::Slot slot) const { return following_.was_broadcast(slot); }
  [[nodiscard]] bool hears_broadcast() const { return following_.hears_broadcast(); }
  [[nodiscard]] site::InCast part_inside(Time now) const;
  [[nodiscard]] bool hears_caster(Time now) const {
    const auto id = following_.crowded_cast(now);
    return following_.follows_inside() || (id && !keyring_.has_key(*id) && !keyring_.is_overdue(now - 5s, *id));
  }
  // Nothing unless it casts inside the site.
  [[nodiscard]] std::optional<site::Casting> casting() const { return sending_.casting(); }
  // Of casts and calls inside the site, since the last call.
  wire::Neighbour::Hearing take_hearing() {
    const auto casts = following_.take_hearing(), calls = presence_.take_hearing();
    return {casts.sent + calls.sent, casts.heard + calls.heard};
  }
  [[nodiscard]] Tally tally(wire::Slot slot) const;

 private:
  Keyring::Deliver deliverer(Time now);
  bool on_bulletin(Time now, const Envelope& envelope, ByteSpan datagram);
  // Empty unless some key opens it.
  [[nodiscard]] Bytes open_announcement(const Envelope& envelope, ByteView datagram) const;
  bool on_announcement(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram);
  bool on_probing(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram);
  void on_call(Time now, const link::Address& from, const Envelope& envelope, const Call& call);
  void on_query(Time now, link::ConnectionId connection, CastId id);
  void on_outlook(Time now, link::ConnectionId connection, const Outlook& outlook);
  // Null unless this peer sends that cast.
  [[nodiscard]] const Invitation* own_invitation(CastId id);
  Invitation invite(Scope scope, wire::Slot slot, crypto::Cipher cipher);
  [[nodiscard]] bool lacks_any() const { return std::ranges::any_of(peer_.assembler.assemblies(), may_lack); }

  Settings settings_;
  link::PeerId own_id_;
  crypto::Secret fleet_secret_;
  std::vector<crypto::Secret> announcement_keys_{fleet_secret_};  // and then the latest that bulletins have given
  Random random_;
  std::unique_ptr<link::Suite> suite_;
  CallCipher calls_;
  Peer peer_;
  Keyring keyring_;
  Sending sending_;
  Following following_{peer_};
  Tuner tuner_{peer_};
  Presence presence_{peer_};
  std::optional<Broadcaster> broadcaster_;
  Time keyring_due_ = kNever, leads_since_ = kNever, reviewed_at_ = kLongAgo, polled_at_ = kLongAgo;
};

}  // namespace kestrel::cast
