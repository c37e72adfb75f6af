// The receiving end of one cast: decides whether to rely on it, and reports in its turn.
#pragma once

#include "swarm/cast/collector.hpp"
#include "swarm/cast/outputs.hpp"
#include "swarm/cast/precedence.hpp"
#include "swarm/cast/sensor.hpp"
#include "swarm/wire/neighbour.hpp"

namespace kestrel::cast {

class Member {
 public:
  // Whether a neighbour in the site holds the whole version, though the caster does not, and on which network.
  enum class Supply : std::uint8_t { none, on_channel, elsewhere };
  // This peer's circumstances.
  struct Role {
    double unicast = 0;  // the useful bytes a second that it gave, when it last ran
    double cap = rate::kUnlimited;
    bool reports = true;    // otherwise its site's gateway speaks for it
    bool untouched = true;  // it reports the segments of which it has nothing. Not so if another cast brings those, to
                            // the caster too
    bool trusts = true;     // casts of this version have not lately spoilt anything
    Supply supply = Supply::none;
    // What unicast would have to carry in the cast's place. Unlimited unless another holder could be faster.
    double airtime_spared = rate::kUnlimited;
  };

  Member(Time now, const Invitation& invitation, const link::Suite& suite, assemble::Assembler& assembler,
         wire::Slot slot, Shedding& shedding, Random& random, Outputs& outputs);

  // An authentic message from the caster, or from a member that forges one. Returns false if it is malformed.
  bool receive(Time now, const link::Address& from, const Envelope& envelope, ByteView message);
  // Returns when to call again.
  Time poll(Time now, const Role& role);
  // Tells the caster that it needs no more.
  void leave(Time now);

  [[nodiscard]] const Invitation& invitation() const { return invitation_; }
  [[nodiscard]] wire::Slot slot() const { return assembly_.slot; }
  // Whether this peer leaves it to the cast to bring the version from that side.
  [[nodiscard]] bool follows() const { return follows_; }
  [[nodiscard]] const std::optional<link::Address>& caster() const { return caster_; }
  [[nodiscard]] bool has_whole_caster() const { return tick_.whole; }
  // Whether the caster has had something to send all the time lately.
  [[nodiscard]] bool is_busy(Time now) const { return now - idle_at_ > 2s && now - heard_at_ < 300ms; }
  // Whether the cast has lately taken a good part of the channel.
  [[nodiscard]] bool presses(Time now) const { return precedence_.lasts_until(now + Precedence::kLongest / 10); }
  [[nodiscard]] double rate() const { return tick_.rate; }
  [[nodiscard]] Duration round_trip() const { return tick_.round_trip; }
  [[nodiscard]] bool one_way() const { return tick_.one_way; }
  // The cast has ended, or its caster has fallen silent.
  [[nodiscard]] bool ended() const { return tick_.stage == Tick::Stage::ended; }
  [[nodiscard]] bool silent(Time now) const;
  [[nodiscard]] Collector& collector() { return collector_; }
  [[nodiscard]] Hearing hearing() const { return sensor_.hearing(); }
  [[nodiscard]] Dozing dozing() const { return sensor_.dozing(); }
  wire::Neighbour::Hearing take_hearing() { return std::exchange(hearing_, {}); }
  // Data packets of segments since the last call.
  std::uint64_t take_packets() { return std::exchange(packets_, 0); }

 private:
  bool on_tick(Time now, const link::Address& from, Counter counter, ByteView message);
  [[nodiscard]] bool idle() const { return tick_.idle && sensor_.end() == tick_.end; }
  void decide(Time now, const Role& role);
  [[nodiscard]] bool stalled(Time now, const Role& role) const;
  [[nodiscard]] bool is_asked() const;
  // Whether it should report ahead of its turn.
  [[nodiscard]] bool has_news(Time now, const Role& role) const;
  Time report_due(Time now, const Role& role);
  void send(Time now, Report report);

  Invitation invitation_;
  const assemble::Assembly& assembly_;
  const Shedding& shedding_;
  Random& random_;
  Outputs& outputs_;
  MemberId id_;
  Cipher cipher_;
  Collector collector_;
  Sensor sensor_;
  Precedence precedence_;

  Tick tick_;
  Counter next_tick_ = 0;
  std::optional<link::Address> caster_;
  Time joined_at_, heard_at_;
  Time fed_at_ = joined_at_;  // by a packet of data, when the cast had got that far
  Counter fed_end_ = UINT32_MAX;

  bool follows_ = false, takes_ = true, enrolled_ = false, trickles_ = false;
  Time followed_at_ = kLongAgo, busy_at_, idle_at_ = kLongAgo, rests_until_ = kLongAgo;
  Duration rest_;

  Counter serial_ = 0;
  Time reported_at_ = kLongAgo, told_all_at_ = kLongAgo;
  double report_bytes_ = 0;
  Time waited_at_;
  double wait_ = 0;                  // until its next turn, as a share of the gap
  double hurry_ = rate::kUnlimited;  // until it reports ahead of that, as a share of the spread
  std::uint64_t packets_ = 0;
  wire::Neighbour::Hearing hearing_;
};

}  // namespace kestrel::cast
