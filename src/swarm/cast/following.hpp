// This peer as a member: the casts that it wishes for and follows, and the unicast that it stops for them.
#pragma once

#include "swarm/cast/answers.hpp"
#include "swarm/cast/hush.hpp"
#include "swarm/cast/member.hpp"
#include "swarm/cast/wishes.hpp"

namespace kestrel::cast {

class Following {
 public:
  explicit Following(const Peer& peer)
      : peer_(peer), sides_{Side{{Scope::lan, peer}}, Side{{Scope::routed, peer}}}, answers_(peer) {}

  // An authentic message of a cast, which arrived `at` that time.
  void deliver(Time now, Time at, const Invitation& invitation, const link::Address& from, const Envelope& envelope,
               ByteView message);
  void on_call(Time now, const assemble::Assembly* assembly, const link::Address& from, const Envelope& envelope,
               const Call& call);
  void on_train(Time now, const Envelope& envelope, const TrainPacket& packet) {
    answers_.on_train(now, envelope, packet);
  }
  void on_outlook(Time now, wire::Slot slot, link::ConnectionId from, const Outlook& outlook) {
    side(outlook.scope).wishes.on_outlook(now, slot, from, outlook.obstacle);
  }
  // `drops` gives the count for Shedding::Load.
  void review_load(Time now, bool strained, const auto& drops) {
    if (!members_.empty() && shedding_.is_due(now)) shedding_.review(now, {strained, drops()});
  }
  void hush(Time now, Scope scope, Duration by);
  // Call before each review, with what Presence says.
  void set_gathering(Time now, bool gathering, bool jammed) {
    if (std::exchange(gathering_, gathering) || gathering) due_ = now;
    if (jammed) side(Scope::lan).wishes.on_shared(now);
  }
  // The store has said something that early packets may have waited for.
  void retry(Time now, bool planned);
  void close(Time now, wire::Slot slot);
  // Ends its part in that version's casts, and keeps the counts.
  void quit(Time now, wire::Slot slot);
  // Call often while anything is lacking.
  void review(Time now);
  // Returns when to call again. Cheap when nothing is due.
  Time poll(Time now);

  // These are as in Casts.
  bool take_change() { return std::exchange(changed_, false); }
  [[nodiscard]] const site::Sides<std::uint64_t>& useful_packets() const { return useful_packets_; }
  [[nodiscard]] bool fills_channel(Time now) const;
  // Of the cast that it has just been following on the LAN, or zero.
  [[nodiscard]] double former_rate(Time now) const { return now < lan_rate_at_ + kFormerLasts ? lan_rate_ : 0; }
  // Whether the LAN has just had a cast, or is about to.
  [[nodiscard]] bool awaits_inside(Time now) const { return sides_.front().wishes.is_shared(now); }
  [[nodiscard]] bool is_followed(wire::Slot slot, Scope scope) const;
  [[nodiscard]] bool was_broadcast(wire::Slot slot) const {
    return versions_.contains(slot) && versions_.at(slot).broadcast;
  }
  [[nodiscard]] bool hears_broadcast() const;
  [[nodiscard]] bool follows_inside() const;
  [[nodiscard]] bool feeds_inside(wire::Slot slot) const;
  [[nodiscard]] bool is_held_inside(Time now, wire::Slot slot) const;
  [[nodiscard]] site::InCast part_inside(Time now) const;
  wire::Neighbour::Hearing take_hearing() { return std::exchange(hearing_, {}); }

  // One that is running on the LAN.
  [[nodiscard]] std::optional<CastId> crowded_cast(Time now) const;
  void add_to(Time now, wire::Slot slot, Tally& tally) const;

 private:
  static constexpr Duration kFormerLasts = 15s;

  // What there is for each scope.
  struct Side {
    Wishes wishes;
    Hush hush;
  };
  struct Version {
    std::uint64_t received = 0, recoded = 0;
    Time distrusted_until = kLongAgo;
    Duration distrust{};
    Time held_inside_at = kLongAgo;
    bool broadcast = false;
  };

  Side& side(Scope scope) { return sides_.at(static_cast<std::size_t>(scope)); }
  [[nodiscard]] bool trusts(Time now, wire::Slot slot) const;
  [[nodiscard]] bool is_heard(wire::Slot slot) const;
  [[nodiscard]] Member::Role role(Time now, const Member& member);
  [[nodiscard]] double spared_by(Time now, const Member& member) const;
  // See Assembly::menders_within. Zero if no outsider is much nearer than the caster.
  [[nodiscard]] Duration menders_for(Time now, const Member& member) const;
  void gather(Time now, Member& member);
  Time poll_members(Time now);
  // Returns when a hush ends.
  Time hold_unicast(Time now);

  const Peer& peer_;
  std::array<Side, kScopes.size()> sides_;
  Answers answers_;
  Shedding shedding_;
  std::map<wire::Slot, Version> versions_;
  std::map<CastId, Member> members_;
  site::Sides<std::uint64_t> useful_packets_;
  wire::Neighbour::Hearing hearing_;
  Dozing dozing_;  // on the LAN, as of that time
  Time dozing_at_ = kLongAgo;
  double lan_rate_ = 0;
  Time lan_rate_at_ = kLongAgo;
  Time due_ = kNever;
  Time crowd_at_ = kLongAgo;  // a call has said that a crowd shares the LAN
  std::optional<CastId> crowded_cast_;
  bool changed_ = false, gathering_ = false;
};

}  // namespace kestrel::cast
