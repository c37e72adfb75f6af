// This peer's bid to cast one version in one scope: from the wishes for it, through a probe, to the cast and its end.
#pragma once

#include <functional>

#include "swarm/cast/caster.hpp"
#include "swarm/cast/probe.hpp"

namespace kestrel::cast {

// What earlier bids have shown of this peer's channel in one scope.
struct Channel {
  struct Rate {
    double value = rate::kUnlimited;
    Time at = kLongAgo;
    [[nodiscard]] double lately(Time now) const { return now - at < 2min ? value : rate::kUnlimited; }
  };
  Rate promised;  // by the latest probe
  Rate achieved;  // by a cast that did not keep its promise
  Time cast_at = kLongAgo;
};

class Bid {
 public:
  // Gives the id and key of a new cast.
  using Invite = std::function<Invitation(Scope, wire::Slot)>;

  Bid(Scope scope, wire::Slot slot, const Peer& peer, Channel& channel, const Invite& invite)
      : scope_(scope), assembly_(peer.assembler.at(slot)), peer_(peer), channel_(channel), invite_(invite) {}

  // Probes, if `has_room` and that is due, and tells the wisher how things stand.
  void on_wish(Time now, link::ConnectionId connection, const Wish& wish, bool has_room);
  // Probes unasked, on a channel that is known to be shared.
  void volunteer(Time now, const fetch::Parent& member);
  void remove(link::ConnectionId connection) { wishers_.erase(connection); }
  void on_answer(Time now, MemberId member, const link::Address& from, const Answer& answer);
  // Another holder has called for the same version.
  void on_rival(Time now, MemberId rival, const Call& call);
  // Returns when to call again.
  Time poll(Time now);
  // Ends the probe or the cast.
  void stop(Time now) { end(now, Obstacle::none); }

  // Null unless it probes or casts.
  [[nodiscard]] const Invitation* invitation() const { return probe_ || caster_ ? &invitation_ : nullptr; }
  // A caster stays for a moment after its end, to say so.
  [[nodiscard]] Caster* caster() { return caster_ ? &*caster_ : nullptr; }
  [[nodiscard]] const Caster* running() const { return caster_ && casting_ ? &*caster_ : nullptr; }
  [[nodiscard]] bool is_timing() const { return probe_ && probe_->stage() == Call::Stage::timing; }
  [[nodiscard]] bool is_crowded_out(Time now) const {
    return scope_ == Scope::lan && probe_ && probe_->cost(now) > 2 * Probe::kBeaconWait;
  }
  // Why it does not cast, while any peer wishes that it did.
  [[nodiscard]] Obstacle obstacle(Time now) const;

 private:
  [[nodiscard]] double strength_of(double promise) const;
  [[nodiscard]] bool could_beat(Time now, double rival) const;
  [[nodiscard]] Outlook outlook() const;
  [[nodiscard]] Call call(Call::Stage stage) const;
  void send_call(Call::Stage stage);
  void begin_probe(Time now, const fetch::Parent& wisher);
  Time poll_probe(Time now, Probe& probe);
  void heed_caps(Time now, Probe& probe);
  void begin_cast(Time now, const Finding& found, double promise);
  Time poll_cast(Time now, Caster& caster);
  void end(Time now, Obstacle why);

  Scope scope_;
  const assemble::Assembly& assembly_;
  const Peer& peer_;
  Channel& channel_;
  const Invite& invite_;

  std::map<link::ConnectionId, double> wishers_;  // with each one's --down
  Time wished_nearby_at_ = kLongAgo;
  Obstacle obstacle_ = Obstacle::none;
  Time ended_at_ = kLongAgo, gave_way_at_ = kLongAgo;
  Duration pause_{};
  std::size_t wishers_at_end_ = 0;

  Invitation invitation_;
  link::Address towards_;
  Duration round_trip_{};
  double ceiling_ = rate::kUnlimited, link_ = rate::kUnlimited;
  Time began_at_ = kLongAgo, due_ = kNever;
  std::optional<Probe> probe_;

  std::optional<Caster> caster_;
  bool casting_ = false;
  double promise_ = 0, without_cast_ = 0;
  std::size_t expected_ = 0;  // members
  Time paid_at_ = kLongAgo;   // when it last did better than unicast would
};

}  // namespace kestrel::cast
