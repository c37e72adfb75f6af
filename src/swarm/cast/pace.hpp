// How fast a cast goes. The members report in turn, and the middling one of the latest few steers rate::Controller, so
// that no single member sets the pace.
#pragma once

#include <deque>

#include "net/rate/controller.hpp"
#include "swarm/cast/bursts.hpp"
#include "swarm/cast/messages.hpp"

namespace kestrel::cast {

class Pace {
 public:
  // `link` and `direct` are the rates that the probes showed, by multicast and by unicast.
  Pace(Time now, double link, double direct, const Dozing& dozing, double cap);
  // Carries on from what another cast on the same channel has learnt.
  Pace(Time now, const rate::Controller& learnt, double cap) : controller_(learnt), cap_(cap), read_at_(now) {
    bucket_.fill(now, rate(), 0);
  }

  // `gap` is the mean time between any two reports.
  void on_report(Time now, MemberId member, const Report& report, Duration round_trip, Duration round_trip_min,
                 Duration gap);

  // Another caster has just gone at that rate, which says more than a train among others' traffic.
  void succeed(double rate);
  // As in Audience.
  void set_usable(double usable) { usable_ = std::max(usable, rate::kRateMin); }
  // Those that have left must not go on steering.
  void set_members(std::size_t members) { members_ = std::max<std::size_t>(members, 1); }
  void set_direct(double direct) { direct_ = direct; }

  // When the next batch may leave. Lost time is made up only if the caster `has_work` since the last.
  Time ready_at(Time now, bool has_work);
  [[nodiscard]] int batch() const;
  void on_sent(double bytes) { bucket_.spend(bytes), peak_.spend(bytes); }

  [[nodiscard]] double rate() const;
  // What it has gone at with the channel to itself.
  [[nodiscard]] double best_rate() const { return beacon_ > 0 ? rate() : std::max(rate(), std::min(best_, cap_)); }
  // For which multicast waits, or zero.
  [[nodiscard]] Duration beacon() const { return from_seconds(beacon_); }
  // The share of the channel's time that the cast leaves, where beacons hold it back.
  [[nodiscard]] double air_left() const { return beacon_ > 0 ? 1 - rate() / link_ : 0; }
  [[nodiscard]] const Bursts& bursts() const { return bursts_; }
  [[nodiscard]] const rate::Controller& controller() const { return controller_; }
  [[nodiscard]] bool starting() const { return beacon_ == 0 && controller_.state() == rate::Controller::State::start; }

 private:
  struct Witness {
    MemberId member;
    Stretch stretch;
  };

  // The counts of the middling witness, unless they have been taken.
  std::optional<rate::Counts> take_counts();
  void recover(const rate::Reading& reading);

  rate::Controller controller_;
  rate::Bucket bucket_, peak_;  // the second for the rate between bursts
  Bursts bursts_;
  double cap_, usable_ = rate::kUnlimited;
  std::deque<Witness> witnesses_;
  std::size_t members_ = SIZE_MAX;
  std::optional<std::uint16_t> counted_;  // the end of the packets that have been counted
  bool restarted_ = false;
  double best_ = 0, proven_ = 0, calm_ = 0;
  double own_delay_ = 0;  // that seemed a queue, and has not answered to the rate
  double beacon_ = 0, link_ = 0, direct_ = 0;
  std::deque<Duration> beacons_;  // that members have lately found
  Time beacon_at_ = kLongAgo;     // when the witnesses last agreed on one
  Time read_at_;
  double busy_ = 1;  // the share of the time that there has been enough to send
  bool spilled_ = false;
  Time due_ = kNever, late_at_ = kLongAgo;  // when the caster is to come back, and when it last let the queue run dry
};

}  // namespace kestrel::cast
