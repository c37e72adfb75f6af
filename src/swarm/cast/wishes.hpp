// Notices when unicast does not keep up with what one side holds, and asks a holder there for a cast.
//
// A peer that hears a call need not wish, so a crowd sends few more wishes than a handful would.
#pragma once

#include "swarm/cast/peer.hpp"

namespace kestrel::cast {

class Wishes {
 public:
  Wishes(Scope scope, const Peer& peer) : scope_(scope), peer_(peer) {}

  // Call often while anything is wanted, and first in each round. Time in which unicast is `held` back does not count.
  void measure(Time now, bool held);
  // Then call this for each version of which a cast would be welcome.
  // It returns the round trip to the holder if it has just sent a first wish.
  std::optional<Duration> consider(Time now, const assemble::Assembly& assembly);
  // The channel is known to be shared just now, so unicast need not be tested for any version.
  void on_shared(Time now) { shared_at_ = now; }
  // It can read a cast of that version.
  void on_member(Time now, wire::Slot slot) { series_[slot].uncast_since = series_[slot].followed_at = now; }
  void close(wire::Slot slot) { series_.erase(slot); }

  void on_call(Time now, wire::Slot slot, const link::Address& from, const Call& call);
  void on_outlook(Time now, wire::Slot slot, link::ConnectionId from, Obstacle obstacle);
  // A caster has fallen silent, so others go before it until it is heard from again.
  void on_silent(Time now, const link::PeerId& caster) { silent_ = caster, silent_at_ = now; }

  // Whether a cast of that version is likely to begin soon, which unicast would only hold up.
  [[nodiscard]] bool awaits(Time now, wire::Slot slot) const;
  [[nodiscard]] bool is_shared(Time now) const;
  [[nodiscard]] Unicast unicast(Time now, wire::Slot slot) const;
  // The strength of the cast of that version which this peer hears, or zero.
  [[nodiscard]] double rival(Time now, wire::Slot slot) const;
  // That, for all its members together, if a cap limits it.
  [[nodiscard]] double spared(Time now, wire::Slot slot) const {
    return rival(now, slot) > 0 && series_.at(slot).capped ? rival(now, slot) * series_.at(slot).members : 0;
  }
  // Not if that cast has so many members that a rival will hear enough of them without this one.
  [[nodiscard]] bool is_witness(Time now, wire::Slot slot) const;
  [[nodiscard]] Obstacle obstacle(Time now, wire::Slot slot) const;

 private:
  // The wishes for one version.
  struct Series {
    bool behind = false, keeps_up = false;  // neither, if no neighbour is a holder
    Time due = kLongAgo;
    int sent = 0;
    link::ConnectionId asked{};
    Obstacle told = Obstacle::none;
    Time called_at = kLongAgo;
    Time awaited_since = kNever;  // a holder has said that it calls
    // Of the cast that it hears.
    link::Address caster;
    double strength = 0;
    bool capped = false;
    std::uint32_t members = 0;
    Time cast_since = kLongAgo, cast_at = kLongAgo, followed_at = kLongAgo;
    Time uncast_since = kNever;  // it has had no cast of it that it could read
    Time hopeful_at = kNever;    // when it first lacked the version, or last heard any call for it
  };
  struct Holder {
    const fetch::Parent* parent;
    const fetch::Offer* offer;
  };

  // A cast has lately paid on this channel, and none has been refused for that version.
  [[nodiscard]] bool resumes(Time now, const Series& series) const;
  // The best first.
  [[nodiscard]] std::vector<Holder> holders(const assemble::Assembly& assembly) const;
  [[nodiscard]] bool is_behind(const assemble::Assembly& assembly, const fetch::Offer& offer) const;
  void send(Time now, const Holder& holder, double rival);
  void seek_stronger(Time now, wire::Slot slot, const Series& series);

  Scope scope_;
  const Peer& peer_;
  std::map<wire::Slot, Series> series_;
  std::uint64_t useful_ = 0;
  double goodput_ = 0;
  Duration tested_{};
  Time measured_at_ = kLongAgo, shared_at_ = kLongAgo;
  link::PeerId silent_{};
  Time silent_at_ = kLongAgo;
};

}  // namespace kestrel::cast
